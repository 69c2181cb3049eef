# A change of the nodes could start among mixed releases

**IDs:** cluster 16. **Found by:** the developers, by reading.

**How it showed.** A recovery during such a change could hang, since 0.2.0 counts other voters.

**Cause.** Only the manual forbade it.

**Fix.** A node of this release refuses the request while a running node has an earlier one, and no node of an earlier release is added to a pool with checksums. A node of an earlier release accepts any request, so the command also asks each node that it knows for its release, and refuses if they differ. Only an earlier release's command that reaches an earlier release's node is unchecked, and no code of this release takes part in that.

**Test.** `tests/release/test_rolling_upgrade.py`, `tests/administration/test_mixed_releases.py`

**Cost.** A lost node is replaced at a new address only once the others are upgraded. A node that does not answer delays the command by up to 3 s.

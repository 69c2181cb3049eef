# A change of the nodes could start among mixed releases

**IDs:** cluster 16. **Found by:** the developers, by reading.

**How it showed.** A recovery during such a change could hang, since 0.2.0 counts other voters.

**Cause.** Only the manual forbade it.

**Fix.** A node of this release refuses the request while a running node has an earlier one, and no node of an earlier release is added to a pool with checksums. A node of an earlier release that receives the request still accepts it; no change here can reach that code.

**Test.** `tests/release/test_rolling_upgrade.py`

**Cost.** A lost node is replaced at a new address only once the others are upgraded.

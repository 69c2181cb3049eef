# A site could block the reconciliation, or load a pool that was never restored

**IDs:** guards 8, and the restore endpoints of guards 3. **Found by:** a model testing the guards.

**How it showed.** Two slow uploads held both permits. Two endpoints decoded 4 MiB before they checked for a restore.

**Cause.** The permits had no limit for each member and no minimum speed, and the administrator needed one too.

**Fix.** Each endpoint checks for a restore first. A member sends one body at a time, within a deadline. Only a site's body above 4 MiB needs a permit, and revoked sites share a separate one. The limit for a checkpoint is now that of a reply, so no stored one blocks its holder's report.

**Test.** `tests/node/cluster/test_reconciliation.py::test_stalled_uploads_of_a_site_do_not_block_the_reconciliation`, `tests/node/cluster/test_reconciliation.py::test_report_endpoints_read_no_body_outside_a_restore`.

**Cost.** The minimum speed [locked slow sites out](slow-site-blocks-reconcile.md), so only one of the two permits has it now.

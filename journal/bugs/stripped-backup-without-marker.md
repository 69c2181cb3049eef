# A backup without its signature was accepted if the marker was missing

**Found by:** a model testing the operator's tools.

**How it showed.** A backup had an added member and no signature. `pool restore` accepted it with a warning if `pool/admin` lacked `.coframe-signed-backups`, as after `cp pool/admin/*`, or in an upgraded pool whose backups an auditor writes. Without any `pool/admin`, a restore fails for lack of credentials.

**Cause.** That [marker](restore-limits.md) was the only evidence that the pool signs its backups.

**First fix.** A backup also needed its signature if its first configuration or its head had format 4. But in an upgraded pool, the writer could cut the history before that format, and the result equalled a real backup of 0.3.0.

**Fix.** Every unsigned backup needs `--allow-unsigned`. The marker and the check of the format are deleted.

**Test.** `tests/node/cluster/test_reconciliation.py::test_backup_with_altered_members_is_refused`.

**Cost.** A real backup of a release before 0.4.0 needs that option.

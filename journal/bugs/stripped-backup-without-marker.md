# A backup without its signature was accepted if the marker was missing

**Found by:** a model testing the operator's tools.

**How it showed.** A backup had an added member and no signature. `pool restore` accepted it with a warning if `pool/admin` lacked `.coframe-signed-backups`, as after `cp pool/admin/*`, or in an upgraded pool whose backups an auditor writes. Without any `pool/admin`, a restore fails for lack of credentials.

**Cause.** That [marker](restore-limits.md) was the only evidence that the pool signs its backups.

**Fix.** The backup's signed chain is evidence too, since only releases that sign run format 4. A backup needs its signature, or `--allow-unsigned`, if its first configuration or its head has that format. Its writer cannot replace revision 0, so this covers every pool that was created with format 4.

**Open.** For an upgraded pool without the marker, the writer can also cut the history before the first revision of format 4. The result equals a real backup of 0.3.0. Refusing every unsigned backup would close this, but a real backup of an earlier release would then not restore by the documented command. `tests/node/cluster/test_reconciliation.py::test_backup_with_altered_members_is_refused` has the expected failure, now with a pool of format 3.

**Test.** `tests/node/cluster/test_reconciliation.py::test_stripped_backup_of_format_4_is_refused_without_the_marker`.

**Cost.** None.

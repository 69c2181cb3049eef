# Open: a host can drop an administrator's change that no round has used

**Found by:** a model reading the project's own records (`known 34` of 0.5.0).

**How it showed.** A host deletes a revocation's records from etcd. After a restart of the core workers, the next round opens without it. A host can also repeat an old revocation or pause, and forge the node set.

**Cause.** A region remembers the changes that it has seen only in memory, and replies to an administrator are unsigned.

**Why it is open.** No fix was built. Each node would have to store the changes that it has seen outside etcd, and a command would have to wait for the signed acknowledgment of a second region. Such a record must also be dropped when a recovery replaces the change.

**Test.** `tests/deterministic/test_forged_administration.py::test_host_cannot_drop_a_revocation_before_a_restart_of_the_workers`, an expected failure

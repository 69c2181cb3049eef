# Each restart during a pending change hid a dead node again

**Found by:** a model testing the fixes to the dashboard. No release had it.

**How it showed.** A node died while a growth restarted the workers, so the change stayed pending. After a minute, `pool status` called it not available. When the operator restarted another node, it was `restarting` again, and the advice to replace it was gone.

**Cause.** [The status excused silent nodes](growth-shows-errors.md) for 60 s after any start of the answering worker.

**Fix.** The supervisor tells its workers when a change last restarted them, and the 60 s count from then.

**Test.** `tests/node/test_worker_restarts.py`

**Cost.** A node that starts within a change's minute does not excuse the others.

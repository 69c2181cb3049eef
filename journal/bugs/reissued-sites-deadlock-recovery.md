# A restart between the reissue of most sites and their joins was a deadlock

**ID:** `guards 10` of 0.5.0.

**Found by:** a model testing the guards on real processes.

**How it showed.** The joins waited for the recovery, and the recovery for the joins, although the previous daemons ran and had the whole log.

**Cause.** The log's endpoints admitted a revoked key, but not a replaced one.

**Fix.** The log records the last key of each earlier enrollment. That key may use the log's endpoints as a revoked one may.

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_previous_daemon_of_a_reissued_site_answers_a_restart`

**Cost.** A replaced key receives the encrypted log until its successors are appointed.

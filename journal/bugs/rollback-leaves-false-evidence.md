# After a start from old disks, an absent site saved evidence against the honest pool

**ID:** `records 3` of 0.5.0.

**Found by:** a model that checked the clients' record under faults.

**How it showed.** The site had a receipt, and was offline during the recovery. It then reported `dropped_delta`.

**Cause.** The check ignored whether the pool had recovered between the receipt and the result.

**Fix.** The site stores the epoch of its receipt. If the round may have ended in a later one, it records `round_lost`, keeps the receipt in its history, and saves no evidence.

**Test.** `tests/site/test_witness.py::test_dropped_delta_is_evidence_unless_a_recovery_may_have_lost_it`

**Cost.** A pool can excuse a dropped delta of an absent site by restarting all nodes. Sites of 0.5.0 still save the evidence.

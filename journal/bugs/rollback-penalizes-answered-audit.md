# After a start from disks from the middle of an audit, an honest site got an offense

**ID:** `records 4` of 0.5.0.

**Found by:** a model that checked the clients' record under faults.

**How it showed.** The site had answered, got *accepted*, and went offline. The restored slot then got `audit_timeout`.

**Cause.** Slots are not logged, and the timeout did not consider that the nodes may have lost answers.

**Fix.** A recovery lists the audits in progress. If one of them times out, its verdict is `evaluation_failed`, which is no offense. `round_timeout` would have used the site's allowance, and a new reason would be refused by sites of 0.5.0.

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_audit_that_a_rollback_interrupts_is_no_offense`

**Cost.** A forger can abandon one audit for free at each restart of all nodes.

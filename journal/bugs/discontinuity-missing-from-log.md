# A discontinuity that no administrator has stored does not protect against earlier disks

**Found by:** a model testing [the silence period](../silence-period.md), in the simulator.

**How it showed.** A site is enrolled. The discontinuity and the revocation of the abandoned sites then go through the HTTP API, and the remaining site makes revisions final.
The nodes return to earlier disks and wait for the administrator, whose command resumes them with the abandoned sites. The chain forks.

**Cause.** The time rule assumes that an administrator's log has the discontinuity. Only an enrollment set `unstored_index`, so sites that were already enrolled became the witnesses before any administrator had stored it.

**Fix.** A discontinuity's entry sets `unstored_index` too. `pool reconcile` stores that entry anyway, so it waits no longer than before.

**The second half.** The head that the discontinuity names was final at once, so that a pool without sites can serve it. If it had been pending, a rollback before any command had stored the entry lost it.
It now stays pending, and the write that clears `unstored_index` makes it final. A recovery that adopts such a log from a site waits for the same acknowledgment.
A site's acknowledgment does not suffice, since earlier disks may not know that site. Only [one directory of each administrator](enrollment-missing-from-log.md) acknowledges.

**Cost.** One more exchange in `pool reconcile --abandon-sites`. After a discontinuity through the HTTP API with a pending head, the chain's reads are `unavailable` until any `coframe pool` command has run.

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_discontinuity_that_no_administrator_has_stored_starts_no_second_chain` forks without the fix.
`test_pending_head_that_an_unstored_discontinuity_names_is_not_final`, earlier an expected failure, loses the head without the second half.

# A discontinuity that no administrator has stored does not protect against earlier disks

**Found by:** a model testing [the silence period](../silence-period.md), in the simulator.

**How it showed.** A site is enrolled. The discontinuity and the revocation of the abandoned sites then go through the HTTP API, and the remaining site makes revisions final.
The nodes return to earlier disks and wait for the administrator, whose command resumes them with the abandoned sites. The chain forks.

**Cause.** The time rule assumes that an administrator's log has the discontinuity. Only an enrollment set `unstored_index`, so sites that were already enrolled became the witnesses before any administrator had stored it.

**Fix.** A discontinuity's entry sets `unstored_index` too. `pool reconcile` stores that entry anyway, so it waits no longer than before.

**Open.** The head that the discontinuity names is final at once, so that a pool without sites can serve it. If it was pending, a rollback before any command or site has stored the entry loses it.
Read-only credentials acknowledge from memory, as [for an enrollment](enrollment-missing-from-log.md).

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_discontinuity_that_no_administrator_has_stored_starts_no_second_chain` forks without the fix.
`test_pending_head_that_an_unstored_discontinuity_names_outlives_a_rollback` is the expected failure for the open part.

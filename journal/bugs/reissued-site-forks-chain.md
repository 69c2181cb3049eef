# A reissued site's previous daemon answered a recovery, and the chain forked

**ID:** `guards 1` of 0.5.0.

**Found by:** a model testing the guards on real processes.

**How it showed.** After a reissue, two final revisions and a return to a snapshot, the previous daemon and one other site resumed the pool. It signed both revision numbers again.

**Cause.** A witness was a name. The new holder counted toward W and the previous one toward R, so the quorums had no disk in common.

**Fix.** A witness is one enrollment. A reissue changes the witness set, which the previous set must store. See [the design](../witness-enrollments.md).

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_previous_daemon_of_a_reissued_site_resumes_no_second_chain`, and `a witness is a name` in `tests/protocol/test_log_model.py`

**Cost.** A reissue of more than n − W stopped sites stops the rounds until their previous daemons run, or the root key signs a discontinuity. In a pool of one site, that is any reissue of a stopped site. A member's log entry has 256 more bytes.

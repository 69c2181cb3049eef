# `replay` exited 0 with verdicts that it has not checked

**Found by:** a model reading the journal and the manual (`known 29` of 0.5.0).

**How it showed.** It listed aborted rounds and `evaluation_failed` verdicts as not checked, and passed.

**Cause.** An abort may follow the loss of a round's blobs, so replay read none of them. In a pool of one region such a round still charges its earlier failed audits, so an unchecked verdict could suspend a site.

**Fix.** Replay recomputes each verdict that preceded the abort, and an export includes those inputs that the pool still has. A verdict that cannot be recomputed, which is `evaluation_failed` or one whose input is missing,
fails the command unless `--allow-lost-rounds` is given. The JSON lists those rounds in `unchecked_rounds`, and an auditor's cosignature counts them as not recomputed.

The other `Not checked` lines of an administrator's replay leave the exit code at 0. They name a cause that only the nodes saw, such as an unreadable reference delta, and the verdicts and the revision are recomputed all the same.
A site's replay has [its own entry](site-cannot-recompute-revision.md).

**Cost.** A bundle of 0.5.0 whose aborted round had verdicts needs the option. The blobs of an aborted round are read twice, since the worker processes cannot continue after a missing file.

**Test.** `tests/node/cluster/test_replay_coverage.py::test_replay_that_passes_has_checked_an_aborted_round`

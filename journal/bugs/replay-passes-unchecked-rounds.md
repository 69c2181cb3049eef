# `replay` exits 0 with verdicts that it has not checked

**Found by:** a model reading the journal and the manual (`known 29` of 0.5.0).

**How it showed.** It lists aborted rounds and `evaluation_failed` verdicts as not checked, and passes.

**Cause.** One node writes the report of an aborted round, which may lack the answers that did not fit on the disks.

**Status.** Open, and not attempted.

**Test.** `tests/node/cluster/test_replay_coverage.py::test_replay_that_passes_has_checked_an_aborted_round`, an expected failure

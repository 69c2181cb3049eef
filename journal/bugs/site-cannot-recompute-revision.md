# Not everyone can recompute a revision from its list of commitments

**Found by:** a model reading the journal and the manual (`known 63` of 0.5.0).

**How it showed.** A site's replay lists the other sites' verdicts and the weighted sum as not checked.

**Cause.** A delta shows its site's floor plan, so by default only administrators and auditors read the deltas and the fills.

**Status.** Open, and not attempted. With open deltas every member recomputes each revision, at the cost of that privacy.

**Test.** `tests/node/cluster/test_replay_coverage.py::test_site_recomputes_each_revision`, an expected failure

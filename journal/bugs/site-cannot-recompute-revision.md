# Not everyone can recompute a revision from its list of commitments

**Found by:** a model reading the journal and the manual (`known 63` of 0.5.0).

**How it showed.** A site's replay lists the other sites' verdicts and the weighted sum as not checked.

**Cause.** A delta shows its site's floor plan, so by default only administrators and auditors read the deltas and the fills.

**Why no fix exists.** The revision function is not linear: it aligns, gates and weights each delta by that delta's own values. So whoever evaluates it needs each delta, and promise 6 forbids that a competitor reads one.
Masked deltas would give a site their sum, which is the update that it already has, and no verdict or weight. A proof of the computation would let a site verify without recomputing, but that is another protocol, outside the design like secure aggregation.
A site can check its own verdict, the update's effect on the weights and an auditor's cosignature.

**Status.** Open. The entry's third limit, that a recovery ends the replay, [is fixed](restore-loses-ended-rounds.md). With open deltas every member recomputes each revision, at the cost of that privacy.

**Test.** `tests/node/cluster/test_replay_coverage.py::test_site_recomputes_each_revision`, an expected failure

# The quorum counts deltas, not weight

**IDs:** model 9. **Found by:** a model listing what the journal and the manual admit. **Status:** open.

At a quorum of 3, if one delta is damped to 1/256, the second site subtracts its own and reads nearly the whole first.

A site cannot prevent that: weights are decided after it has submitted. A node cannot skip such a round either, because every replay of format 3 recomputes the skip from the count. The [correction of `min_quorum`](bug-min-quorum-pinned-too-low.md) leaves the leak to pools whose quorum is below 10.

**Design for the next round format.** A round has its quorum only if the effective count `(sum of w)^2 / sum of w^2` of the accepted weights, with the largest left out, is at least `(quorum - 1) * 3 / 4`. The signed summary states that count, so that sites can check it against `min_quorum`. The factor is untested: honest weights vary, so it needs measurements.

**Test, expected to fail.** `tests/administration/test_replay.py::test_delta_of_negligible_weight_does_not_complete_the_quorum`

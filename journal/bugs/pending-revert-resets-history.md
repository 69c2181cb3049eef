# A pending revert never halved the outer rate

**Found by:** a model testing the core.

**How it showed.** With a harmful `weight_decay`, each round of a `pool revert` was skipped as a regression at the full rate, so the pool stalled. Without the revert, the rate is halved up to three times.

**Cause.** A revert is pending until a round publishes, and each of its rounds reset the gate history.

**Fix.** Only the first round resets it. A round that follows a skipped one of a revert to the same target takes that round's reviewed history, and replay of
[format version 4](../../docs/formats/version-4.md#reverts-and-ages) requires this. Replay of versions 2 and 3 has always accepted a history that is carried over, so they have the fix too, in rounds that a node of 0.4.0 opens.

**Test.** `tests/administration/test_pending_revert.py::test_regressions_of_a_pending_revert_halve_the_rate` and `test_record_that_resets_the_rate_fails`.

**Cost.** A site's replay reads no report, so it no longer checks the history of a revert's round that follows a skipped round. Eight regressions of a pending revert now
[release the best revision](../../docs/learning.md#from-delta-to-revision) where other rounds would. A restore resets the history once more.

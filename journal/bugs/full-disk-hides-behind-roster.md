# A restored node with a full disk did not name it

**Found by:** a model that ran the slow tests after [the fix that keeps a round without its roster](flipped-bit-discards-round.md).

**How it showed.** A restored node lacks the space for the sites' weights. The status no longer said so: the recovery repeated its first step for ever, with `storage_full` only in the node's log.

**Cause.** That step now also rebuilds the roster of an ended round. The write failed before the recovery had asked for the weights, whose refusal sets the notice.

**Fix.** A full disk skips the roster of an ended round. The restart with more space rebuilds it.

**Test.** The existing `tests/administration/test_command_sequences.py::test_full_restored_disk_is_named_and_prevents_a_discontinuity` timed out.

**Open.** The writes of an open round's roster and of a recomputed update still wait for space, with the cause only in `log_step_failed`.

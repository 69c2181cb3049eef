# One flipped bit and a restart discarded an intact round

**Found by:** a model testing 0.5.0's storage, once. It was reproduced later on real processes.

**How it showed.** A single node restarts with one flipped bit in its newest update, or in the last round's roster. The recovery replaces that round's result with `round_lost`,
and the collection then deletes its intact report and deltas. If the next round was open, that one is lost too, with its receipts.

**Cause.** The recovery kept the newest result only if the nodes also had everything that the next opening takes from it: the roster, the update (the momentum) and the best weights.
A placeholder report needs none of these, so discarding the round was the shortest way to a pool that could continue.

**Fix.** A result stays whenever its report exists. Each lost input has its own remedy:

| Lost | Remedy |
|---|---|
| The update | The recovery recomputes it from the round's deltas, and checks its hash. Nothing is lost, and an open round continues. |
| The roster | It is rebuilt from the log's `opening` if that suffices. The first opening after a recovery stores its roster in any case. A site that asks for its entry in a lost roster gets `round_lost`. |
| The update and one of its inputs, or the best weights that no site supplies | The next round reverts to the head, or after a regression to the best revision's nearest ancestor. Another region accepts that revert only if it finds the blob absent too. |

| Option that lost | Why |
|---|---|
| A placeholder for a further round that never opened | It needs no new code, but the anchor then names another round, so several regions need `pool adopt`, and `replay` needs `--allow-lost-rounds`. |
| A record without `previous_update` | It changes what replay checks, and so the format. |
| Replay's `Recomputer` | It worked, but imports the client, which a node must not load, and repeats the audits. |

**Test.** `tests/node/cluster/test_lost_round_inputs.py`; all five cases fail without the fix. `test_pool_continues_if_no_disk_has_a_blob_that_its_current_metadata_names` now also requires the round's own result.

**Cost.** Each recovery reads the head's update. One that lacks it sums that round's deltas again, on each node that takes the step; this was not timed at full size.
The revert of the last row resets the gates' history and makes the head the best revision. If the next round was already open with that update, it is still lost.

# A command whose reply was lost changed the settings twice

**Found by:** a model testing the core.

**How it showed.** If the reply to `pool revert` was lost and a round opened before the retry, a second round started from the target too, which discarded the first one's revision.
`revert --cancel`, `pause`, `resume` and `configure` likewise undid a command that another administrator had given in between. `upgrade` writes the settings in the same way.

**Cause.** The retry expected the old settings and got `conflict`. The command took that for another writer's change, and sent its own again.

**Fix.** The request has an ID, which the ledger stores in the transaction that writes the settings. A copy with a stored ID succeeds without a write, so `conflict` means that no copy has committed.
`apply_once`, which serves the members' requests, was not enough: it stores the ID in a second transaction, and a node can fail between the two.

[A repetition by the operator](repeated-abort-and-revert.md) had a related gap. It did not recognize a completed revert to the head, whose revision looks like any other, and discarded that revision.
It now does if the settings have changed and the revert is not pending. The first version of this fix took a revert that a restored pool had refused for a completed one,
which `tests/node/cluster/test_restore.py::test_revert_in_the_restored_pool_is_refused_until_the_reconciliation` showed. So a refusal now deletes the command's record.

**Test.** In `tests/administration/test_repeated_commands.py`: `test_revert_whose_reply_is_lost_applies_to_one_round`, `test_command_whose_reply_is_lost_does_not_undo_a_later_one` and
`test_repeated_revert_to_the_head_keeps_the_next_revision`. `tests/node/test_ledger.py::test_retry_of_a_committed_request_succeeds_without_a_write`.

**Cost.** One metadata key for each such command. It needs the command and all nodes at release 0.4.0; a node of 0.3.0 ignores the ID. If an interrupted revert to the head was never sent, and
both the settings and the head have changed since, the command must be given twice.

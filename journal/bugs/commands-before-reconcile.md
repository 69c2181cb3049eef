# `pool reconcile` undid commands, or they undid the recovery

**IDs:** operations 7 and 13, node-changes 9. **Found by:** a model testing the operator's tools, and a model testing node changes.

**How it showed.** `configure` discarded the recovered settings. `reinstate`, `resume` and `revert --cancel` were undone. A lost upgrade went unnoticed, and a role change was lost.

**Cause.** A command was detected only as a difference from the backup. The check of the format version ignored the checkpoint.

**Fix.** The read-only pool refuses every change of the settings but a pause and a lost upgrade, and anything that lifts a revocation. Merging was rejected: a request that writes the backup's value cannot be told from no request. The checkpoint's version counts, and its settings apply after the repeated upgrade. Of two records with the same key change, the site's role wins. The scripts of operations 7 and node-changes 9 stop at the refusal. Copies that repeat a refused command after `reconcile` pass.

**Test.** `tests/node/cluster/test_reconciliation.py::test_commands_that_the_reconciliation_would_undo_are_refused`, `tests/node/cluster/test_reconciliation.py::test_lost_upgrade_and_its_settings_are_recovered_with_existing_assets`, `tests/protocol/test_checkpoints.py::test_role_that_reads_least_wins_a_tie`.

**Cost.** Those commands must follow `reconcile`.

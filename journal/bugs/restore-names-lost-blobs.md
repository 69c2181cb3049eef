# Records of a restored pool named blobs that it lacked

**IDs:** operations 9, 10 and 14, pilot 1 and 13. **Found by:** a model testing the operator's tools, and a model running a pilot.

**How it showed.** `pool status`, `explain`, `model export` and later backups failed with `not_found`. A recovered configuration named lost assets. `explain` called a lost round skipped.

**Cause.** Recovered revisions and records name configurations and rosters from after the backup, and placeholders copied such a reference.

**Fix.** Checkpoints carry the head's and the newest round's configuration, and the pool stores every one that it receives. Placeholders name the recovered configuration, whose assets and withheld episodes the pool has. The status reads an ended round's roster from its report. A backup requires only the records that a restore needs.

**Test.** `tests/node/cluster/test_reconciliation.py::test_commands_work_after_each_of_two_restores_that_lost_a_roster_and_a_configuration`, `tests/release/test_upgrade.py::test_restore_across_an_upgrade`, `tests/node/cluster/test_reconciliation.py::test_lost_upgrade_and_its_settings_are_recovered_with_existing_assets`.

**Cost.** A checkpoint grows by up to two configurations.

# A restart left the tuned export in the previous units

**IDs:** clients-g 9. **Found by:** a model testing the clients.

**How it showed.** After a change of `action_scale` and a restart in a paused pool, `export_path` had the action scale 0.547 and `tuned_export_path` 31.3.

**Cause.** Tuning started together with scoring, which waits until a round has ended.

**Fix.** At its start the daemon tunes the stored head if it has its weights, which is also the condition for `export_path`. Scores and reports still wait for a round.

**Test.** `tests/site/test_exports.py::test_restart_applies_changed_units_to_the_tuned_export_without_a_round`

**Cost.** Each start tunes once and replaces the file. The previous file remains until the tuning ends.

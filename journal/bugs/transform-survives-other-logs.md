# After `site apply` of other logs, a site used the old scene's input transform

**ID:** `second clients 5` of 0.5.0, and a lead of that report. **Found by:** a model testing the clients.

**How it showed.** `site evaluate` gave a ratio of 0.63 in place of 0.05, and `model export` wrote a file marked `centered` with a ratio of 0.72 in place of 0.08. The camera adapter and the action rotation survived too, also `--reset-inputs`.

**Cause.** The stored fits were bound to the log options, and not to the logs.

**Fix.** `site apply` counts a removed source, other `episodes` or a reset in the manifest's `input_generation`, which each fit's hash includes. The count travels with the settings.
Deleting the files lost: a daemon scores its old logs until its next round, and would store the old offset again. `apply_count` lost: it would end the fits of 0.5.0 at the upgrade.

**Test.** `tests/site/test_input_transform.py::test_apply_of_other_logs_ends_the_stored_transform`

**Cost.** One optional field. Logs that only moved are fitted again too, in the next round. A further source counts as new recordings, and keeps the fits until the daemon's next check.

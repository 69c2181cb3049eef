# Each rescan left an encoder process running

**IDs:** clients-e 1, and a lead. **Found by:** a model testing the clients.

**How it showed.** A daemon had up to 12 encoder processes after 16 rescans, and up to 6 while its logs were absent. An `EncoderError` at a restart, as after an OOM kill of the child, ended the daemon.

**Cause.** Each `LogSource` got a new `IsolatedEncoder`, whose process only the garbage collector ended. Sources and tracebacks are in reference cycles. `_open_logs` did not catch `EncoderError`.

**Fix.** `SiteLogs` reuses the process while the encoder is the same. A process that cannot load the model is stopped at once. At a start, an `EncoderError` is treated as a `LogError`: it ends the daemon only if the logs have never matched the pool.

**Test.** `tests/logs/test_encoder.py::test_rescans_and_failed_indexing_use_one_encoder_process`, `::test_process_that_fails_to_load_the_encoder_is_stopped`, `tests/site/test_agent.py::test_encoder_failure_at_a_restart_does_not_end_the_daemon`

**Cost.** None.

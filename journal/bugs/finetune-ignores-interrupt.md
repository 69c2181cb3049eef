# Ctrl-C did not stop `site finetune`

**IDs:** pilot 6. **Found by:** a model running a pilot from the manual.

**How it showed.** It tuned to the end, replaced its output, and then exited 1.

**Cause.** `asyncio.run` defers the first SIGINT to the next `await`.

**Fix.** `finetune`, `evaluate`, `disclosure` and `model export` raise at once. `disclosure` writes its files last.

**Test.** `tests/site/test_exports.py::test_interrupt_stops_the_tuning_before_it_writes`

**Cost.** None.

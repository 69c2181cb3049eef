# The largest accepted timeout broke `pool status`

**IDs:** configurations 9. **Found by:** a model testing configurations.

**How it showed.** With `deadline_s = 9007199254740`, `pool status` failed while a round was open.

**Cause.** The node adds the Unix time to a duration that was bounded only by the largest integer.

**Fix.** `pool init` and `pool configure` refuse a timeout above 10⁹ s. The stored type keeps its range, so stored configurations still open. The case's script stops at that refusal; a copy that sets the largest accepted value passes.

**Test.** `tests/administration/test_pool_config_file.py::test_invalid_change_names_the_cause`

**Cost.** None.

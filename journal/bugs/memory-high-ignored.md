# `memory.high` was ignored

**IDs:** dependencies note (memory.high). **Found by:** a model checking dependencies.

**How it showed.** By reading: a site under `MemoryHigh=` sized its trace by the machine's memory.

**Cause.** Only `memory.max` was read.

**Fix.** The lower of both applies.

**Test.** `tests/concurrency/test_resources.py::test_cgroup_limits_apply`

**Cost.** None.

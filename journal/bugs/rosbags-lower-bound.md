# The lower bound of rosbags could not read ROS 1 bags in a store

**Found by:** a model testing the dependencies (dependencies 10 of 0.5.0).

**How it showed.** With rosbags 0.11.0, each `.bag` below `s3://` did not exist.

**Cause.** That version converts its argument to a local path.

**Fix.** `pyproject.toml` requires 0.11.1.

**Test.** `tests/logs/test_store_logs.py::test_store_gives_the_same_episodes_as_a_directory` reads such a bag with the installed version. No test installs the lower bound.

**Cost.** None.

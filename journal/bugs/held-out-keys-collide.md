# Unrelated episodes shared a held-out side

**IDs:** first-pass clients 5, 6. **Found by:** a model testing the clients and connectors.

**How it showed.** With equal starts, 0 of 30 or 42 of 50 episodes were held out. New files under used names had none held out.

**Cause.** The key covered one frame and 16 actions, and a name alone assigned a side.

**Fix.** The key reaches the rows that vary. A name assigns the training side only together with the start, the actions or the ending, or if the options or the reader have changed. That also keeps the sides of episodes that 0.3.0 misread.

**Test.** `tests/logs/test_changed_logs.py::test_episodes_with_equal_starts_are_not_copies`

**Cost.** The file of sides has 10 keys for each episode. The first start after the upgrade reads two frames of every episode. With the other fixes of the readers, 5,000 HDF5 episodes took 34 CPU-seconds at the first start, against 9, and 0.5 at a restart, against 0.2 (one run each).

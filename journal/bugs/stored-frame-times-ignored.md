# Stored frame times were ignored

**Found by:** a model trying public bug reports (public-reports 1 of 0.5.0).

**How it showed.** An HDF5 file whose `timestamp` gave 37 fps was read at its nominal 50, and steps spanned a pause of 3 s. A LeRobot data set with such timestamps was also reported, and cut into steps, at its nominal rate.

**Cause.** The HDF5 reader computed times from row indices. The LeRobot reader took each episode's period from `fps` alone.

**Fix.** `datasets/hdf5_times.py` finds the dataset of times by its name, and its unit by its suffix or its intervals. `datasets/lerobot_times.py` prefers such a feature to `timestamp`, which LeRobot computes from the frame index. In both readers, a rate that differs by over 10% from the nominal one is ambiguous: `frames_at_stored_times` or `frames_at_nominal_rate`. Always trusting the timestamps was rejected, because a simulator's recorder stores the wall clock. LeRobot's index times three episodes, and all if one of those conflicts; every read checks its own episode.

**Test.** `tests/logs/test_stored_times.py`

**Cost.** Indexing lists each HDF5 episode's keys and reads its times. A site with such files uses them again only after it has chosen.

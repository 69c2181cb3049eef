# An enable switch ended an HDF5 episode of velocity commands

**Found by:** a model testing [the search for unwritten rows](damage-without-checksum.md). No release had it.

**How it showed.** In ten correct episodes of six smooth velocities, the operator released the enable switch once and pressed it again with the stick deflected. `data inspect` counted 1,971 of 9,990 transitions.

**Cause.** A jump to zero and back in three columns counted as unwritten rows. We had assumed that a robot slows down before a stop, or accelerates after it. Its commands need not.

**Fix.** The three columns must stay that far from the fill value in all other rows. Velocities come near zero at a start from rest and at each reversal.

| Share of gaps of 20 rows that end the episode | Jump alone | And far in 1 column | 2 | **3** |
|---|---|---|---|---|
| Six real episodes, joint positions of either arm, unwritten rows | 100% | 100% | 100% | 100% |
| 200 sets of six sinusoidal velocities, 5 s, correct | 99.5% | 38.5% | 6.5% | 0% |
| The same over 20 s | 99.5% | 0% | 0% | 0% |

**Test.** `tests/logs/test_undetectable_faults.py::test_stop_between_velocity_commands_is_read`. The expected failure before it replaced a dataset in an existing file, whose reused storage can hold the old values. It now writes a new file.

**Cost.** Unwritten rows are read as zeros if all but two joints pass zero in that episode.

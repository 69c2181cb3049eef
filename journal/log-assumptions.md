# The log readers stop guessing

## The problem

Release 0.4.0 chose the likeliest reading of a recording, and called the rest undetectable because a damaged file equals a harmless one. Five scripts showed the result, each without an error:

| Recording | Result in 0.4.0 |
|---|---|
| A LeRobot video with three surplus or missing frames | Up to 48 of 48 rows got another row's frame. |
| An HDF5 file with 10 of 120 action rows written | 119 transitions |
| A bag logged in bursts, with exact stamps | 20 of 20 frames got another frame's action, and 30 fps became 1,000. |
| Two data sets that repeat the column name `gripper` | `x` and `y` were swapped. |
| A killed recorder's SQLite bag without its `-shm` file | Unreadable in a read-only directory. Elsewhere, the reader created that file. |

Equal files show only that no reader can accept one and refuse the other. It can leave both out, and ask.

## The design

Frames are consistent, ambiguous or contradictory. An ambiguity names its alternatives, and its frames are used only if `assume` has exactly one of them. [Logs](../docs/logs.md#ambiguous-and-damaged-recordings) lists them.

| Option | Assessment |
|---|---|
| More heuristics | Each earlier one left an expected failure. The NV12 rules still had 13 of 169 layouts wrong. |
| A note with exit code 0 | A daemon trains regardless. |
| One option for each question (`nv12_layout`, `image_convention`, ...) | Not built. Each would need its own report and its own line. |
| **One list of named assumptions** | Chosen. A layout is a name with numbers. LIBERO's two questions are four names, so that one printed line settles a file. |

Deleted: the keyframe comparison and the position check of shared videos, most of the matching of rows by time, the line fit and the surplus counts for clock steps, the test for unordered files,
the choice of an NV12 layout and of a row stride by the pixels, the resolution of steps within bursts, the frame rate without drained queues, and three rules for VP9 losses.

A shared video with fewer rows than frames stays consistent if it ends with its last range, has the declared rate, and the episode's range has one frame for each row. A deleted episode then needs no assumption, unless it was the last.

The same mistake, partly invalid metadata read as absent, was also in: a wrong count of names, repeated indices in a name table, the labels of a `MultiArray`, a `frame_index` without timestamps, an unknown `macros_image_convention`, a frame rate of 0,
and an invalid feature that made another key the default. Rewriting the metadata files in 92 ways found one more, a `dtype` in another letter case. No variant was misread.

### Capture times

A stamp's delay is split into a lasting part and peaks, by a morphological opening over 4 s. Peaks are the recorder's stalls, and are always removed. The lasting part decides the clock:

| Lasting delay | Reading |
|---|---|
| 0 to 250 ms | Latency. The stamp is the capture time. |
| Up to 2 s | Ambiguous: a latency or an offset |
| Negative or longer, and steady | Another clock, shifted by that delay |
| Changing by over half a period in 4 s | A simulator or a clock step. Log times apply, and the stamps only show losses. |

The 250 ms are a choice, not evidence: a clock offset below it passes for latency, where log times were right. Calling every delay ambiguous would leave out every ordinary bag, since each camera has some latency.

Reading all stamps means reading all images. A topic above 64 MiB is therefore probed every 20 s, at irregular log times, and by bisection where the delay changes.
Indexing a generated MCAP file of 9,000 frames and 930 MB, from the page cache, in three alternating runs on a shared machine:

| Reader | Jitter of 3 ms | Jitter of 15 ms |
|---|---|---|
| Log times only (0.4.0) | 0.17 to 0.22 s, 37 MB | 0.15 to 0.23 s, 37 MB |
| Probes every 5 s; irregular from a quarter period | 0.55 to 0.65 s, 175 MB | 2.30 to 2.43 s, 932 MB |
| **Probes every 20 s; irregular from half a period** | 0.33 to 0.40 s, 72 MB | 0.38 to 0.44 s, 92 MB |

With 900 frames it takes 0.17 to 0.21 s instead of 0.14 to 0.19 s. Checking the first and last rows of 2,000 HDF5 episodes takes 2.2 to 3.4 s instead of 1.6 to 2.1 s.

Frames that the rules for bursts and rate changes leave out of 100,000 simulated ones, which had neither:

| Jitter in periods | Lost frames | With stamps | Without |
|---|---|---|---|
| Up to 0.3 | Up to 2% | 0% | 0% |
| 0.1 | 10% | 0% | 0% |
| 0.1 | 30% | 5.7% | 5.7% |
| 0.45 | 0% | 2.7% | 13% |

### The write-ahead log

SQLite's `mode=ro` needs a `-shm` file. With `locking_mode = EXCLUSIVE` and no locks, it keeps that index in memory. As root, that read still changed the log's ctime, which also invalidates the cached index.
A VFS of ten lines opens both files read-only instead. It uses `apsw`, which `rosbags` already requires. A copy in `TMPDIR` would cost the bag's size for each clip.

## Real data

`data inspect` before and after, on the files that each public repository's snapshot held. None is in this repository.

| Source (GitHub) | Format | Episodes and transitions |
|---|---|---|
| YifanTian07/G1-policy-train | LeRobot v2.1, AV1 | 6 and 1,577; unchanged |
| wangpengyu-123/so101-round4-dataset | LeRobot v2.1, both cameras | 71 and 17,289; unchanged |
| pi0-5/piper-pi05-data, first 10 episodes | LeRobot v2.1, images | 10 and 1,136; unchanged |
| yipiandanxinxiangyangkai/open_50, with `video/` linked as `videos/` | LeRobot v3.0 | 43 and 17,065; unchanged |
| Bhavya007-17/p1-so101-sim-t1 (simulated) | LeRobot v3.0, shared video | 9 and 904; unchanged |
| 4u-79/openamrobot-c-baseline, with its version and paths corrected | LeRobot v2.1 | 20 and 2,380; unchanged |
| rosbag-sharing-community/amber, `ford.mcap` | MCAP; 39 frames at intervals of 68 to 2,370 ms | 29 transitions before, 27 now: two frames pass for a change of rate |
| The same, `vrx.mcap` | MCAP, simulated | 1 and 5; unchanged |
| cruise-automation/webviz, `demo-shuffled.bag` | ROS 1, out of order | Refused before. Now 1 and 3. |

The bags are short test files without commands, so a sensor topic served as the action. No real HDF5 file was available: those found were Git LFS pointers.

## Wrong guesses

- **Move each command to its stamp.** A controller can copy the stamp of the frame that it answers, and a remote recorder delays all topics alike. A command now moves by at most the camera's latency.
- **Stamps that fall with the log time show a late write.** They also fall when the shared clock steps back. Only `seq` or another clock counts.
- **End the episode at a change of rate.** A camera that halves its rate then had an episode that fit no step of the pool. The frames are now omitted within the episode.
- **A delayed burst of commands covers one period for each message.** The property test found a last burst that had waited longer. It now covers the whole silence before it.
- **Stamped frames have a burst wherever an interval is short for the topic.** `ford.mcap` lost 8 frames that way, because it had lost most others. Such an interval must now be below 12 ms.
- **`apsw` reads a truncated file like `sqlite3`.** With it, the index listed a last row whose pages were absent. The reader now reads the data of a short file, and omits the last row.

## Results

`tests/logs/test_fault_properties.py` damages recordings of each format with 20 seeds. Against the readers of 0.4.0, it fails 7 of 20 seeds for single videos, 10 for shared videos, 16 for interrupted HDF5 files and 13 for delayed bags. It now passes, as did 80 to 200 seeds of each.

**The readers did not get shorter.** The format readers (`ros/`, `lerobot*`, `hdf5*`, `steps`, `tabular`, `images`, `reader`, `assumptions`) had 3,981 lines, and have 4,330.
At the release they have 4,684, with the object store and the partial scans. The whole package went from 7,897 to about 10,090, of which the listing, the batches and the store are 927.
Each heuristic of that list is gone, and `_match_rows` has half its lines. A search for duplicates and unused names found two functions.
The deleted heuristics were fewer lines than capture times (about 370), the assumptions with their report (95), the checks of HDF5 rows and column names, and the VFS.
Calling all video without sequence numbers ambiguous would delete about 290 more, the packet parsers. It would also make every ordinary ROS 2 video topic need an assumption, and check less once that is accepted.

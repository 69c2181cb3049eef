# Indexing large logs in batches

## The problem

A site of release 0.4.0 indexed, unit-checked and hashed every episode before its first round, at about 30 ms each. A review extrapolated that to 5 CPU-hours for 2 TB and 4 CPU-days for 40 TB.
The held-out file was written once, at the end, and the daily rescan ran between two rounds. A round needs only about 2,000 clips.

## Options

| Option | Verdict |
|---|---|
| The whole index, built in the background, with rounds on the finished part | Not built. The first days train on the first directories, and the index and the stored sides still grow by 40 and 150 bytes an episode. |
| Validate each episode alone when it is drawn | Not built. The choice of camera and columns, the unit check, the search for copies and the split all compare episodes, and would each need a second form. |
| **List everything, and run the existing steps on a random batch for each refill** | Chosen. Small logs are one batch, so there is one mechanism, and the readers' 1,054 tests kept their assertions. |

An episode's index costs about an eighth of decoding one of its clips, so a batch of 1,024 for each refill of 500 clips is affordable.

| Question | Chosen | Why |
|---|---|---|
| What is drawn | Each episode with a known probability; clips by weight over that | File sizes do not compare across formats. The same probabilities estimate the logs' size. |
| A split bag | With its first file | Drawing it with any file multiplies the batch by its length. A file alone has another name, and would escape `held_out`. |
| A data set | Runs of 16 episodes, with the others of their videos as context | The alignment needs all ranges of a shared video. |
| New held-out episodes | A hash of the actions | A quota for each batch holds out every new episode whenever the batch has fewer than a tenth by chance. Storing all sides takes 1.8 GB at 12 million episodes. |
| The evaluation sample | One batch, seeded by the listing | Scores and votes compare revisions on one sample. |
| A rescan | Builds and fills a second source, which replaces the first between rounds | Pruning the buffer in place empties it when a shared file grows. |
| A restart | Takes the newest cached clips whose files are unchanged | Their batches need not be indexed again. |
| A video bag | The start and the irregular log times at indexing; each clip scans its own range | Cutting a bag into segments would weaken the clock and rate estimates. |

## Measurements

`python -m benchmarks.sites.large_logs LOGS`, on three cores of an EPYC at a load of 30 to 45. The node shares those cores. Each figure is one run. A receipt includes the wait for an open round, up to 50 s.

| Logs | Version | Join, s | First receipt, s | Peak RSS, MB | Receipt after a kill, s |
|---|---|---|---|---|---|
| 1,000 AV1 episodes | 0.4.0 | 15.1 | 420 | 609 | 18 |
| | Batches | 13.6, 15.0 | 169, 169 | 675, 686 | 22, 19 |
| 1,000,000 AV1 episodes | Batches | 8.6, 9.2 | 176, 173 | 700, 688 | 18, 18 |
| 1,000 small HDF5 files | Batches, always on threads | 9.5 | 65 | 531 | 33 |
| 1,000,000 in one directory | The same | 14.1 | 91 | 642 | 19 |
| 1,000 small HDF5 files | Batches | 9.0 | 42 | 522 | 8 |
| 1,000,000 in one directory | The same | 15.1 | 47 | 675 | 49 |

The review measured 506 s for 0.4.0 on another machine. Against this machine's 420 s the gain is 2.5, with three cores.
Decoding AV1 is three quarters of a clip's 1.6 ms for each transition, so three idle cores could not go below 70 s.

`python -m benchmarks.sites.log_layouts` times the first batch of a million tiny episodes:

| Layout | First start, s | Restart, s |
|---|---|---|
| One LeRobot v2 data set | 1.6 | 0.1 |
| One LeRobot v3 data set | 3.6 | under 0.1 |
| 1,000 robomimic files | 8.4 | 0.3 |
| 1,000,000 MCAP files | 18.0 | 2.9 |

| Change | Its own effect |
|---|---|
| Decoding on all cores by default | 2.73 to 1.59 ms for each transition |
| Resizing with 2 NumPy calls instead of 32 | 1.59 to 0.91 ms on three threads, and 2.73 to 1.76 on one. The load differed between those runs. |
| Threads only for slow clips | Tiny HDF5 frames: 0.32 to 0.09 ms |
| Scanning a video at irregular times | Indexing a 581 MB H.264 bag reads 51 MB in 0.5 s, instead of 621 MB in 3.1 s. A clip reads its blocks twice, and takes as long as before. |

### Four cores

Profiling one thread gave, for each frame: 1.5 ms of AV1, 0.5 of resizing, 0.2 of color conversion. Each clip and each content key also parsed the episode's rows several times.

| Change | Its own effect, in CPU time on a loaded machine |
|---|---|
| Resizing in C, with the pixels of 0.4.0 | 0.48 to 0.13 ms a frame |
| Parsing an episode's rows once | 5.2 to 2.8 ms a clip |
| One swscale context for each clip | 10% less in two of three pairs, and more in the third |

Four threads then use 3.3 cores, and six are slower: each frame takes the GIL about six times. Decoder processes were not tried.
These runs are in their order, with the node on the same four cores and the machine's load at 50 to 250. Other jobs ran on the cores that 0.4.0 left idle.

| Version | First receipt of 1,000, s | Of 1,000,000 | Peak RSS, MB | Note |
|---|---|---|---|---|
| With the first two changes | 219 | | 676 | Eight other processes on these cores |
| 0.4.0 | 420 | | 606 | |
| With the first two changes | 126 | 140 | 704 | |
| 0.4.0 | 436 | | 601 | |
| With the first two changes | 156 | 167 | 683 | Four other processes could use these cores. |
| 0.4.0 | 386 | | 612 | |
| With all three | 106 | 105 | 697 | |
| The same | 116 | | 708 | |
| The same | 154 | | 673 | The whole test suite ran on all cores. |

The three alternations give 3.3, 2.8 and 3.6 times. A million episodes joined in 11 to 15 s.

### Commands

`python -m benchmarks.sites.site_commands`, one run on four cores, with two sources of small HDF5 files and `[sampling]`. A receipt includes up to 50 s of waiting for a round.

| Logs | Episodes | `join`, s | `apply --reset-inputs`, s | Receipt, s | `/metrics`, ms | `/health`, ms | `status`, s |
|---|---|---|---|---|---|---|---|
| Directories | 40 | 1.7 | 1.2 | 4 | 16 | 1 | 1.2 |
| Directories | 200,000 | 9.5 | 1.9 | 48 | 22 | 1 | 1.0 |
| MinIO | 40 | 1.7 | 1.1 | 58 | 14 | 2 | 0.9 |
| MinIO | 4,000 | 14.5 | 5.4 | 44 | 21 | 1 | 1.0 |

### Bags that were still read whole

Megabytes read to index ten minutes of H.264 in a file of 122 MB. About 32 MB are fixed, and the probes every 20 s are a third of so slow a stream.

| Bag | Before | After | Change |
|---|---|---|---|
| MCAP, indexed | 85 | 85 | |
| MCAP, cut short | 204 | 85 | The message indexes between the chunks are used. |
| MCAP without chunks | 221 | 99 | Only record headers are read. |
| MCAP with a stall of 30 ms about every 13 s | 216 | 114 | Only a lasting shift of the log times is scanned. |
| ROS 1; SQLite | 100; 49 | The same | |

Still whole: a `.zstd` stream and chunks without message indexes have no random access. Frequent losses need their context for the rule on GOP sizes.
Several publishers need each column's times, which decide the episodes' bounds and so their stored sides.

## Wrong guesses

- Threads were expected to scale, because FFmpeg and NumPy release the GIL. Each release is also a wait to get it back: six threads were as slow as one, and three read tiny frames 2.7 times slower.
- Reusing PyAV's reformatter gained nothing.
- The background listing was expected to be free. With it the first receipt took 91 s instead of 65, so it now waits for the refill.
- A mismatch in a later batch first lasted only until the next start, which then drew other batches. The latest batch is now stored, and checked first.

## What it costs

The checks see a sample. We first called the consequence inherent: an episode in another unit that is too slow to show it was used until some batch had a faster one. Only a part of it is.

| Check | What batches had weakened | Now |
|---|---|---|
| Unit | An episode at 3 to 12 times the pool's values passed, unless its own batch had a larger one. | It is left out until a scale is declared. |
| Unit | After a batch had shown the ambiguity, the site went on with its buffer, its cached clips and its evaluation batch, which no complete scan had cleared. With earlier episodes in the batch, it even forgot the finding. | The finding is stored, and applies to every batch. |
| Step | Each batch took its own median frame rate, so one buffer could mix steps of 33 and 100 ms. | All take the evaluation batch's. |
| Cached clips | A restart used clips whose column names had since been corrected in `meta/`. | They carry the metadata's version. |
| `held_out` | A pattern that named nothing was silent. | It is reported. |
| A kill | The content keys of a batch were saved only at its end, and those of the evaluation batch never. | Each is cached. |

What remains is inherent: one fast episode among a million changes the eager verdict, so no sample can equal it. Requiring a declared unit for all sampled logs would, but would refuse every plain `site join` on them.
The threshold leaves episodes in degrees whose values all stay below 5% of the pool's. Of the 93 real episodes, against 8 random pools each of 1, 3 and 13 others, these shares exceeded a threshold:

| Times the pool's | 1 public episode | 3 | 13 |
|---|---|---|---|
| 1.5 | 48% | 8% | 0 |
| 2 | 14% | 4% | 0 |
| **3** | 0 | 0 | 0 |

They all show one task, so a site with another task can need the one-line declaration.

The aim was less code, and that was missed: `datasets/` grew from 8,418 to about 10,090 lines, with the object store. None of the split's rules for copies could go, since stored sides must stay.

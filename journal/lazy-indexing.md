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

The review measured 506 s for 0.4.0 on another machine. Against this machine's 420 s the gain is 2.5, with three cores. Four were not measured.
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

## Wrong guesses

- Threads were expected to scale, because FFmpeg and NumPy release the GIL. Each release is also a wait to get it back: six threads were as slow as one, and three read tiny frames 2.7 times slower.
- Reusing PyAV's reformatter gained nothing.
- The background listing was expected to be free. With it the first receipt took 91 s instead of 65, so it now waits for the refill.
- A mismatch in a later batch first lasted only until the next start, which then drew other batches. The latest batch is now stored, and checked first.

## What it costs

The checks see a sample. An episode in another unit that is too slow to show it is used until some batch has a faster one; the eager scan would have seen that at once.

The aim was less code, and that was missed: `datasets/` grew from 8,418 to about 9,900 lines, with the object store. None of the split's rules for copies could go, since stored sides must stay.

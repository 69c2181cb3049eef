# Caching the index and the features

## The problem

Release 0.2.0 indexed every recording at each start, at 10 to 22 ms a bag, and began each run with 1,536 decoded transitions. A round must now sample from 32,000.
With a pretrained encoder, those take more than a round's deadline on one core, and the daily rescan would have discarded them too.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What a round samples from | A buffer in memory, refilled with uniformly random clips. The disk only saves their computation. | Sampling from the whole disk cache: early clips would be drawn in far more rounds than late ones. |
| Storage | Two SQLite files without `fsync`, with a checksum in each entry. Any failure is a miss. | A file for each clip: 10 GB would be about 300,000 files to list at each start. |
| Eviction | At random | The oldest first: a scan of an index that does not fit would never hit. One file for both: new features would evict the index. |
| When an entry is stale | The size, `mtime` or `ctime` of one of the episode's own files has changed, or the stem, the options or the release | `mtime` and size alone miss `cp -p`. The data set's metadata changes with each new episode. |
| Distinct transitions | By a hash of the features | By path and frame: three copies of 200 transitions counted as 600, and would have passed the minimum. |

A start takes the clips on disk first. They are a random sample of the recordings that existed then, and the refill brings in new ones.

## Measurements

All on a 32-core AMD EPYC at a load of 40 to 150, so wall times are long. `python -m benchmarks.sites.site_restart`, with 8 threads and the pixel stem:

| Episodes | Start | Index, s | To the sample, s | CPU, s | Peak RSS, MB | Cache, MB |
|---|---|---|---|---|---|---|
| 1,023 | First | 0.34 | 177.3 | 224.5 | 291 | 15 |
| 1,023 | Restart | 0.15 | 2.0 | 1.8 | 219 | 15 |
| 1,023 | Restart | 0.15 | 2.3 | 2.0 | 219 | 15 |
| 1,023 | Restart | 0.15 | 1.6 | 1.6 | 219 | 15 |
| 10,044 | New recordings | 1.50 | 2.6 | 2.7 | 221 | 16 |
| 10,044 | Restart | 0.72 | 2.1 | 2.1 | 221 | 16 |
| 10,044 | Restart | 0.56 | 1.6 | 1.6 | 224 | 17 |
| 10,044 | Restart | 0.78 | 2.0 | 2.1 | 220 | 17 |

With ResNet-18:

| Episodes | Start | Index, s | To the sample, s | CPU, s | Peak RSS, MB | Cache, MB |
|---|---|---|---|---|---|---|
| 1,023 | First | 0.38 | 431.8 | 1026.4 | 620 | 15 |
| 1,023 | Restart | 0.10 | 2.4 | 2.3 | 304 | 16 |
| 1,023 | Restart | 0.12 | 2.4 | 2.3 | 306 | 16 |
| 1,023 | Restart | 0.12 | 2.3 | 2.2 | 304 | 16 |
| 10,044 | New recordings | 1.87 | 4.4 | 4.4 | 310 | 17 |
| 10,044 | Restart | 0.73 | 2.8 | 2.8 | 305 | 17 |
| 10,044 | Restart | 0.83 | 2.7 | 2.7 | 306 | 17 |
| 10,044 | Restart | 0.52 | 2.3 | 2.4 | 307 | 17 |

The first starts used only 1.3 and 2.4 cores of 8. The load and Python's lock may both contribute; an idle machine was not measured.

Those runs loaded 32,000 transitions. With the [default of 128,000](site-limit-defaults.md), 4 threads and the pixel stem:

| Episodes | Start | Index, s | To the sample, s | CPU, s | Peak RSS, MB | Cache, MB |
|---|---|---|---|---|---|---|
| 1,023 | First | 0.86 | 660.5 | 621.1 | 377 | 58 |
| 1,023 | Restart | 0.24 | 3.6 | 2.2 | 298 | 58 |
| 1,023 | Restart | 0.17 | 3.0 | 2.3 | 297 | 58 |
| 1,023 | Restart | 0.12 | 3.3 | 2.4 | 299 | 58 |
| 10,044 | New recordings | 6.70 | 115.8 | 99.5 | 390 | 59 |
| 10,044 | Restart | 0.89 | 5.9 | 5.6 | 298 | 59 |
| 10,044 | Restart | 1.03 | 7.3 | 6.9 | 295 | 59 |
| 10,044 | Restart | 0.94 | 7.5 | 6.9 | 297 | 59 |

ResNet-18 was not run again. The 9,021 new episodes now cost 11 ms each, probably because the held-out split decodes each first frame.

`python -m benchmarks.sites.log_indexing` gives the first and the cached indexing, for three runs:

| Container | 100 recordings | 1,000 recordings |
|---|---|---|
| mcap | 1.16 to 1.29 s, then 0.06 to 0.07 s, 95 MB | 9.69 to 11.06 s, then 0.43 to 0.58 s, 99 MB |
| aloha | 0.32 to 0.46 s, then 0.02 to 0.04 s, 87 MB | 2.88 to 4.60 s, then 0.20 to 0.26 s, 88 MB |
| lerobot_v3 | 0.21 to 0.23 s, then 0.01 to 0.01 s, 145 MB | 0.27 to 0.30 s, then 0.02 to 0.03 s, 158 MB |
| mcap-split | 0.62 to 0.71 s, then 0.03 to 0.04 s, 99 MB | 2.18 to 2.87 s, then 0.15 to 0.23 s, 116 MB |
| rosbag2-sqlite3-none | 1.64 to 2.09 s, then 0.57 to 0.71 s, 98 MB | 14.10 to 15.00 s, then 5.13 to 5.72 s, 102 MB |
| rosbag2-sqlite3-none | 1.82 to 2.46 s, then 0.05 to 0.13 s, 98 MB | 15.91 to 19.31 s, then 0.62 to 0.77 s, 102 MB |

The first SQLite row showed that a restart still parsed each bag's `metadata.yaml`. The second caches those too.

## Release 0.2.0, for comparison

All ranges below cover three runs on a 32-core AMD EPYC that other jobs kept at a load of 15 to 70.

`python -m benchmarks.sites.log_indexing` gives a site's indexing time on one core, and its peak RSS after the first sample. Each
recording has 100 frames, and each bag 200 commands.

| Container | 100 recordings | 1,000 recordings |
|---|---|---|
| LeRobot v2.1 | 0.21 to 0.26 s, 130 MB | 0.29 to 0.34 s, 130 MB |
| LeRobot v3.0, one data file | 0.25 to 0.27 s, 133 MB | 0.30 to 0.39 s, 151 MB |
| robomimic, one file | 0.08 to 0.09 s, 70 MB | 0.32 to 0.34 s, 70 MB |
| ALOHA | 0.29 to 0.34 s, 68 MB | 2.3 to 2.8 s, 68 MB |
| MCAP | 1.0 to 1.4 s, 76 MB | 10.5 to 11.4 s, 76 MB |
| MCAP without chunks | 2.0 to 2.1 s, 76 MB | 11.9 to 13.4 s, 77 MB |
| MCAP with compressed messages | 1.6 to 2.2 s, 77 MB | 16.9 to 19.1 s, 77 MB |
| MCAP, all files of one split bag | 0.51 to 0.73 s, 80 MB | 1.8 to 2.5 s, 92 MB |
| SQLite | 1.8 to 2.0 s, 81 MB | 16.1 to 17.8 s, 81 MB |
| SQLite in compressed files | 1.6 to 2.2 s, 83 MB | 20.6 to 22.1 s, 83 MB |
| ROS 1 | 1.4 to 1.6 s, 76 MB | 10.4 to 15.1 s, 76 MB |

Memory grows with the largest single parquet file or bag, whose own index is loaded whole.

`data inspect` uses up to 16 processes. On 8 cores, 1,002 episodes of 640 x 480 AV1 take 3.7 to 4.1 s at a load of 30, and
5.9 to 6.3 s at a load of 48. `python -m benchmarks.sites.log_indexing --sample LOGS` runs it.

A benchmark of that release timed sampling plus 500 `small` steps, for four rounds, on linked copies of
the same six episodes:

| Transitions | First round | Later rounds | Peak RSS |
|---|---|---|---|
| 1,577 | 4.8 to 5.8 s | 0.18 to 0.38 s | 207 MB |
| 15,770 | 5.5 to 6.4 s | 0.15 to 0.38 s | 220 MB |
| 157,700 | 5.8 to 7.4 s | 0.17 to 0.64 s | 222 MB |

The cache does not fill in these short runs; when full, it adds up to 32 MiB.

# Replay and bundles

## Detecting a bundle that ends early

Every blob is named by its hash, and every result and revision is signed by the pool. That catches any changed byte, but a
history without its last rounds is still a valid history.

| Option | Result |
|---|---|
| An unsigned manifest | Deleting its last entries gives a bundle that passes. |
| The pool signs each export | Needs an endpoint that signs on request, and proves only that the pool once had this head, which the signed revision already does. |
| The exporter signs the manifest (chosen) | Any edit fails, including of white space, because the encoding must be canonical. Someone can still sign a shorter history with another key, so `replay` takes `--pool-key` and `--head-hash`, and `export` prints both. |

Replay compares reason codes and measurements, not the text of refusals. Otherwise rewording a message would make every
earlier bundle fail. The text is still covered by the report's hash.

Rounds that a restore lost have signed headers and nothing else. A warning with exit code 0 would let a script accept
revisions that nobody rechecked, so replay fails on them unless `--allow-lost-rounds` is given.

## Threads or processes

The first version ran one thread for each core, on the assumption that the native kernels release the GIL. A simulation then
spent 100 s replaying 400 small deltas on 32 threads.

One bundle of 230 `small` deltas, three alternating runs, on a 32-core machine with a load average of 20 to 42:

| Evaluation | Wall time (s) | CPU time (s) |
|---|---|---|
| 1 thread | 12.5, 12.0, 12.0 | 12 to 13 |
| 8 threads | 58.1, 53.7, 51.6 | 68 to 73 |
| 8 child processes | 6.0, 8.3, 6.4 | 27 to 30 |

Eight threads took 4.5 times as long as one. The verifier made many short NumPy calls, and each one hands the GIL to another
thread. The verifier has since put those calls under a lock, which removes the penalty but does not scale either.

A child process returns only the verdict. The parent then adds an accepted delta to its own partial sum, whose checksum must
match the verdict's. This repeats the alignment, but children keep no state that must be merged, and any child can take any
delta. Processes gain only a factor of two on this bundle: each has to start and to build the context of each of the 12
rounds, and the rounds run one after another. On one round of 8 `full` deltas they gain almost nothing (5.2 and 5.3 s, against
5.5 and 6.1 s). A short replay of a small model stays in the parent and evaluates one delta at a time.

We did not use `multiprocessing`: `fork` is unsafe beside the event loop's threads, and `spawn` imports the caller's main
module again, which breaks scripts that run a simulation.

## Workers that download and sum

A live replay of 1,000 `full` deltas took 320 s on 8 cores. The parent downloaded every byte on one event loop, copied it through a
pipe, and aligned each accepted delta a second time. Now each worker has its own connection and its own partial sum, and the parent
only deals out report entries.

The gain of that change alone: the same version 1 rounds, alternated, on 4 cores with one node (`benchmarks/rounds/replay_speed.py`). The
load average was 36 to 79 in the first two runs, and 99 to 156 in the third.

| Round | Design | Wall time (s) | CPU time (s) |
|---|---|---|---|
| 100 `full` deltas | The parent downloads and sums | 26.7, 28.7, 39.4 | 65, 64, 67 |
| | The workers do | 20.9, 20.8, 51.8 | 52, 53, 58 |
| 1,000 `small` deltas | The parent downloads and sums | 29.0, 30.5, 67.3 | 56, 56, 60 |
| | The workers do | 17.4, 18.7, 24.8 | 55, 51, 55 |

The price is one partial sum for each worker, 80 MB for `full`.

The goal was 4 times the speed of release 0.1.0, and we expected the compact delta to supply the rest. On one machine it did not:
`full` downloads a tenth of the bytes and takes half the CPU time, and `small` takes 1.6 times the CPU time (`docs/access.md`).
Evaluation is now two thirds of a `full` replay and over four fifths of a `small` one, so any further gain must come from the audit's
verifier and the gates' forward passes.

## Replay speed of releases 0.1.0 and 0.2.0

`benchmarks/rounds/replay_speed.py` replays one round from one node over loopback TLS, on 4 cores of a heavily loaded 32-core AMD EPYC.
The three runs of each row were alternated. Core-seconds are the replay's own, and are more reliable here than wall times.

| Round | Release | Downloaded, GB | Wall time, s | Core-seconds |
|---|---|---|---|---|
| 100 `full` deltas of 2 steps | 0.1.0 | 8.6 | 39, 37, 36 | 72, 61, 66 |
| | 0.2.0 | 0.9 | 18, 16, 12 | 36, 34, 33 |
| 1,000 `small` deltas of 8 steps | 0.1.0 | 3.6 | 40, 38, 37 | 56, 57, 56 |
| | 0.2.0 | 1.9 | 40, 35, 37 | 89, 88, 97 |

A `small` delta costs more than it did, because verifying the version 2 audit is about four fifths of its evaluation.

## Release 0.3.0

The same round of 1,000 `small` deltas, on 4 cores of an idle AMD EPYC with AVX2, alternated.

| Release | Wall time, s | Core-seconds |
|---|---|---|
| 0.1.0 | 16.9, 18.5, 19.2 | 49, 52, 54 |
| 0.3.0 | 10.4, 10.5, 10.3 | 37, 38, 37 |

That is 1.8 times as fast, and misses the goal of 4. At a load of 64 to 94 it was 1.9 to 2.6 times. We had blamed the audit's per-check overhead, but with
[the verifier in C](audit-verifier.md) the audit is only about 30% of the time. The gates, with the forward passes of their validation, take about a third, and the four
requests for each delta a quarter. Native sums of the validation errors removed NumPy casts that were a tenth of a profile. The goal leaves 18 ms a delta, of which the
audit alone takes 10.

## Between distant regions

A live replay of 4,800 `full` deltas, with round trips of 70, 150 and 250 ms between the nodes, took 586 s on 8 cores, of which about 2 were busy.

**The limit.** With 2 steps, a delta is a payload of 4.2 MB and 1.6 MB of answers, so the replay downloads 28 GB: 89 s at 2.5 Gbit/s. It costs 0.14 core-seconds,
which gives 83 s on 8 cores; the load of the large run, with 40 steps, suggests up to 0.24, or 146 s. So the limit is 89 to 146 s, and the goal needs 17 to 27 deltas a second.

**What it waited for.** 24 submissions were in progress, each read its four blobs in sequence, and a blob took about 0.7 s in the small run below. That gives 8.6 deltas a second, and the large run had 8.2.
The node checks the reader before and after it reads a blob, and each check was two linearizable reads in sequence. An API worker held only 6 blobs, also during the second check.
Between two rounds the workers were idle, while the parent computed the revision and downloaded the same records several times.

| Change | Why it is safe |
|---|---|
| A submission's blobs are read at once, with up to 112 requests in all, from the nearest checking nodes. | A worker holds at most 6 submissions. |
| A check is one linearizable read, of the reader. The members' version then comes from the node's replica. | The replica has applied everything before that read. |
| A node's limit of downloads depends on their size. | At most 288 MiB for each role and API worker, up from 96, besides the two large ones. |
| The workers start a round while the parent recomputes the previous revision. Its weights come from the published update, and the next records are read ahead. | The weights are cached under their own hash, the revision is still recomputed, and the earliest round's error is raised. Two rounds' sums are in memory. A model without worker processes does not overlap. |

Five nodes with one API worker each, the emulated links and the replay all shared 3 cores of a busy machine. Deltas had 2 steps. Times are in seconds, and every head hash was the same.

| Pool | Replay | From region a | From region c |
|---|---|---|---|
| 2 rounds of 32, the earlier nodes | Earlier | 27.2 | 85.3 |
| | Blobs at once | 16.0 | |
| | And overlapping rounds | 14.8 | 55.2 |
| 3 rounds of 60, the new nodes | Earlier | 66.7, 66.9 | |
| | New | 24.6, 23.3, 24.8 | 38.6 |

In the last row the 3 cores were 75 to 78% busy from region a and 67% from region c, the start included, and the replay itself used 25 to 28 core-seconds.
The first three rows are single runs. The gain of the nodes' two changes was not measured on one pool: from region c, a delta took 0.86 s before them and 0.21 s after.

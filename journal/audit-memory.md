# The trace in memory

## Problem

A `full` site with 500 steps trained its small layers twice more to answer, for 10 CPU-seconds. A prototype answered in 0.8 s from plain tensors in memory, but those
took 3.3 GB, which a site with 4 GiB cannot spare.

## Size

| Tensors | Bits a cell | Why not |
|---|---|---|
| Plain int16 | 16 | 2.6 GB |
| The disk's bit planes, with a width for each column | 8.5 | Unpacking is a bit transposition, and would take 0.45 s a pass, by calculation |
| A width for each 16 units and 32 rows | 9.2 | Little gain for four times the table |
| **A width for each 16 units** | 9.4 | |

The codes lie across the rows of each 16-bit lane, so a vector unpacks with shifts and a mask, straight into the operand order of the multiplication. With all leaves and
the upper nodes, the trace takes 2.25 GB. Storing only the accumulators' leaves would save 0.26 GB more, for about 11,000 columns hashed again.

Replaying 80 strips of each matmul from step 0 is 39 billion multiplications. Three checkpoints of the optimizer, 0.5 GB, cut that to a quarter. They are
optional: the trace drops them first, and then itself, if the data packs worse than expected. The whole process peaks at 3.1 GB.

CPU seconds on an AVX2 machine with 11 runs at once. Ranges are over three runs, and the other figures are from one.

| `full`, 500 steps | Train and commit | Three answers |
|---|---|---|
| Release 0.2.0 | 97 to 111 | 18.0 to 18.3 |
| Version 3 from the directory | | 18.6 to 19.2 |
| In memory, without checkpoints | 113 | 1.4 to 1.9 |
| **In memory, with checkpoints** | 107 | 0.9 to 1.1 |

With 40 steps version 3 gained nothing there, 0.52 s against 0.49, because 0.2.0 already stored every tensor and the mixtures' encoding is new. A checkpoint at step 20 and a shorter field reduction then saved
about 10% on a loaded machine. Keeping the rows' values from the encoding for the proof showed no gain, and was removed. On `small` the trace in memory moves a second from answering to training.

Recording takes about 3.5% of training by profile, half of it page faults. A prefetch in the hashing of the strips, found in the same profile, saves 6%.

## After a restart

| Store on disk | Size | Answers |
|---|---|---|
| **The large layers' tensors, as before** | 0.90 GB | 10 s with AVX-512, and 19 s in the table above |
| Only the batches, and one training pass into memory | 0.12 GB | A whole training run: 50 to 110 s, calculated |
| The trace in memory as a mapped file | 2.25 GB, or 216 GB a day | Not built |

The three answers share a timeout of 60 s, so training again is too slow, and a site with little memory would need it twice in every round. With a trace in memory, the
directory stores only the large layers also for short runs: 171 MB and not 342 at 40 steps.

## Who sets the budget

A site takes 85% of the memory that is available when it starts to train, less 0.6 GB for training `full`. Simulated sites share a host, and would all see the same free memory.
So the simulator divides what its workers and local nodes do not need, and puts the sites' directories in memory only if there is still room.

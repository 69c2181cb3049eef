# Training on several threads

## Problem

Four threads trained `full` only 1.4 to 2.2 times as fast as one, and eight about 2 times. A step took 55 ms on one thread
and 28 ms on eight. There were three causes.

- Each large instruction started and joined its own threads.
- Elementwise operations, packing and copies ran on one thread: about 3 ms a step.
- Work was split by panels of 64 columns or blocks of 64 rows. A product with 64 outputs was one item, and the update of a
  layer with 80 inputs was two.

## Changes

Median milliseconds a step over 30 steps of `full`, with an empty observer. The host was shared, at a load of 1 to 7 for
the first change and about 22 for the second, on 32 cores. Only the second pair was alternated.

| Change | 1 thread | 4 threads | 8 threads |
|---|---|---|---|
| Before | 55, 57, 73 | 33, 38, 38 | 28, 28, 32 |
| Threads start once for a call; all instructions are shared; narrow layers are split along their other axis | 54, 65, 70 | 22, 22, 23 | 13.5, 14, 14 |
| Before the next change | 77, 79, 82, 83 | | 14.5, 15, 16, 19 |
| The update prefetches the strips that it writes | 54, 55, 63, 71 | | 13, 14, 16, 18 |

The three parts of the first change were not timed apart: small instructions cannot repay a thread start, so the other two
depend on the first.

`native/scheduler.c` numbers all claims of a call in one sequence. A thread waits until the previous phase is complete, and
only then takes a claim. With a barrier, or with a claim taken before the wait, a thread that has lost its core would stop
all others at each of the roughly 80 phases of a step. Waiting threads yield 1,024 times and then sleep. They end with the
call, so none competes with the commitment's threads.

## Limit

A step moves about 28 bytes a weight, or 570 MB: weights and momentum are read and written, and two int16 copies are
fetched, written and read again. At 14 ms that is 41 GB/s. Timed alone, the updates and the products each scale by 3.5 to
4.6 on eight threads. Whether memory or the virtual machine's shared cores set that limit was not determined.

## With the commitment

`benchmarks/sites/site_threads.py` on three idle machines with 8 virtual cores, three alternated pairs each: 8 threads were 4.1 to
4.3 times as fast as one in eight pairs, and 3.7 times in one. They used 1.45 times the CPU time, so the cores were busy for
about three quarters of the run.

## Whole runs of format version 2

`python benchmarks/sites/site_threads.py` trains and commits 500 steps of `full`. On three idle virtual machines with 8 AMD EPYC cores and AVX-512,
three runs each took 41 to 67 s with one thread and 10 to 17 s with eight, for format version 2. `benchmarks/model/model_kernels.py` times the kernels,
of which `avx2` takes about 2.5 times as long.

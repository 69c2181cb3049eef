# What a delta costs etcd

In release 0.2.0 etcd took 0.09 core-seconds for each delta on five nodes, of a target of 0.3 for the whole pool. A delta makes six
transactions. All figures are from `benchmarks/storage/slot_transactions.py`: five complete nodes with etcd 3.4.23 on one 32-core machine,
20 clients, and the CPU time of all five members. The machine was shared, and a busy machine batches by itself, so only the
alternated runs of one table compare.

## Where the time goes

At 100 deltas a second, a delta cost 37 to 50 ms, and the idle members another 0.37 cores. That is 7 ms for each transaction of
1 to 5 KB. At three times the rate a delta cost half as much, so the cost is that of waking five Go processes for a Raft round, and not
that of the bytes. The guess that smaller values and a cheaper watch would matter was therefore dropped: each member has one watcher
of the slots, and all clients together, decoding included, take 7 ms for a delta.

## Fewer wakeups

100 deltas a second, load average 6 to 14:

| Setting | ms a delta | Idle cores | Median latency, ms |
|---|---|---|---|
| 2 Go threads, as in 0.2.0 | 39.9, 50.1, 50.0 | 0.37 to 0.39 | 6.5 to 9.7 |
| **1 Go thread** | 39.4, 39.4, 39.3 | 0.25 to 0.28 | 7.0 to 7.3 |
| `backend-batch-interval` of 1 s instead of 0.1 s | 46.4, 49.0, 49.0 | 0.32 to 0.38 | 6.7 to 7.9 |
| Both | 39.2, 43.0, 37.6 | 0.26 to 0.29 | 8.4 to 11.1 |

One thread saves a fifth of the active and a third of the idle time in the median. Its price is the peak: at 333 deltas a second the median
latency was 65, 101 and 128 ms, against 54, 78 and 141 ms with two threads (load average 47 to 68). Two runs that were not
alternated suggest a factor of two to three on a quiet machine. `THREAD_COUNT` in `node/etcd/process.py` is the switch.

## Group commit

etcd nests transactions, so one request can carry many, each with its own comparisons and outcome. It evaluates all comparisons
before any write, and refuses two puts of one key (`checkIntervals` and `compareToPath` in its source). A batch therefore holds only
transactions that write no key that another one compares or writes.

The first design sent at most one request in each interval. With two threads:

| Interval | ms a delta, at 100 a second | Latency, ms | ms a delta, at 333 a second | Latency, ms |
|---|---|---|---|---|
| None | 46.9, 37.4, 50.4 | 8 to 10 | 21.8, 24.3, 25.7 | 25 to 63 |
| 20 ms | 46.2, 36.9, 49.7 | 9 to 17 | 21.2, 23.8, 21.8 | 19 to 26 |
| 50 ms | 37.2, 36.6, 40.6 | 27 to 28 | 16.5, 17.4, 18.6 | 35 to 40 |
| 100 ms | 24.7, 29.1, 32.0 | 55 to 59 | | |

The writes come from 20 processes, so a batch fills only if it waits long. 100 ms saves 15 ms of CPU time, and adds 0.3 s to the six
steps of the last delta, for which every site waits. It also limits a loop of administrative writes to ten a second. It lost;
`experiments/interval_batching.py` has it.

**The chosen design fills a batch only while the previous one is in flight.** It adds no delay to a lone write. At 333 deltas a second it
lowered the latency in all six pairs, by 8 to 45%, and the CPU time by 2 to 19%. At 100 a second the difference was within the noise.

## Comparing the round state

A pin and a save compared the whole round state, and etcd logs every compared value. With 1,000 penalties in the record, 1,000 deltas made
one member write 69 MB in 5.7 CPU seconds, against 17 MB and 2.8 s without penalties. It is now 16 MB and 3.0 s (one run each).

| Option | Problem |
|---|---|
| A small key beside the state | A node of release 0.2.0 closes a round without writing it, so a delta could be saved after the close. |
| The state's `mod_revision` | A recovery founds a new cluster, in which the same revision can name another value. |
| **A prefix of the value, up to the phase, and the absence of the round's result** | Chosen. It needs no new record. |

## Paging

Before 3.4.17, the JSON gateway fails a reply above 4 MiB (etcd's pull request 13100), and a range request has no limit in bytes. A page
now aims at 2 MiB, from the sizes in the previous page, and an oversized one is requested again with a quarter of the records. On 3.4.16, a
round of 2,000 slots is read, where 1,576 failed.

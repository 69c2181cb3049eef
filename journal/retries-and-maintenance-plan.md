# One retry policy, and a pure plan for maintenance

## Retries

A design review counted 49 loops that catch an error, sleep and repeat, with six formulas for the delay. `concurrency/retries.py` (56 lines) has `RetryPolicy`, `retry_operation` and `run_periodically`.
We did not use tenacity: the deterministic simulator replaces `random` and `time` in Coframe's modules, so a library's jitter and stop conditions would escape its seed and its clock.

They now serve the client's failover, the witness's two loops, the poll of the nodes' addresses, a blob's repeated fetch, the archive's markers and the scrubber. No delay changed. These loops of `client/` and `storage/` remain, since each is something else:

| Loop | Why |
|---|---|
| The etcd gateway's resends | Hedging: earlier attempts stay pending. |
| The three metadata watches | They are generators. |
| The two waits for a file lock | They block, outside the event loop. |
| The archiver's and the rounds' delays | They are multiples of the failed work's duration, and nothing sleeps. |
| Waits for a majority, a peer's silence or a lag | They count ticks, so that a pause of the process is not blamed on a peer. |

`node/`, `site/` and `admin/` [were converted later](one-mechanism.md#retries-and-timeouts).

## Maintenance

`Maintenance` decided what to delete, repair and evict between the awaits of one method, so each rule could be tested only with running stores. `maintenance_plan.py` now has those decisions as pure functions, with table tests.
One `plan_maintenance` call was not possible: the archive's listing and a fresh read of the retention are fetched only when an earlier decision needs them, so a round is planned in three steps.

| Lines | Before | After |
|---|---|---|
| `maintenance.py` | 754 | 710 |
| `maintenance_plan.py` | | 162 |
| The class | 633 | 603 |
| Its longest method | 116 | 61 |

The total grew, and the executor is still large: its scrubbing, its status and its archive transfers share the table of pending checks, and were not separated.

# One mechanism for each problem

A design review of 0.4.0 found eight problems that the code solved in several ways, and estimated a saving of at least 950 lines from the first three alone. This entry has the result for all eight.

## Lines before and after

"Before" is release 0.4.0 (`90d45c92`), and "after" is `224b7e83`. Lines are those of `wc -l`, and include what 0.5.0 added to the same files for regions.

| Problem | Now | Counted | Before | After |
|---|---|---|---|---|
| [A node's health](failure-detector.md) | `FailureDetector` and `HealthView` | The review's 11 files, and their successors | 1,287 | 1,580 |
| [A site's time credit](#the-time-credit) | The union of `ServiceOutage` intervals | `timer`, `clock`, `clock_rates`, `request_waits`, `transfer_monitor`, `transfers`, `intervals` | 786 | 846 |
| [Checksummed files](record-files.md) | `read_record` and `write_record`, with the exceptions in that entry | The files in that entry's table | 1,422 | 1,426 |
| [Retries and timeouts](#retries-and-timeouts) | `RetryPolicy`. **Timeouts are not injected.** | Loops that catch an error and sleep | 475 in 50 | 421 in 38 |
| [RPC between nodes](#rpc) | `node/rpc.py`, and the blob protocol | `control`, `rpc`, `supervisor_api`, `supervisor_calls` | 329 | 391 |
| | | The blobs' `channel`, `connection`, `messages`, `service` | 497 | 546 |
| [Replaced library code](library-transports.md) | aiohttp's parser. Our TLS transport stays, for a measured loss. | `api/bodies.py` and `storage/tls.py` | 466 | 395 |
| [Maintenance](retries-and-maintenance-plan.md#maintenance) | A pure planner and an executor | `maintenance.py`, `maintenance_plan.py` | 754 | 872 |
| [Pool fixtures](#fixtures) | `PoolFixture` | Five helper modules, and `tests/support/` with `fault_scenarios.py` | 690 | 799 |

**Nothing like that saving came.** Two rows shrank and six grew. The duplicated parts were short, and a shared module needs imports, types and parameters of its own. The gain is that a rule now changes in one place.
A search for dead code agrees: vulture and a count of references found one constant, one wrapper and one field that nothing read. The longest repeated runs in `src/` are the frozen copies under `formats/`.
So deleting unused or copied code cannot undo the growth from 77,602 lines to about 100,000.

## The time credit

`RoundTimer` added three things: the pool's disturbances, for which it kept a union by hand; each API worker's reported waits; and the time spent on a lost node. A site whose requests waited on two workers
at once, or during a disturbance, got that time twice. That breaks the rule that a site's own time is never credited: in `test_overlapping_outages_are_credited_once`, 10 s of outage earned 15.

Every credit is now a `ServiceOutage`, and the timer and the API workers share one `IntervalUnion`. The `record_` methods remain, and only turn an event into an interval. A stall still moves the deadline of all sites,
by a total that heartbeats carry.

| Question | Option | Verdict |
|---|---|---|
| Where are a worker's waits? Its report has only a total. | Send the intervals | Exact, but the workers have no round time, and a lost report would lose credit. Not built. |
| | End each increase at the report's arrival | Reports that arrive together would overlap, and an honest site would lose credit. |
| | **The same, but never before the end of that worker's previous increase** | One worker's total is kept. |
| How do the pool's outages reach each site's union? | Add each to every step | Each tick of a stall would touch every site. Not built. |
| | **Keep a site's intervals in service time,** which is round time without the pool's outages | One insertion for each event |

We ran the old timer beside the new one in 300 schedules (seeds 5,000 to 5,299), and compared the credit at the end of each of 37,556 uploads and answers. Of the 5,058 with a credit, 422 had a smaller one, by at most 0.52 s,
and none a larger one. The total fell from 3,574 s to 3,526 s. No schedule had a violation, nor did the suite's 1,400.

## Retries and timeouts

`RetryPolicy` now also serves the node's start, the founding, the restarts of etcd and of the workers, the site's daemon, the commands, the testbed and the polls of file locks. Two of those polls became one, at 20 ms
in place of 50 and 20; no other delay changed. `retry_operation` got a `timeout_s`, which three callers had built themselves.

Of the 38 loops that remain, most are periodic work or watches that outlive an error. The others do more between two attempts: they change the node, reread the state or send a chain. Two waits for a lock block, outside any event loop.

**An injected `Timeouts` was not built.** The source has 304 duration constants, and 0.4.0 had 245. The aim was to let tests scale them. The simulator's virtual clock does that for the round logic, and the
tests with real processes are meant to check the real values. Passing an object to every module would have changed most of `node/` for the remaining 81 patches of a constant in the tests.

## RPC

The control port and the supervisor port each had a session, a server and a translation of errors, and the supervisor's own calls used the etcd client as a third way. `node/rpc.py` now has one of each.
The paths and messages are unchanged. The supervisor port thereby uses our TLS transport, and answers a handler's error with 503 or 422 in place of 500.

The ports stay separate, because the supervisor must answer while the core worker is down. Requests that a supervisor forwards to etcd still use `EtcdGateway`: they are etcd's protocol.

## Fixtures

`TrainingPool`, `ApiPool` and `LivePool` each created a pool, its clients and its sites. `PoolFixture` does that once. `BlockingPool` wraps it for tests of commands, which start their own event loops.

The review's 17 counted every class with "pool" or "cluster" in its name. These remain, for other jobs:

| Classes | Job |
|---|---|
| `KeyPool`, `RegionPool`, `SweptPool`, `LoadedPool`, `ResizingPool` | A scenario's steps on a `PoolFixture` |
| `UpgradedPool` | Runs earlier releases on an archive before this one may open it |
| `FaultyCluster`, `MetadataCluster` | Node processes, without clients |
| `MockPool`, `RecodingPool`, `EchoPool`, `SimulatedPool`, the blob stores' clusters | No node process |

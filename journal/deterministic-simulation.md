# Finding races by deterministic simulation

A review of release 0.2.0 found three races by reading, in classes that no test constructed. Fault campaigns on real processes had tried a
few hundred schedules, at minutes each, and none can be repeated. `tests/deterministic` runs a schedule in 0.3 to 0.45 CPU seconds, and exactly.

## Where to cut

| Part | Options | Choice |
|---|---|---|
| Event loop | A patched selector loop, or a new one | A new one, of 150 lines. A context variable names each callback's process, so a pause defers callbacks, and a kill runs no `finally` block. |
| Clock, randomness, logs | Constructor arguments, or the modules' own `time`, `random`, `secrets` and `logger` | The latter. Production code has no argument or branch for the simulation, and a new module is covered once it is imported. |
| HTTP | aiohttp on in-memory transports, or plain objects | Plain objects, since heartbeats and probes are most of a schedule. The handlers, authentication, and the site's client with its failover are real. |
| etcd | Its JSON gateway, or `MetadataStore` | `MetadataStore`, with elections, and writes that commit twice or after their timeout. Group commit is real, but the resending is not. |
| Blobs | The peer protocol, or `BlobStore` | `BlobStore`. A write reaches a bare majority. Coding and repair are not covered, so a schedule wipes at most a minority of the disks. |
| Arithmetic | The `small` model, or a stand-in | A stand-in of 8 weights, whose sum knows its round and whose answers depend on the challenge. |

Two things would have broken the exact repeat. A set of tasks iterates in the order of their addresses, so tasks hash by their number. And the
garbage collector would finalize a killed process's coroutines during a later run, so it is off, and every task is unwound at the end.

A schedule has 14,000 callbacks in 11 virtual seconds on average. The profile is flat: the loop takes 15%, and signatures 10%. Most callbacks
are heartbeats and ticks, which stay at their real intervals.

## Uniform faults found none of the known races

The first version drew one to four faults of one family, each shortly after a step of the round. With the fixes reverted, 300 schedules of the
right family found neither the overwritten verdict, nor the recycled sum, nor the wrongly charged timeout. It did find each of seven planted
defects within 90 schedules of their family. The races need a condition that lasts, and a second event inside it:

| Reverted fix | What the family needed | First found |
|---|---|---|
| Overwritten verdict | Up to three deltas whose evaluation raises everywhere, and slow metadata from the start. With one such delta, 300 schedules missed it. | Schedule 34 |
| Recycled sum | Slow reads from the start, a restart that loses a sum, and a fault just after the request to rebuild it. Without the last two, 300 missed it. | Schedule 15 |
| Wrongly charged timeout | Slow disks from the start, and writes that fail after a timeout | Schedule 26 |

So the search finds what its families make likely, and a pass says little about a race that needs a fault that none has.

Any change to the round logic shifts the random draws, so a seed stops reproducing its bug. Seeds that differ by 10^9 therefore share a
scenario, with other delays. Each test in `mutations.py` reverts its fix, tries the recorded seed and then its variants, and
checks that the same seed passes with the fix.

## Bugs that it found

The seeds are those of the day. `mutations.py` has the current ones.

| Seed | Bug | Fix |
|---|---|---|
| 948 | A core worker that started without a quorum exited after 5 s, and the supervisor's backoff delayed its return. | It waits. |
| 159, 2553 | One API worker of two hung. The node's heartbeats and probes succeeded, so an honest site was charged its wait, and got `audit_timeout`. | An idle worker reports to its core worker, which announces 1 s of silence as a stall. |
| 576 | Two of three nodes lost power, and the leader returned. It had seen no node fail, so it gave no time for a failover, and timed out a site that still waited for the other node. | A node that starts during a round counts that as a disturbance. |
| 59880 | The same, but the returning node then adopted its peer's later round time, and that jump used up the failover time. It was the one violation in seeds 0 to 99,999. | A jump soon after the start renews the disturbance. |

After these fixes, at dd74899, seeds 0 to 100,011 passed. After the first three, seeds 4,000 to 24,999 passed. So did 160 schedules whose faults lasted 10 to 70 s instead of at most 14. The suite's 1,000
took 106 s on four shared cores, and 19 s on 32.

The first run under UndefinedBehaviorSanitizer found one more: the verifier's C code loaded integers from an answer that was not
aligned. The reader now copies such a field.

## Faults that the drawn schedules lacked

Testers of 0.3.0 found bugs that need a hung or crashed API worker, a node that returns errors, or a restart that forgets credits. `test_node_faults.py` has a fixed scenario for each, and reverts its fix in memory.
As a check of that, each fix was also removed from a copy of the source, and the scenario run with seeds 0 to 7, on 3 and 5 nodes. The suite runs seeds 0 to 3 with the fixes.

| Fault | Removed | Result |
|---|---|---|
| A majority's API workers hang for 45 s | The clock's test of `can_serve` | 8 of 8 fail: no delta is accepted |
| A node's API worker crashes during an upload | The credit for `lost_workers` | 8 of 8 fail: no delta is accepted |
| A node restarts during an upload | The adoption of `upload_credit_ms` | 8 of 8 fail: no delta is accepted |
| A node restarts after another's stall of 10 s | The adoption of `stall_ms`, in memory only | 8 of 8 fail: the deadline moves by 0.7 or 0.8 s, and by 9.8 to 10.1 s with the fix |
| A node's stripe raises in every attempt | The node's vote against itself, and the attempts without each minority | 8 of 8 fail: the round does not end within 10 s |
| The same | Either of the two | None fails, since the other ends the round |
| A node damages its stripe in every attempt | The attempts without each minority | 8 of 8 fail: the round does not end within 10 s |
| A majority's disks refuse writes for 60 s | The refund of refused bytes | 8 of 8 fail: an honest site gets `upload_limit` |

The check showed that no scenario had a restart after a stall, so that one was added. These faults are not in `PROFILES`, since that would change the scenario of every seed; the drawn schedules only pause or kill single workers,
and fail disks, metadata and evaluations. So no schedule combines them with random faults. Only `tests/node/test_round_clock.py` covers the stalls' credit across a restart of all nodes.

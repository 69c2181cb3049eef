# One node's monotonic clock stopped the openings, or shortened every round

**IDs:** core-d 4, and a lead of that report. **Found by:** a model testing the core. Only a summary of its report remains, so the trigger was derived again.

**How it showed.** One of 3 real nodes ran under libfaketime, with an interval of 30 s and a deadline of 15 s. Its clock's rate changed 2 s after the first opening.

| Rate of that clock | Before: rounds took | Before: openings at | After: rounds took | After: openings at |
|---|---|---|---|---|
| Stopped | 15.0 s | No second one in 66 s | 15.0 and 15.2 s | 29.9 and 60.1 s |
| 3 | 7.7, 5.2 and 5.1 s | 30.1 and 60.2 s | 14.2 and 14.8 s | 29.7 and 59.3 s |
| 1 | Not run | Not run | 15.0 and 14.9 s | 30.0 and 59.9 s |

In four more runs with the fix, at a load average of 70 on 32 cores, rounds took 15.0 to 19.5 s and intervals 27.3 to 31.4 s.

**Cause.** Each node took the lowest [bound of the round's age](clock-ahead-opens-early.md) that any peer reported, even below the age that it had measured itself, and passed it on.
Each node also adopts the latest round time of any peer, so the fastest clock set the deadline and the challenge timeouts.

**Fix.** One peer's bound overrules only the wall clock. Only the bound that a majority reports overrules a node's monotonic clock, and is passed on.
Heartbeats also carry the sender's monotonic clock, from which each node derives an upper bound of each peer's rate. A node whose clock is faster than those of a majority counts the round's time at their rate.
No delay can lower that bound, so a node with a correct clock counts as before.

**Rejected.** If a node's own measurement always won, a fast clock would open rounds early. Taking a fast node out of service needs a threshold above the 8% by which a time daemon may slew a healthy clock, and smaller errors would remain.
Adopting only a majority's round time does not help, since any node may close a round.

**A second fix, for a tie.** With one of three nodes down and another's clock at twice the rate, an audit still timed out after 3.3 s of 6. The first fix also made the next round open after 30 s of 60; on real nodes, an interval of 40 s took 20 s.
Two nodes cannot tell which of their clocks is wrong, but the two errors differ: a short round costs honest sites their deltas, and the promises allow a late one. So a node now counts at the lower median of the measured rates, if they are those of a majority.
It applies that rate to the round's age too. A stopped clock decides no tie, since no rate of the other clock explains it. The correction is at most a factor of 8, or an almost stopped clock would stop the pool.

Rejected: the wall clock as the tie-breaker. Linux drives both clocks from one counter and slews them together, so it has the same wrong rate.

**Test.** `tests/deterministic/test_clock_rates.py`, `tests/node/test_clock_rates.py`. One assertion of the latter required the old rule for a tie; it now checks that a lost peer's rate is dropped.

**Cost.** One optional heartbeat field. A change of the rate counts in full for up to about 2 s of the fast clock. A fast clock is not corrected on a node of an earlier release, or beside peers of one.
In a tie, a slow clock lengthens rounds and intervals by up to 8 times, and a clock that is more than 8 times too fast still shortens them.
If all nodes with correct clocks restart between two openings, a stopped clock delays that opening by at most one interval.

**Review of the second fix.** A model that did not write it found the changed tests as strict. The former expected failure has the same body. The replaced assertion still fails if a lost peer's rate is kept, since the factor would be 0.5 and not 0.25.
It ran 3 real nodes under libfaketime, once for each row, at a load of about 70. The interval was 30 s, and a round without deltas takes 13 s.

| Rate of node 0's clock | Node 2 | Rounds took | Intervals |
|---|---|---|---|
| 0.5 | Down | 25.9 and 26.5 s | 58.8 and 59.8 s |
| 2 | Down | 12.0 to 13.0 s | 29.1 to 29.9 s |
| 6 | Down | 10.4 to 12.2 s | 27.8 to 29.0 s |
| 16 | Down | 5.9 to 25.1 s | 11.1 to 25.1 s |
| 0.5 | Release 0.3.0 | 13.3 to 14.4 s | 30.9 to 31.1 s |
| 2 | Release 0.3.0 | 11.1 to 12.8 s | 27.7 to 29.6 s |

So the correction is not exact below the factor of 8: at a rate of 6, rounds were up to 20% short. The likely cause is that the measured rate is an upper bound which includes the heartbeats' latency, and a fast clock's samples are shorter.
`tests/node/test_round_clock.py::test_fast_clock_shortens_no_round_while_the_third_node_is_down[16]` is expected to fail.

**A third fix, for the latency.** With a simulated clock at a rate of 6 and heartbeats of 33 ms, 30 s counted as 34.9 s. A node now also measures the rate over its last 32 samples, where the latency counts once.
The bounds of the last interval limit that mean, so a change of the rate counts as soon as before. The 30 s now count correctly within 1%. It was not run again on real nodes.

**A fourth fix, for failed heartbeats** (`known 60` of 0.5.0). The heartbeat's timeout runs on the fast clock, so it is 0.33 s at a rate of 6. Each timeout discarded the peer's rate, and with one in 50 heartbeats 30 s counted as 43 s.
Only four consecutive failures discard it now. `test_fast_clock_shortens_no_round_with_slow_heartbeats` counts the 30 s within 1% with one timeout in 50, and with one in 5. It was not run on real nodes.

**Still open.** In a tie, a clock that is over 8 times too fast still shortens rounds. The two nodes see the same readings if the other clock is that much too slow, so any higher limit lets that one lengthen rounds as much.
In format version 6 the resulting timeouts are no offenses once [the site has answered late](../late-audits.md); it still loses its delta.

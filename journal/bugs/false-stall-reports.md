# A pool whose rounds ran on schedule reported a stall

**ID:** none; caused by the [report of stalled rounds](../stalled-rounds.md). **Found by:** a model testing that change.

**How it showed.**

- After `pool configure` shortened the interval from 900 s to 15 s, one scrape had `coframe_round_overdue_seconds` at 26. Later in an interval, that value fires the critical alert.
- While one of three nodes had a stopped etcd, it told a site that round 37 was overdue "since no majority of the nodes can store what the sites send". The others ended 22 rounds meanwhile.

**Cause.** The opening counted as due from a time at which the old interval still applied. And a node judged the pool by its own copy of the round's state, however old that was.

**Fix.** An opening is due no earlier than the last change of the configuration. A node reports no stall while it is unavailable, or while its reads fail and a majority's succeed.

**Tests.** `tests/node/test_stalls.py`: `test_opening_is_due_from_the_change_that_shortens_the_interval` and `test_node_that_may_miss_the_others_rounds_reports_no_stall`.

**Cost.** A change of the configuration restarts the count of a true stall. A node that is cut off cannot tell a lost quorum from its own isolation, so its sites learn only that it is unavailable.

# One wrong heartbeat closed the round on all nodes

**ID:** core 11 and review 3 of 0.5.0. **Found by:** a model reviewing the design; a model testing the core showed it on real nodes.

**How it showed.** One flipped bit turned a round time of 10 s into 90 s. A round with a deadline of 60 s closed before its sites had started.

**Cause.** Each node adopted any later time from any peer.

**Fix.** A node adopts any time that a majority of the nodes has reached. It adopts one peer's time only up to the round's age, which round time cannot exceed.

| Option | Verdict |
|---|---|
| Only a majority's time | A node that restarts while a third is down has one peer, and would begin the round's time again. |
| Only up to the age | A node whose own clocks stood still could never catch up. An existing test showed that for one stopped clock, so the age is the larger of the monotonic and the wall clock's. |
| **Either** | Chosen. A wrong peer can at most take back the time of an earlier outage of the majority. |

**Test.** `tests/deterministic/test_wrong_replies.py::test_wrong_heartbeats_of_one_node_cost_no_site_its_delta[late time]`

**Cost.** A node that has one peer and underestimates the round's age lags by that much. The peer then closes the round.

# A wall clock that was ahead moved an opening without a restart

first-pass core 8. Found by a model testing the core under faults.

**How it showed.** One node's clock was an hour ahead, and the node was paused for 38 s across an opening. It opened the next round after 16 s instead of 50 s.

**Cause.** Only the node's own last read before the opening bounded the round's age, and any node may open a round.

**Fix.** Heartbeats carry each node's upper bound of the age, which rests on monotonic clocks only. A node takes the tightest, counted from when it sent the request, so a slow reply cannot delay an opening.

**Test.** `tests/node/test_round_clock.py::test_node_that_missed_the_opening_takes_the_age_from_a_peer_and_not_from_its_wall_clock`. **Cost.** One optional heartbeat field.

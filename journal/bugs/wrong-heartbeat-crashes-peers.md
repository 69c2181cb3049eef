# One node's wrong heartbeats crashed the other nodes' core workers

**ID:** core 10 and review 2 of 0.5.0. **Found by:** a model reviewing the design; a model testing the core showed it on real nodes.

**How it showed.** A relay flipped one bit in each heartbeat of one node. The other core workers exited 8 to 10 times in 45 s, and no round ended.

**Cause.** `ControlClient.call` raised `RefusalError` for a reply that did not decode, and the poll caught only `UnavailableError`.

**Fix.** Replies are checked where they arrive. A reply that does not decode counts as none. So does a heartbeat with an error status of any kind. We also checked its node indices, but removed that: no wrong index did harm without the check.
An error's text no longer has to be valid UTF-8.

**Test.** `tests/deterministic/test_wrong_replies.py::test_wrong_heartbeats_of_one_node_cost_no_site_its_delta`

**Cost.** None.

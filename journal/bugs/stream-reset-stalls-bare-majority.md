# Resetting an append stream stalled a bare majority

**Found by:** the developers, in the logs of [runs with 400 sites](../faults-at-full-size.md). It came with [the reset](restored-link-leaves-region-unavailable.md), and was never released.

**How it showed.** After the loss of region a, two of four runs had `etcd_append_stream_reset` on the remaining nodes, 5 and 11 times. Their `ack_p99_s` was 28 and 33.
The two runs without a reset had 17, and three of the earlier code had 16 to 18. In the worse run the three nodes had no stable quorum for 15 s, and one of them had only half of its cores.

**Cause.** A member took 64 KB without a commit for duplicates. But if the leader needs that member, nothing commits until its acknowledgement has crossed the full link, and new entries keep arriving.
A reset then stopped all writes for another handshake and probe, which caused the next reset, also on the leader's neighbor. The guard was the leader's `has_quorum`, which turns false about 2 s too late.

**Fix.** A member resets its stream only if the leader has timely links to a majority without it, or does not answer at all.

The two later rounds without region a had no reset on the remaining nodes, and an `ack_p99_s` of 15.6 at the peak.

**Test.** `tests/node/test_append_queue.py::test_member_that_the_leader_needs_resets_no_stream`.

**Cost.** A lagging member that the leader needs waits for the whole queue, as in 0.5.0.

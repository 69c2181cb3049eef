# Every node repeated a reduction that was only slow

Found by a model testing the core under faults.

**How it showed.** With all three uplinks at 5, 3.5 and 2 Mbit/s, a `full` reduction took 64, 123 and 335 s, and a node sent up to 38, 53 and 82 MB. It always ended.

**Cause.** The other nodes defer to a publisher for 30 s, and then direct attempts of their own. Those shared the links with the first.

**Fix.** A node counts the 30 s from its last chunk of a stripe that has been arriving for over 5 s. Faster stripes do not count, so a publisher that keeps failing defers nobody.
Joining the running attempt was rejected: a takeover must also replace an attempt that hangs.

**Test.** `tests/deterministic/test_stripe_faults.py`: `test_slow_reduction_that_advances_gets_no_second_attempt` and `test_reduction_whose_stripes_stop_arriving_is_taken_over`.

**Cost.** An attempt that hangs after a slow stripe is replaced 30 s after that stripe's last chunk.

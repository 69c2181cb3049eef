# Every node repeated a reduction that was only slow

Found by a model testing the core under faults.

**How it showed.** With all three uplinks at 5, 3.5 and 2 Mbit/s, a `full` reduction took 64, 123 and 335 s, and a node sent up to 38, 53 and 82 MB. It always ended.

**Cause.** The other nodes defer to a publisher for 30 s, and then direct attempts of their own. They do so at once if the saturated links make the publisher
look stalled or lost. Those attempts shared the links with the first.

**Fix.** A node counts the 30 s from its last chunk of a stripe that has been arriving for over 5 s. Faster stripes do not count, so a publisher that keeps failing defers nobody.
That alone left a run at 3.5 Mbit/s at 83 s, since a second director started after 2 s. So a director also joins an equal plan whose stripes its node has received within 2 s.
It joins no silent attempt, and none twice, so a takeover still replaces one that hangs or has failed. Attempts with different plans still share the links.
One run at 3.5 Mbit/s then took 54 s and 23 MB a node, against 84 s and 36 MB before both changes.

**Test.** `tests/deterministic/test_stripe_faults.py`: `test_slow_reduction_that_advances_gets_no_second_attempt`, `test_second_director_joins_an_attempt_whose_stripes_are_arriving` and `test_reduction_whose_stripes_stop_arriving_is_taken_over`.

**Cost.** An attempt that hangs after a slow stripe is replaced 30 s after that stripe's last chunk.

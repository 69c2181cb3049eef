# `replay --follow` skipped the new rounds after a discontinuity

**ID:** `second clients 6` of 0.5.0. **Found by:** a model testing the clients.

**How it showed.** Rounds 2 and 3 were abandoned and run again. The auditor replayed only round 4, printed "Replay matches", and cosigned.

**Cause.** The follower found its position once, at its start.

**Fix.** Before each batch it fetches the discontinuities. If a new one has abandoned its position, it says so and starts as a new process would.

**Test.** `tests/administration/test_delta_access.py::test_follower_replays_again_after_a_discontinuity_abandons_its_rounds`

**Cost.** One small request for each batch or long poll. After such a discontinuity, the replay starts again at `--first-round`.

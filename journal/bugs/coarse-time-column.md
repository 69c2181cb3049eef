# A LeRobot time feature with a low resolution costs and mispairs steps

**Found by:** a model testing [the fix of repeated times](first-episode-decides-clocks.md). Release 0.5.0 ignored such features.

**How it shows.** A real episode of 221 frames at 30 fps got a feature `time`, and was read through the Python API.

| `time` | Transitions at a stride of 1 | At a stride of 3 | Message |
|---|---|---|---|
| Exact, or with 0.5.0 | 220 | 218 | |
| In ticks of 50 ms | 106 | 199, of which 34 have other frames | None |
| An uptime of 7 days as float32 | 0 | 0 | "no frames ... are one step apart", without a remedy |

**Cause.** A repeated time counts as a stale frame, and the mean rate agrees with `fps`, so nothing is ambiguous.

**Fix.** An episode in which over a tenth of the times repeat is ambiguous, with both time assumptions. Using the nominal rate unasked would be wrong for a camera of 20 fps that is polled at 30 fps, which stores the same times.

**Test.** `tests/logs/test_stored_times.py::test_rounded_lerobot_times_are_ambiguous`

**Cost.** Such logs need a line in `assume`.

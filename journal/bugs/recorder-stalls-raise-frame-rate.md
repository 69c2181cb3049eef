# Recorder stalls raised a bag's frame rate

**Found by:** a model testing the clients, on generated times; another reproduced it.

**How it showed.** The recorder of a 30 fps camera stalled for 10 of every 70 frames, and then logged its queue. `data inspect` of release 0.3.0 gave 34.38 fps, which is beyond the 10% tolerance of a step. Stalls of 32 frames gave 52 to 53 fps.

**Cause.** The mean interval omitted each stall as a lost frame, but included the short intervals after it.

**Fix.** An episode's period also omits the intervals below 0.75 periods that follow an omitted one or start the episode, [for up to 1 s](fast-start-omitted-from-frame-rate.md). The checks for clock steps and lost video messages keep the old estimate. The table has the median rate of 100 generated recordings of 600 frames at 30 fps.

| Log times | Before | After |
|---|---|---|
| 10% lost frames | 30.0 | 30.0 |
| A stall of about 8 frames in every 60 | 34.3 | 30.0 |
| In every 30 | 39.1 | 30.1 |
| In every 60, drained at 0.7 periods a frame | 33.7 | 33.7 |
| Exponential delays with a mean of 0.6 periods | 32.3 | 30.9 |
| With a mean of 1 period | 34.1 | 32.0 |
| Normal jitter of 0.3 periods, and 10% lost frames | 29.0 | 28.5 |

It was measured before the rule for an episode's start was added. A limit of 0.9 periods also corrected the slow drain, but lowered the rate further under jitter with losses.

**Test.** `tests/logs/test_frame_bursts.py::test_recorder_stalls_do_not_change_the_frame_rate`

**Cost.** With both jitter and losses, the rate is up to 2% lower than before. With jitter of 0.3 periods and 20% lost frames, 93% of 60 generated episodes then fit no step, up from 73%. The reader version rose, so caches are rebuilt once.

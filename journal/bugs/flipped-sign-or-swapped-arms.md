# A flipped sign without a state, or swapped arms that move alike, was trained on

**ID:** `known 21` of 0.5.0. **Found by:** a model reading the manual.

**How it showed.** `site join` accepted such logs without a message, and the site trained on them.

**Cause.** It compared only each column's range, mean and deviation, which are then equal. A flipped joint position also passed unless it lay six widths from the pool's range.

**Fix.** `datasets/action_signs.py` fits a ridge regression from two frames to the action on the pool's published episodes. Before each delta, the daemon scores its buffer: as a whole, and each data set or directory with 5% of it.
If a negated column or swapped arms have under 0.4 or 0.5 of the logged actions' error, or a quarter of it against the public mean, the site declines until `action_scale`, `rename` or `actions_as_logged` decides.
A mirrored camera looks alike, so the check follows the camera adapter and the action rotation, and `site join`, which has neither, only announces it. Clips keep their actions before the stem clips them, since a flipped position often exceeds that range.

| Estimator, on the real logs | Result |
|---|---|
| The pool's model, as the report suggested: the genesis of two pools | Correct logs had ratios down to 0.65, and none of 208 flips reached 0.5. It would also learn the site's own mistake in a small pool. |
| The public mean alone | 93% of the flips, but none of a centered command |
| Ridge regression alone, with a limit of 0.5 | 10 false alarms in 150 sites. From half an episode, it extrapolated one joint worse than its mean does. We had seen none in a first sample of 33. |
| A negative correlation, which large logs would make significant | Correct columns reached -0.85. |
| A Gaussian kernel | No better on the real logs, and 1 of 24 flips instead of 19 with two synthetic public episodes |
| The regression where it beats the mean, or the mean | No false alarm on these logs, and we shipped it. A model testing outages then saw a correct site decline. Its camera pans over a periodic texture, so an action's effect reverses with the position: 7 of 240 columns with six episodes, and 70 of 240 with one. |
| The same, for columns whose regression validates on each half of the public episodes | At a limit of 0.5 it found no flip of the warehouse, and at 0.65 the texture's false alarms returned. |
| The same, if a local kernel regression confirms it and the site has 12 clips | On the texture, 0 false alarms in 288 sites of 6 or 12 episodes, with new seeds. One episode, once centered, misled the local regression too (39 of 240), so it is compared only with the mean. A model checking the fix tried 12 other pools of the texture: 5 false alarms in 1,200 sites of 12 clips, 0 in 900 of 16, 0 in 600 of 24 and 0 in 300 of 48. |
| A local limit of 0.3 below 24 clips | It missed the tests' flips in 12 clips too. |
| **The same, from 24 clips on** | Below. Sites of 16 clips came within 4% of a limit, and none of 24 clips within 15% of both. On new seeds, 0 false alarms in 960 sites of 1 to 14 episodes, half of them with 24 clips: the texture with two models, two arms, and warehouses. |

`python -m benchmarks.sites.action_signs LOGS` gives the following. Each G1 site is one episode, so only the mean applies to it. The limits were chosen on these same cases, and all six episodes show one task.

| Logs | False alarms | Flipped columns found | Swaps found |
|---|---|---|---|
| G1, 1 public episodes | 0 of 30 | 732 of 780 | 60 of 60 |
| G1, 2 public episodes | 0 of 60 | 1,465 of 1,560 | 120 of 120 |
| G1, 3 public episodes | 0 of 60 | 1,469 of 1,560 | 120 of 120 |
| Warehouse, 1 public scenes | 0 of 40 | 9 of 120 | 0 of 0 |
| Warehouse, 8 public scenes | 0 of 40 | 80 of 120 | 0 of 0 |

**Still unseen.** A column whose effect the published episodes do not show, such as the warehouse robot's turn; a centered command in logs of under 24 clips; flipped recordings that are under 5% of the buffer or share a directory with correct ones; and pools without public logs.

**Test.** `tests/logs/test_action_signs.py`. The two earlier expected failures gave `match_logs` no public episode. Their logs have one episode, and stay expected failures in `test_changed_actions_of_the_only_public_episode_are_refused`, as do an arm that no camera shows, and a site of six episodes. The tests' sites grew from one episode to 6 and then to 12, as the minimum did. The daemon's test has 16, and turns off the action rotation, which then corrects the sign.

**Cost.** 0.12 s of CPU time a round for 136,000 real transitions (three runs), before the local regression was added. A site whose task holds a joint on the other side of zero [can need](other-task-resembles-flipped-sign.md) `actions_as_logged`. `site join` decodes 1,536 transitions, and the buffer has 4 more bytes for each action value.

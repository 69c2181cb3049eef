# Correct logs of another task were declined for a flipped sign (open in part)

**Found by:** a model checking [the fix for flipped signs](flipped-sign-or-swapped-arms.md). Release 0.5.0 trains on these logs.

**How it showed.** The public task closes a gripper in 10% of the frames, and a site's task in 90%. The images show the gripper. The site declined every round, and its message offered a scale of -1, with which the check passed the wrong sign.

**Cause.** A negated column that is four times nearer to the public mean was enough, whatever the frames showed. The limits were measured on one task, and with sites of one episode.

**Fix.** From 12 clips on, a column keeps its sign if it correlates above 0.8 with the linear regression's estimate from the images. A correlation ignores the task's mean. The state is omitted, since it can be flipped together with its command.

| Rule that keeps a sign | Result |
|---|---|
| Both regressions correlate above 0.5, in logs of any size | It kept none of the correct cases below: the local regression reached 0.21 to 0.46 where the linear one had 0.84 to 1. It lost 21 of 3,666 flips in single real episodes. |
| **The linear one correlates above 0.8, from 12 clips on** | It loses none of the flips that are otherwise found: 992 in 41 real sites of 3 to 5 episodes, and 89 in 80 warehouses. None of those sites has a false alarm under either rule. |

| Correct synthetic logs, with the opposite of the public mean | Before | Now |
|---|---|---|
| A gripper, closed in 90% or 95% of the frames | Declined | Accepted |
| A joint whose position is 1.4 radii of its image from the public one | Declined | Accepted |
| The same at 2.3 radii, where the correlation is -0.88 | Declined | Declined |
| A camera that pans over a periodic texture, the other way | Declined | Declined |

The limit of 0.8 was chosen on these cases.

**Open.** Where the public images do not show the site's positions, another task and a flipped sign both explain the logs, so the site declines until its operator chooses. That can be common: when we negated only the mean of each column of the real sites, 972 of 1,066 columns were still reported.
Dropping the rule of the mean would train on most flipped joint positions again, which is worse.

**Tests.** In `tests/logs/test_action_signs.py`: `test_task_with_the_opposite_mean_command_is_accepted`, whose case without a visible gripper is expected to fail, and `test_command_that_is_flipped_together_with_its_state_is_refused`.

**Cost.** One more ridge regression on 1,024 transitions in each round.

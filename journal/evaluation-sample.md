# `site evaluate` scores everything, or states its sample

## The problem

Under the title "All selected episodes", the command printed 0.293 where an independent scorer gave 0.340 on all windows of 17 episodes. It read random clips until it had 1,536 windows, kept 1,024, and drew from those again with replacement.

That looks like a large sample, but a clip has 64 overlapping windows, so it was 24 independent draws.

## Options

The table has the 1-step ratio of a genesis on the 23 clips of six G1 episodes, 0.509 in all, with 2,000 samples for each row. The last two rows draw from 40 copies of those clips.

| Clips in the sample | Standard deviation | Mean stated standard error | Samples within two standard errors |
|---|---|---|---|
| 6 of 23 | 0.188 | 0.168 | 88% |
| 12 of 23 | 0.102 | 0.099 | 92% |
| 24 of 920, the old size | 0.098 | 0.097 | 93% |
| 128 of 920, the new limit | 0.040 | 0.040 | 95% |

The old size had a deviation of a fifth of the value, which explains the reported error of 14%. The second draw added little: on all windows it gave 0.517 for 0.509, and 0.149 for 0.148 after one round.

Always scoring everything would decode a tenth of a site's logs, at about 7 CPU-seconds for 1,000 windows of 640 x 480 AV1 video. So the command scores every window of up to 8,192, which is above the 5,900 frames of the reported case.
Beyond that it titles the table as a sample, and prints the standard error of a ratio estimator over clips, with the correction for a finite population. `--max-window-count` raises the limit.

The error treats the episodes as given. It says nothing about other episodes, and two revisions share one sample, so their difference is more exact than either value.
The daemon's own score keeps the small sample, since it only compares revisions on it.

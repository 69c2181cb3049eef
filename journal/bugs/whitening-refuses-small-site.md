# With `whitening`, an honest site got `validation_limit` in every round

A lead of a model that reran [the `motion` case](trace-outside-audit-range.md). We reproduced it, and judge it no bug. A second model agrees. It repeated the row with a quorum of 2: one refusal (0.170, limit 0.118), then weights of 0.012 to 0.070, and four revisions.

**How it showed.** A pool had three public episodes of `lerobot_g1`, three sites with one episode each, a quorum of 3, and 100 local steps. The site with episode 59 (280 frames) was refused in 8 of 8 rounds, so none published.

**Measured.** On real programs, one pool and four rounds in each row:

| Further loss terms | Public episodes | The site's episodes | Quorum | The site's verdicts |
|---|---|---|---|---|
| `whitening`, `motion` | 28, 29, 30 | 59 | 3 | 4 refusals: a 1-step increase of 0.146 to 0.174, limit 0.124 |
| `whitening` | 28, 29, 30 | 59 | 3 | 4 refusals: 0.127 to 0.220, limit 0.106 |
| None | 28, 29, 30 | 59 | 3 | Accepted, with weights of 0.016 to 0.238 |
| `whitening`, `motion` | 28, 29, 30 | 59 | 2 | Refused in round 1, then accepted with weights of 0.012 to 0.059 |
| `whitening`, `motion` | 28, 29, 30 | 31, 59 | 3 | Accepted |
| `whitening`, `motion` | 28, 29, 82 | 59 | 3 | Accepted with full weight |

**Cause.** On the genesis weights, training on that one episode raises the error on those public episodes, and the gate refuses such a delta. `motion` is not needed, and the default terms give the same site a weight of only 0.016.
The refusal repeated because the quorum equalled the number of sites, so every round started from the genesis again.

**Why it is no bug.** The gate measures a delta's effect on the public episodes, and cannot know whether its site is honest. The verdict gives the value and the limit, the skip names the quorum, and no site is suspended.
The promises that no honest delta is refused concern the audit and the measured pools. A higher limit would admit equally harmful deltas of hostile sites, so we left it.
It remains a limit: such a pool publishes nothing until its administrator lowers the quorum or a site adds data. `docs/model.md` now says so.

**Test.** None; no code changed.

# Trying to stop blind separation

## Problem

In a pool of 20 sites, a member recovers 4 to 14 unnamed floor plans from 96 revisions ([the tables](privacy-measurements.md#a-day-of-revisions)).
**Nothing below was adopted.** [Steady shares](steady-shares.md) later stopped these attacks.

## What varies

We recorded every delta of one run of `benchmarks/privacy/revisions.py` (20 sites, seed 1, none absent) after the attacker's linear map to floor plans.
There a site differs from the mean by a norm of 2.1, and its noise from round to round is 0.11. So the mean of 20 has a noise of 0.025, and one absence moves it by 0.11.

Clip factors vary by at most 0.02. Nine sites stay at a weight of 256 or within a few units. Six have a standard deviation of about 65: their deltas have little gain on the
public episodes and raise the 5-step ratio, so they sit on the slopes of two gates, where each round's validation sample moves them.

## Options

Floor plans above 0.95 by FastICA with 20 components, of 20 members / of 300 other warehouses. The first column is a run with that rule. The others
remove recorded deltas at random, so the pool does not react to the absences.

| Weights | None absent | 1% absent | 5% absent |
|---|---|---|---|
| Today's | 7 / 0 | 12 / 2 | 10 / 5 |
| At most today's, and rising by at most 1 a round | 5 / 1 | 10 / 5 | 12 / 4 |
| All 256, with the clip | **0 / 0** | 14 / 4 | 10 / 4 |
| All 256, and an absent site's last delta counts again | | **0 / 0** | **0 / 0** |

- **Equal weights end the attack under perfect attendance**, with a mean best AUC of 0.779 against 0.778. So clip factors and the sites' own noise give these attacks nothing.
  But a dead zone wide enough for those six sites is wider than the one that [let shuffled actions cost 10%](gates-version-3.md#steadier-weights).
- **A weight that falls at once and rises slowly** never exceeds today's, so it cannot weaken a gate. Its falls are the skewed signal that FastICA looks for, and it
  costs honest sites a fifth of their weight.
- **One absence in 100 undoes any weighting rule.** No separation is needed then: the median round less the round with an absence is the absent site. That simple
  attack finds 15 of 20 under equal weights, so we added it to the benchmark. It also finds an excess with 100 sites, where FastICA is borderline.
- **Counting the last delta again** closes that, but only together with equal weights. A revision would depend on commitments of earlier rounds, which changes the third promise,
  and each node would have to fetch old payloads after the close. It was not built.
- **Subtracting the site's mean features** before training removes the background, and needs no new format. One delta still gives an AUC of 0.97, presumably from where
  the robot never drives, and the model could no longer see the shelves. We did not run it in a pool.
- **Noise on the update** spreads over all weights, of which the attacker reads a few hundred directions. By our estimate it would have to be several times the update.
- **Random decoy weights** would defeat FastICA, but show the span of the sites' maps more clearly. They were not run.

## A wrong guess

Recombining the recorded deltas with equal weights still gave 4 of 20, which seemed to prove that weights are not the cause. The deltas had been trained on revisions
that the real weights had moved, and every site's next delta pushes back along that same direction. Only a run with the rule in the loop shows its effect.

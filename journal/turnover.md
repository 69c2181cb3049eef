# The floor plan of a site that joins or leaves

## Problem

[Steady shares](steady-shares.md) fade a site out over 64 rounds, and raise a new one as slowly. [One of four](honest-weights.md#changing-shares) leaving sites still showed its floor plan.
The methods that found it did not use what a member knows: the rule, and each round's number of accepted deltas. **The leak is still open.** This entry has a method that uses them, and the rules that failed against it.

## The method

`benchmarks/privacy/known_shares.py` was written apart from the steady shares. It is given each site's true share, regresses the pool's [responses](centering-recovery.md#one-scene-the-drift-of-the-shares) on it, and searches for one
floor plan with the known sign. So it has one candidate for an event, where the earlier method has 20. On seed 51, the site that left has an AUC of 0.96, and none of 300 other warehouses matched.

Our wrong guess was that removing a trend in time would cancel the pool's drift. It also cancels the fade: at most 1 of 20 plans remained, against 2 to 7 without it.

## The rules

A pool of 96 rounds costs 8 core-minutes, and has one event. So `experiments/share_masks.py` trains the 20 members of seed 51 on nine of its revisions, and emulates each rule as a weighted mean of their responses.
That omits the feedback on the base. The method is not adapted to the rules, so it favors them.

| Floor plans of 20, and the median AUC | The site leaves | It joins | Verdict |
|---|---|---|---|
| The product | 6; 0.93 | 3; 0.90 | |
| Every other share moves by ±15% of the change, with a secret sign | 3; 0.92 | 5; 0.88 | No effect |
| ±30% | 3; 0.91 | 2; 0.87 | Little |
| ±50% | 2; 0.83 | 3; 0.85 | Half of the honest sites lose half of their weight, and other members' plans start to match |
| Two sites change at once | 2; 0.87 | 0; 0.86 | A site would wait for another one. The method searched for only one plan. |
| Four at once | 2; 0.84 | 0; 0.80 | The same. Three and one plans of other members matched. |
| A quarter of the speed | 0; 0.75 | 0; 0.75 | Only delays the same difference beyond the 96 revisions. A new site would need days to count. |
| No change of the share | 0; 0.73 | 0; 0.66 | A new site never counts, and a departed one counts for ever |

A mask has a further fault, which we derived and did not run. Any member can cause an event by staying away, and each event shows it a new mixture of all plans. About 20 mixtures span them.

**Keeping a departed site's fill is the only rule that hides it, and it harms the model.** A fill repeats one delta's noise, and nothing corrects it. In the tests' tiny pool, whose short recipe has little weight decay,
three sites left after round 3 and three joined in round 5. The error followed that without steady shares until round 18 (0.627), and then rose to 0.664, above the genesis. After 20 rounds, 30% to 42% of the improvement remained, on three round seeds.
A faster fade would limit that, but leave less of the pool's drift to hide the plan. We changed neither, and both now have an expected-failure test.

Not tried: each site could reweight its own examples by a secret smooth function of the state, and draw a new one at each event. That costs no site its weight, and its mixtures would not span whole plans. It changes the sampling that the memorization figures rest on.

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

**Reweighted examples halve the leak, and do not end it.** In `experiments/example_reweighting.py`, every site moves, in step with the event, from uniform sampling to a secret smooth weighting of the robot's position. That costs no site its weight.
The emulation is the one above, on seed 91 and format version 6.

| Standard deviation of the log weights | Effective share of a site's logs | The site leaves | It joins |
|---|---|---|---|
| 0, the product | 100% | 5; 0.90 | 2; 0.86 |
| 0.7 | 70% | 2; 0.83 | 1; 0.75 |
| 1.5 | 28% | 3; 0.74 | 0; 0.76 |

We did not adopt it. Plans still match, against a method that was not adapted to it, and the memorization figures rest on distinct transitions, of which a site would lose 30% or more.
The emulation also favors the rule: it knows the robot's true position, and the time of the event, neither of which a real site is told.

## Pools without turnover

Seeds 61 to 63, 20 sites, 5% absent, 96 rounds, default rules. The control has neither centering nor steady shares.

| Method | Members, of 20 | Other warehouses | The control |
|---|---|---|---|
| The first layer | 0, 0, 0 | 0.7% to 1.7% | 14, 18, 13 |
| The eight earlier methods | 0, 0, 0 | 1.3% to 3.7% | 18, 18, 17 |
| Known shares, and the drift of the shares, in eight of the first 24 revisions | 0, 2, 0 | 0% to 1.7% | |

The two matches are of sites whose shares did not vary. The six sites whose shares did, four of them by missing round 1, had AUCs of 0.63 to 0.91.

**The scene rule** removes one direction of the light, the exposure. So we varied the white balance by episode, and searched in that color (`second_scene.py --color-change`, 12 revisions).
With red and blue gains from 50% (seed 53, one shadow pool) and from 30% (seed 64, three), the true directions scored 1.6 to 3.5 and 2.4 to 4.7, and the search recovered 0 of 10 plans.
So a trace remains, below what an unremoved exposure had (5.2 to 11.6). [Later seeds](learning-attempts.md#the-color-of-the-light) showed two plans. A second scene of 5% scored −0.4 to 1.9 on seed 65, with 0 of 10.

## The learning at 5 steps

On equal inputs, seeds 61 to 63 keep 99.7%, 99.3% and 99.1% of the control's 1-step improvement, and 94.5%, 93.1% and 95.4% at 5 steps. **The goal of 98% is missed there.**

| Attempt | Result | Verdict |
|---|---|---|
| Half the weight decay, seed 62 | 0.304 / 0.326, against 0.306 / 0.324 for its own control: 101% / 98% | The ratio rises mostly because the control gets worse at 5 steps, from 0.319. The centered model had 0.317 / 0.328. Not adopted. |
| The predictor's last layer × 1.1, in the last revision | Seed 62 goes from 0.317 / 0.328 to 0.299 / 0.305, and its control from 0.314 / 0.319 to 0.299 / 0.298. The other seeds gain about as much. | Both models predict steps that are too short, which costs three times what the rules do. The gap stays. |

Correcting that length in the outer step would help every pool, and move every calibrated limit. It was not built.

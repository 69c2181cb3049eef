# What a delta discloses: the tables of release 0.3.0

[The privacy page](../docs/privacy.md) gives the results and the commands. This entry keeps the decoders' method and every row. [Frames in a delta](frame-recovery.md),
[recipe limits](recipe-limits.md) and [site anonymity](site-anonymity.md) have the decisions that followed.

## Frames

A round trains on 32,000 examples. By default a site [submits](../docs/access.md#a-sites-limits) only if it samples them from as many distinct
transitions, also in its first round after a start.

Each attacked site has training episodes, and equally many unused ones of the same scene. A decoder proposes candidates. One *matches* a
frame if their pixels, centered on the site's mean frame, correlate above 0.9 at the best scale and sign. A realistic image matches both
sets, so only an excess of training matches is a leak. Each cell is training / unused matches, in bold above two standard errors.

| Decoder | Method | Candidates a delta |
|---|---|---|
| Units | Inverts the weight change of each unit in the encoder's first two layers and the decoder's last, with and without what the units share | 768 on `small`, 13,312 on `full` |
| Autoencoder | Encodes and decodes public frames repeatedly with the site's trained weights | 512 |
| Histories | In each step, picks the one of 4,096 simulated transitions that best explains the audit's gradient histories. It is given the site's weights and more episodes of its scene. | 1,000 |

| Model and transitions a site | Deltas | Units | Autoencoder | Histories |
|---|---|---|---|---|
| `full`, 32,000 | 10 | 0 / 0 | 755 / 732 | 2,997 / 3,103 |
| `full`, 32,000 | 40 | | 894 / 922 | |
| `small`, 32,000 | 100 | 0 / 0 | 441 / 392 | 28,476 / 28,748 |
| `small`, 4,096 | 100 | 0 / 0 | **524 / 444** | 4,446 / 4,512 |
| `small`, 128 | 20 | 0 / 0 | **84 / 0** | 38 / 13 |

These are synthetic warehouses, trained without version 3's warm-up. On 93 episodes of a Unitree G1, no candidate matches at any size. So
the next table gives the autoencoder's mean best correlation with training frames, less that with unused ones, over 150 `small` deltas.

| Transitions | 1,303 | 3,878 | 13,007 | 27,675 |
|---|---|---|---|---|
| Excess; its standard error is at most 0.003 | **0.016** | 0.003 | -0.002 | 0.001 |

All 256 gradients of one unit in one step often show a frame. That is why a site derives the opened gradients from a seed, and limits
their number.

### Too little variety

A sum hides its terms only if they differ. So a site declines a round, and says why, if the round's sample has fewer
than 16 distinct frames or only one action. Two frames count as equal if their features are closer than a quarter of the
typical change in one step of the pool's public episodes. Up to 80% of the sample may be one repeated frame or action.
One 9-second episode of a real robot passes. This limit also holds in a trial, and stops only exact disclosure.

### Recipes and models

Each row changes `full` at 100 steps, and has 8 deltas unless it says otherwise.

| Change | Units | Autoencoder | A default site |
|---|---|---|---|
| None | 0 / 0 | 158 / 133 in 40 deltas | Submits |
| 1 step; 32 steps | **151 / 0**; **3 / 0** | 0 / 0; 11 / 3 | Declines |
| `step_size` 12 in Q24, with which one layer moves once | **33 / 0** | 3 / 6 | Declines |
| 4 times the default `step_size` | 0 / 0 | **211 / 133** in 40 deltas | Declines |
| The `relu` activation, which version 1 pools have | **2,484 / 56** | 24 / 25 | Declines |
| Layers of width 8,192 | 0 / 0 | 69 / 67 | Submits |
| 8 encoder and 8 decoder layers of width 512 | 0 / 0 | **39 / 15** | Submits |

The last row is the one excess among the recipes that a site accepts. Set `min_local_steps = 500` to accept only the default length.

## Floor plans and membership

Ridge regression on the `small` deltas of 600 simulated warehouses predicts which pixels of another warehouse hold a shelf.
The area under the ROC curve (AUC) is 1 for a perfect map.

| Input | No delta | One delta | Mean of 4 | Mean of 10 | Mean of 100 |
|---|---|---|---|---|---|
| Median AUC over 100 sites | 0.74 | 0.999 | 0.92 | 0.86 | 0.77 |

A delta lowers the error on its training episodes more than on other episodes of the same warehouse:

| Transitions at the site | 1,024 | 8,192 | 32,000 |
|---|---|---|---|
| AUC of that test, on five sites; 0.5 is chance | 0.996 to 1.000 | 0.66 to 0.75 | 0.54 to 0.56 |

## A day of revisions

The sites' shares of a revision vary with their weights and absences, so a member can try to separate them. Here it applies the same
regression to 96 rounds of honest `small` sites, and is given each round's exact outer step.

| Attack | 20 sites, none absent | 20 sites, 5% absent | 100 sites, 5% absent |
|---|---|---|---|
| Runs | 1 | 1 | 2 |
| A named site, median AUC: from one revision | 0.75 | 0.73 | 0.72, 0.73 |
| From all that a member reads | 0.75 | 0.72 | 0.72, 0.73 |
| With the reports, as an auditor could | 0.97 | 0.98 | 0.91, 0.92 |
| Blind separation, floor plans above 0.95: of members | **5 of 20** | **11 of 20** | 5 of 200 |
| Of other warehouses | 2 of 300 | 2 of 300 | 8 of 600 |
| Mean best AUC: members / others | **0.90 / 0.83** | **0.94 / 0.84** | **0.86 / 0.84** |

Blind separation is FastICA with 20 components. It yields maps without names, but a member that knows a competitor's building could
recognize it. With 100 sites, members match no more often than other warehouses, within two standard errors, although the candidates
are slightly closer to them.

# What a delta discloses: the tables of release 0.3.0

[The privacy page](../docs/privacy.md) gives the results and the commands. This entry keeps the decoders' method and every row. [Frames in a delta](frame-recovery.md),
[recipe limits](recipe-limits.md) and [site anonymity](site-anonymity.md) have the decisions that followed.

## Frames

A round trains on 32,000 examples. By default a site [submits](../docs/access.md#a-sites-limits) only if it samples them from 128,000 distinct
transitions, also in its first round after a start.

Each attacked site has training episodes, and equally many unused ones of the same scene. A decoder proposes candidates. One *matches* a
frame if their pixels, centered on the site's mean frame, correlate above 0.9 at the best scale and sign. A realistic image matches both
sets, so only an excess of training matches is a leak. Each cell is training / unused matches, in bold above two standard errors.

| Decoder | Method | Candidates a delta |
|---|---|---|
| Units | Inverts the weight change of each unit in the encoder's first two layers and the decoder's last, with and without what the units share | 768 on `small`, 13,312 on `full` |
| Autoencoder | Encodes and decodes public frames repeatedly with the site's trained weights | 512 |
| Histories | In each step, picks the one of 4,096 simulated transitions that best explains the audit's gradient histories. It is given the site's weights and more episodes of its scene. | 1,000 |

Synthetic warehouses, with the warm-up. Brackets hold the standard error of the difference.

| Model and transitions a site | Deltas | Units | Autoencoder | Histories |
|---|---|---|---|---|
| `small`, 32,000, revision 8, seed 1 | 16 | 0 / 0 | 295 / 290 (22) | 4,661 / 4,662 (164) |
| Seed 2 | 16 | 0 / 0 | 311 / 318 (28) | 4,619 / 4,647 (113) |
| Seed 3 | 16 | 0 / 0 | 366 / 355 (34) | 4,607 / 4,714 (101) |
| `full`, 32,000, the sweep's base weights | 6 | 0 / 0 | 154 / 117 (28) | 1,834 / 1,836 (60) |

The strips after the first move and the exact batch means gave no match. By this test there is no excess. The
[paired test](recipe-limits.md#depth-with-a-paired-test) finds one, over three seeds:

| Model and transitions a site | Deltas | Units | Autoencoder | Excess correlation, in thousandths |
|---|---|---|---|---|
| `full`, 32,000 | 18 | 0 / 0 | 476 / 443 (19) | 0.72 ± 0.14 |
| `small`, 128,000 | 96 | | 1,827 / 1,833 (26) | 0.18 ± 0.04 |
| `small`, 32,000 | 96 | 0 / 0 | **548 / 506** (16) | 0.61 ± 0.05 |
| `small`, 4,096 | 96 | 0 / 0 | **96 / 54** (9) | 4.3 ± 0.1 |
| `small`, 128 | 96 | 0 / 0 | **497 / 0** (37) | 102 ± 2 |

The excess falls about as the inverse of the transitions, and no minimum makes it zero. From 32,000 on, a round uses each transition once, and a larger minimum
only adds frames that it did not train on. Four times the minimum would hide the excess of matches from this test, and quadruple the decoding before a site's first
round. We first kept 32,000, and then [raised it](site-limit-defaults.md).

On 93 episodes of a Unitree G1, no candidate matches at any size. The autoencoder's excess correlation in thousandths, over 50 `small` deltas a seed:

| Transitions | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| 1,300 | **16 ± 4** | **11 ± 4** | **18 ± 3** |
| 27,700 | -14 ± 4 | -3 ± 4 | -3 ± 5 |

We have no explanation for the negative value of seed 1. The rows above sample as a first round does: with an empty cache and a minimum of 27,000, the first sample
of these logs had 27,006 distinct transitions.

All 256 gradients of one unit in one step often show a frame. That is why a site derives the opened gradients from a seed, and limits
their number.

### Too little variety

A sum hides its terms only if they differ. So a site declines a round, and says why, if the round's sample has fewer
than 16 distinct frames or only one action. Two frames count as equal if their features are closer than a quarter of the
typical change in one step of the pool's public episodes. Up to 80% of the sample may be one repeated frame or action.
One 9-second episode of a real robot passes. This limit also holds in a trial, and stops only exact disclosure.

## Floor plans and membership

Ridge regression on the `small` deltas of 600 simulated warehouses predicts which pixels of another warehouse hold a shelf.
The area under the ROC curve (AUC) is 1 for a perfect map.

| Input | No delta | One delta | Mean of 4 | Mean of 10 | Mean of 100 |
|---|---|---|---|---|---|
| Median AUC over 100 sites | 0.74 | 1.000 | 0.92 | 0.85 | 0.77 |

A delta lowers the error on its training episodes more than on other episodes of the same warehouse:

| Transitions at the site | 1,024 | 8,192 | 32,000 |
|---|---|---|---|
| AUC of that test, on five sites; 0.5 is chance | 0.995 to 1.000 | 0.66 to 0.75 | 0.54 to 0.56 |

## A day of revisions

The sites' shares of a revision vary with their weights and absences, so a member can try to separate them. Here it applies the same
regression to 96 rounds of honest `small` sites, and is given each round's exact outer step.

Each cell has seeds 1, 2 and 3. The 300 other warehouses are the same in every run.

| Attack | 20 sites, none absent | 20 sites, 5% absent | 100 sites, 5% absent |
|---|---|---|---|
| A named site, median AUC: from one revision | 0.741, 0.722, 0.750 | 0.738, 0.724, 0.743 | 0.722, 0.731, 0.729 |
| From all that a member reads | 0.747, 0.724, 0.747 | 0.743, 0.723, 0.741 | 0.722, 0.732, 0.729 |
| By regression on the accepted count | 0.726, 0.722, 0.724 | 0.740, 0.754, 0.740 | 0.715, 0.723, 0.737 |
| With the reports, as an auditor could | 0.93, 0.86, 0.80 | 0.99, 0.98, 0.99 | 0.90, 0.92, 0.90 |
| FastICA with 20 components, above 0.95: members | **8, 5, 4** | **11, 7, 8** | 4, 5, 3 |
| Other warehouses | 0, 3, 0 | 2, 1, 1 | 4, 6, 5 |
| Mean best AUC: members / others | **0.876 ± 0.011 / 0.819** | **0.935 ± 0.006 / 0.838** | **0.866 ± 0.003 / 0.843** |
| Single rounds, above 0.95: members | **7, 6, 4** | **14, 10, 14** | **4, 7, 6** |
| Other warehouses | 5, 3, 2 | 4, 1, 2 | 6, 8, 4 |
| Mean best AUC: members / others | **0.891 ± 0.009 / 0.834** | **0.953 ± 0.005 / 0.852** | **0.888 ± 0.003 / 0.862** |

With 100 sites, members match more often than other warehouses by 1.9 standard errors under FastICA, and by 2.6 from single rounds. Fewer absences probably
favor the second attack, and were not run with 100 sites. The runs precede the last changes to the combining rules.
On the final rules, seed 1 with 20 sites and 5% absent gave 12 and 13 members, in place of 11 and 14. [Blind separation](blind-separation.md) has the attempts to stop it.

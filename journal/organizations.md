# An organization counts once

## The problem

Three sites of one operator, all with the same episode, met a quorum of 3 alone and published a revision, each with weight 1.000. A roster's `organisation` column was
ignored, and `operator,site` was an error. Every rule that protects the members from each other counted sites, and sites cost an operator nothing.

## Where the weight is divided

| Option | Cost | Outcome |
|---|---|---|
| Cap each organization's total at the close | A capped delta's payload is read again, subtracted and added. With 400 sites in organizations of 4, that is all 400, on the critical path, against at most 7 before. | Rejected by this count; not built |
| Divide by the sites that were accepted | Known only at the close, so the same cost | Rejected |
| Take one delta of each organization | Discards most of its data, and the sum would depend on the arrival order until the close | Rejected |
| **Divide by the organization's sites on the roster, in the verdict** | None at the close. An absent site's part is lost, or filled by the steady shares. | Chosen |

A weight is an integer from 1 to 256, which limits an organization to 256 sites. With the division alone, 256 sites would each keep a weight of 1 whatever the gates decide, and
so together a full weight: more sites would buy immunity from penalties. The clip therefore takes the factor that the weight cannot.

I first meant to pass the organizations to every rule, as the penalties are passed. Repeating a site's `Affiliation` in its verdict was much smaller: the quorum, the cap, the votes, the review and the
timer already read the verdicts, so none of their signatures changed, and versions 1 to 4, whose verdicts have no such field, run the same code.

## Each place that counted sites

| Place | Now | Evidence |
|---|---|---|
| The quorum, its percentage, the deadline's extension, the opening, a site's `min_quorum` | Organizations | Three accepted deltas of one organization are skipped at a quorum of 2, on real processes |
| The weight cap | Over the organizations' totals | Weights 256 × 5 and 40 at a quorum of 3 are not capped. With four of the five in one organization they are. |
| The review's medians | One delta of each organization | Made-up sketches, 14 honest and 42 hostile sites, three attacks: as separate sites none of the 42 is penalized; as one organization all are, and no honest one. |
| The vote on the base | One for each organization | |
| The witnesses' W and R | Organizations | Below |
| Penalties, suspensions, the steady shares' limit of 256 deltas, and the allowance of timeouts | Still sites | One bad camera should not suspend an operator. So k sites have k draws against the audit, each for 1/k of the weight. |

## The witnesses

Take 400 sites in 100 organizations, so the quorum is 50.

| Option | W | R | Why it lost or won |
|---|---|---|---|
| Sites, with the new quorum | 50 sites | 351 sites | No slack for a lying site. One organization of 50 sites can finalize an entry alone, and block every recovery. |
| Sites, with a quorum of sites | 200 | 267 | A round could have its quorum and never become final. |
| One witness for each organization | 50 | 67 | The same, if that site is the one that is offline |
| A majority of each organization's sites | 50 | 67 | The same, for an organization that runs one site of four |
| **Any site to store, all sites to promise** | 50 | 67 | The sites of a published round can always finalize it, and 16 organizations may lie. |

The price is in small pools: with two organizations, a recovery needs every site of both. `tests/protocol/test_organizations.py` checks the intersection for every subset of seven sites.

## What remains weaker

The cap treats an organization's mean as one delta, but the mean of k deltas has 1/k of their noise. At a quorum of 3, if the only masking organization has 4 sites, a lone site's delta has 80% of the
remaining squared weights, and not 50% (calculated, not measured on deltas). A cap on the root of each organization's summed squares would restore that bound. But it lowers the lone sites, and leaves the
large organization √k times their weight, which is control for sites. The pool keeps equal control, and [the manual](../docs/access.md) states the limit.

We later built both alternatives (`experiments/organization_masks.py`, `small`), with a reader and a target of one site each. The improvements are of 6 rounds, as the mean of two seeds.

| Rule | The target's share, beside 4 sites; 16 | The organization's weight | Improvement beside 4 honest sites | If they shuffle 30% of their actions |
|---|---|---|---|---|
| The product | 79%; 96% | 33% | 0.064 | 0.029 |
| A cap on the summed squares | 57%; 62% | 46%; 63% | 0.070 | 0.020 |
| One delta of each organization | 51%; 46% | 33% | 0.038 | 0.027 |

So real deltas confirm the calculation. The cap restores the bound at 4 sites, but gives 16 sites of one operator most of the weight. One delta keeps both the bound and the control, and loses 40% of the improvement.
Rotating that delta would vary the sites' shares, which [shows their floor plans](steady-shares.md); that was not run. Neither was adopted.

A site cannot check that a quorum had enough organizations: any signed count would tell it when a site of a large organization is absent. It checks the number of deltas, and leaves the rest to the auditors.
The administrator says who belongs together, so none of this protects against an administrator.

The rules are 68 lines in `protocol/organizations.py`. Three copies of the quorum's comparison and three of the roster's selection became one each.

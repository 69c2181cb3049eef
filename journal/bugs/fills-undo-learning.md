# Fills undid the learning while sites left and joined

**ID:** known 19 of 0.5.0. **Found by:** a model measuring [turnover](../turnover.md).

**How it showed.** Three of eleven sites left a tiny pool. Its error later rose above that of the genesis.

**Cause.** A departed site's fill repeats one delta for up to 64 rounds. That delta's noise adds up linearly, where fresh deltas' noise averages out, and nothing measured the result.
We had taken it for a fault of young pools. It is worse in older ones.

**Fix, in format version 6.** A site fades over no more rounds than it took part in, and each published round that is significantly worse than the best revision halves the departed sites' shares.

The tests' tiny pool: three sites leave, and three join two rounds later. Cells give the held-out improvement in the last round, divided by that of the same pool without steady shares. The rules were chosen on seed 1.

| Rule, on seed 1 | They leave after round 3 of 20 | After round 24 of 56 | Its lowest improvement after that |
|---|---|---|---|
| Version 5 | 30% | 74% | −0.006 |
| Fade over the site's own number of rounds | 102% | 101% | 0.003 |
| Halve after a significant regression | 102% | 101% | 0.026 |
| Halve after any result that is not the best | 102% | 98% | 0.026 |
| **The first two together** | 102% | 99% | 0.026 |
| No steady shares | 100% | 100% | 0.027 |

We first built only the halving, since it costs no privacy while the model improves. On seeds 2 and 3 it kept 49% and 52% in the young pool: the error rises within two or three rounds, and the halving follows a round later.

| Seeds 2 to 7 | Version 5 | Version 6 |
|---|---|---|
| After round 3 | 58%, 29%, 110%, 47%, −4%, 18% | 97%, 97%, 107%, 103%, 102%, 99% |
| After round 24 | 53%, 22%, 45%, 69%, 76%, 73% | 95%, 86%, 95%, 99%, 99%, 96% |

Seeds 5 to 7 were first run with the final rule.

**Test.** `tests/known_issues/test_learning.py::test_steady_shares_keep_nine_tenths_of_the_improvement_while_sites_leave_and_join`

**Cost.** A departed site's fills add up to 4 to 11 rounds' weight in these runs, against 10 to 20. A faster fade leaves less drift to hide its floor plan, which [a fade already shows](../turnover.md) for 6 sites of 20. That rate was not measured again.

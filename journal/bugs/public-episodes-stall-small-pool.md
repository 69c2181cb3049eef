# Small sites stall a pool whose public scenes are unlike theirs (open)

**Found by:** a model checking [the small sites' objection](small-pool-regression.md#sites-without-held-out-episodes), which causes it.

**How it shows.** On real processes, a pool had public warehouses, and one trial site with six episodes of an inverted and transposed view, without a camera adapter. `--validation-logs` had twelve other episodes of that view, as the manual advises. Each row is one run of 20 rounds.

| Run | 1-step error on the withheld episodes |
|---|---|
| Before the objection | 0.461 |
| With it | 0.766 |
| With it, and one episode in `held_out` | 0.466 |

`pool status` and `pool explain` name the objection, and `held_out` as a remedy. Their first remedy, `--validation-logs`, does not help here. A site with one episode must record another, or set `report_errors = false`.

**Cause.** Learning the sites' scenes raises the error on the public episodes, and so does overfitting. In both cases the sites' training error falls, and so can the error on withheld episodes that resemble them.

| Option | Verdict |
|---|---|
| Abstain if the genesis is far worse on the site's logs than on the public episodes | It does not separate the cases. This site had a ratio of 1.31. Real sites of the public task had 1.32 to 1.68 against a public 1.23 in the first of three splits, where the objection is needed. |
| Abstain once the administrator has replaced the withheld episodes | Reasoned, not run. The objection exists because such episodes can miss a loss, and a site cannot tell whether `pool init` had them. |
| Remove the objection | The pool then gets worse without any notice, which is worse than a stall that names its remedy. |

**Test.** `tests/aggregation/test_site_votes.py::test_small_sites_do_not_object_to_learning_scenes_unlike_the_public_ones` is expected to fail.

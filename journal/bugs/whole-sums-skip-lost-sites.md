# A plan of whole sums took its lost sites on trust

**Found by:** a model reading the [early exchange of sums](../sums-before-the-seal.md), before its release. It was shown in the deterministic simulator, not on real processes.

**How it showed.** In a round without fills, a node that had its partners' sums computed a result for any `lost_sites` in the director's plan. The signed report would list them in `omitted_sites`. The round's update was not affected.

**Cause.** Only the encoding of a stripe asked for proof that a reference delta is lost, and the new path encodes no stripe.

**Fix.** Both paths call `Reducer._verify_lost_sites`. A plan without lost sites costs nothing more.

**Test.** `test_plan_with_an_unproven_lost_site_gets_no_result` in `tests/deterministic/test_sum_prefetch.py` fails without the fix.

**For testers.** With the default gates, a small pool has shares from its second round on, and so exchanges whole sums only in its first. `steady_share_limit = 0` enables the exchange in every round.

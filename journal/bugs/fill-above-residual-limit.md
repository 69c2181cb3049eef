# A delta above the residual limit was combined as a fill

**ID:** replay 3 of 0.5.0. **Found by:** a model testing the revision function and its replay.

**How it showed.** The administrator lowered `gates.residual_limit` below a site's residual. The next round refused the site's delta, and combined its previous one, whose residual was as high, with the full weight.

**Cause.** A fill aligned its reference delta with no gate. The residual also rises by itself as the base moves away: from 0.16 to 0.38 in seven rounds of `small`.

**Fix, in format version 6.** The alignment that a fill computes anyway is compared with the round's limit. A round omits a reference above it, as it omits a lost one, and a replay fails if a round has combined one.

| Option | Verdict |
|---|---|
| Store the residual in the share, and compare it at the opening | It misses the rise against later bases. |
| Bound the rise by the sum of the rounds' `to_base.residual` | Reasoned, not run: the bound grows in every round, so it would end fills that are far below the limit. |
| Put the gates into the shares' `config_hash` | Any change of a limit would discard all shares at once, which shows floor plans. It also misses the rise. |
| **Check at the alignment** | Chosen. It is exact, and needs no new state. |

**Test.** `tests/node/test_fills.py::test_reference_above_a_lowered_residual_limit_is_omitted`

**Cost.** The first attempt to publish such a round fails, and the nodes align the references once more. A bundle lacks the omitted payload, so replay lists the omission as not checked. A pool of version 5 keeps the old rule until `pool upgrade`.

# The quorum counted deltas, not weight

**IDs:** model 9. **Found by:** a model listing what the journal and the manual admit. **Status:** fixed in format version 4, and open in versions 2 and 3.

**How it showed.** At a quorum of 3 and weights of 256, 256 and 1, the second site subtracts its own delta from the update. The first delta is 99.7% of what remains.

**Cause.** The gates weight each delta alone, and the quorum counted a delta of any weight.

**Fix.** After the seal, [the largest weights are capped](../../docs/formats/aggregation.md#version-4) until the others mask them at least 3/4 as well as in a round of equal weights at the quorum. The case
above then leaves 49%, and no weights leave more than 57%. The cap follows from the signed record's quorum, which sites already compare with `min_quorum`. It skips no round, and
one more delta never lowers the largest capped weight, so a site cannot use it to stall or slow a pool that has its quorum without that site.

| Alternative | Why not |
|---|---|
| Skip a round with a low effective count | The rule designed earlier would have skipped 9 of 540 honest rounds on the real logs, and nearly every round of a pool that needs one unusual site. One more delta of high weight can also lower that count. |
| Refuse deltas of low weight | The same skips. Honest weights reach a tenth of the round's largest, so a safe threshold still leaks. |
| Raise low weights at the verdict | It helps a harmful delta also in rounds that do not need it. |

**Tests.** `tests/aggregation/test_version4_rounds.py` has the attack and the two properties, and `tests/administration/test_weight_cap.py` a capped round on three nodes with its replay.
They replace an expected failure that required a skip. `tests/known_issues/test_format3_combining.py` has the attack on version 3.

**Cost.** [The measurements](../version4-combining.md#the-weight-cap) show no skipped honest round. But a harmful delta that a round needs for its quorum counts almost fully: with shuffled actions at
one of three sites, the pool hardly learns. In a capped round, each node reads up to 7 payloads again and allocates one more partial sum; we did not time that on `full`.

**Beyond any weighting.** At a quorum of 3, two sites that collude read the third, and a site that submits a nearly zero delta masks nothing. `site join` warns of that.

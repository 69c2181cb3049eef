# A congested link between regions held the uploads for up to 107 s

**Found by:** a model testing 400 sites on separate machines (`separate-machines 1` of 0.5.0), and the leads of a model testing partial faults.

**How it showed.** With both links of a region at 20 to 40 Mbit/s, or one link at 100, `ack_p99_s` was 46 to 107, and up to 72% of the requests failed. A lost region gave 8 and 3%.
An honest site of a congested region got `audit_timeout`, and a commitment waited for that region's reply to the query for its offset.

**Cause.** No majority suspected either end of the link, so both kept checking. A site that moved resumed from bytes behind the same link. [The design](../congested-links.md) has all causes, the options and the measurements.

**Fix.** A third region measures its own links, and the pool excludes one end. No write, offset query or resumed upload then uses the link. A slow answer is a `round_timeout` meanwhile.

**Test.** `tests/deterministic/test_congested_links.py`, `tests/storage/blobs/test_bypassed_regions.py`, `tests/node/test_round_clock.py::test_slow_answer_is_no_offense_while_a_distant_region_is_excluded`.

**Cost.** Uploads in progress in the excluded region are sent again, and the third region evaluates the round's earlier deltas. A link that stays slow is found again in each round.
While a saturated link has no faster alternative, the third region fills its own idle links for about 4 s in every 14. A forger that sends part of an answer during a region's fault can use its allowance of `round_timeout`.

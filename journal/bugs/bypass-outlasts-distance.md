# A region stayed bypassed after its round trips had fallen

Found by a model testing the [congested links](../congested-links.md), before their release.

**How it showed.** Five nodes in three distant regions bypassed region b because of a cut link. The cut and the links' delays then ended together, as for zones that appear distant only during a fault.
After 30 s, `pool status` still called both nodes of b slow, and they got no work.

**Cause.** A node updated its evidence and expired its decision only while some regions were 20 ms apart. Below that it kept its last reports and votes until its restart.

**Fix.** Without distant regions, a node withdraws its reports, its decision and its votes.

**Test.** `test_bypass_ends_when_the_round_trips_fall_to_those_of_one_data_centre` in `tests/deterministic/test_congested_links.py`.

**Cost.** None.

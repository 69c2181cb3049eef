# A region stayed bypassed after its round trips had fallen

Found by a model testing the [congested links](../congested-links.md), before their release.

**How it showed.** Five nodes in three distant regions bypassed region b because of a cut link. The cut and the links' delays then ended together, as for zones that appear distant only during a fault.
After 127 s, beyond the longest bypass, `pool status` still called region b slow. With the fix it did not after 30 s.
In one run without the fix in which the delays stayed, b was also still slow after 30 s. We did not find out why; that decision may last 120 s.

**Cause.** A node updated its evidence and expired its decision only while some regions were 20 ms apart. Below that it kept its last reports and votes until its restart.

**Fix.** Without distant regions, a node withdraws its reports, its decision and its votes.

**Test.** `test_bypass_ends_when_the_round_trips_fall_to_those_of_one_data_centre` in `tests/deterministic/test_congested_links.py`.

**Cost.** None.

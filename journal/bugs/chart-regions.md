# The chart cannot hold a region whose node indices are not consecutive

**Open.** Found by a model that read the chart (`dependencies 11` of 0.5.0).

**How it shows.** The manual gives region `eu` the nodes 0 and 3. They need a release each, and the anti-affinity and the disruption budget then no longer keep them apart.

**Cause.** A `StatefulSet` has one range of ordinals, and both selectors have the release's name.

**Possible fix.** Select by a label for the pool. A pod that two disruption budgets select cannot be evicted, so only one release could own the budget. That needs a real cluster to test.

**Test.** `tests/deployment/test_helm_chart.py::test_nodes_0_and_3_of_one_region_avoid_each_others_machine`, an expected failure.

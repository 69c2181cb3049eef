# The chart could not hold a region whose node indices are not consecutive

Found by a model that read the chart (`dependencies 11` of 0.5.0).

**How it shows.** The manual gives region `eu` the nodes 0 and 3. They need a release each, and the anti-affinity and the disruption budget then no longer keep them apart.

**Cause.** A `StatefulSet` has one range of ordinals, and both selectors have the release's name.

**Fix.** `nodes.releases` names the releases that belong together. The anti-affinity and the budget select all their pods, and only the first release has the budget, since a pod that two budgets select cannot be evicted.

**Rejected, by reasoning.** A new label for the pool: running pods lack it until they restart, so the upgraded budget would select none of them. All nodes of the namespace: two pools there would share one budget. A `StatefulSet` for each index: it renames the volume claims.

**Test.** `tests/deployment/test_helm_chart.py::test_nodes_0_and_3_of_one_region_avoid_each_others_machine_and_share_one_budget`. It evaluates the rendered selectors; no scheduler has.

**Cost.** One value. The chart cannot notice a second release that the list omits.

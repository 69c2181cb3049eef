# The chart's rolling update restarted a node while another was down

Found by a model that read the chart and the Kubernetes source (`dependencies 12` of 0.5.0).

**How it shows.** With node 0 of three down, `helm upgrade` deletes node 2 at once. The pool has no majority until that returns, and then recovers from its sites.

**Cause.** Under `podManagementPolicy: Parallel`, an update waits only for the pods with higher ordinals, and no disruption budget applies to it.

**Fix.** `updateStrategy: OnDelete`. No controller sees the other regions' nodes, so the operator deletes the pods, with the checks of any rolling restart.

**Test.** `tests/deployment/test_helm_chart.py::test_update_restarts_no_node_while_another_is_down`. It reads the rendered chart; no cluster has run it.

**Cost.** `helm upgrade` alone no longer replaces the nodes.

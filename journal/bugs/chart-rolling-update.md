# The chart's rolling update restarts a node while another is down

**Open.** Found by a model that read the chart and the Kubernetes source (`dependencies 12` of 0.5.0).

**How it shows.** With node 0 of three down, `helm upgrade` deletes node 2 at once. The pool has no majority until that returns, and then recovers from its sites.

**Cause.** Under `podManagementPolicy: Parallel`, an update waits only for the pods with higher ordinals, and no disruption budget applies to it.

**Possible fix.** `updateStrategy: OnDelete`, with evictions. It changes the upgrade procedure, and needs a real cluster to test.

**Test.** `tests/deployment/test_helm_chart.py::test_update_restarts_no_node_while_another_is_down`, an expected failure.

# A lost newest report broke the status and silenced the alerts

**Found by:** a model testing the operator's tools.

**How it showed.** One bit of a single node's newest report was changed, so no round opened. `pool status` failed with `not_found`, and `/metrics` dropped every metric of the pool, so `CoframeRoundOverdue` had no series.

**Cause.** `read_status` required the report, `/metrics` suppressed its error, and no rule noticed absent metrics.

**Fix.** The status does without a lost report, and names its round and the remedy. The new rule `CoframePoolStateUnknown` fires if the nodes are available but give no metrics of the pool, which covers a lost configuration or roster too. `pool members` still fails, because only the report has the suspensions, but names the round and the remedy too.

**Test.** `tests/node/cluster/test_backup.py::test_status_and_metrics_show_a_pool_that_has_lost_its_newest_report`. `tests/administration/test_lost_records.py` evaluates the rule's expression on what `/metrics` serves, without Prometheus. Its `test_refused_list_of_members_names_the_lost_report_and_the_remedy` covers `pool members`.

**Cost.** None.

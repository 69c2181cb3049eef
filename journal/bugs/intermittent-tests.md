# Tests that failed under load

Found by a model that ran the suite on 8 oversubscribed cores, at a machine load of about 100. It found four wrong tests, and no bug in the product.
No limit, workload or seed was changed.

| Tests | Faults | Runs | Failures |
|---|---|---|---|
| Storage, node, concurrency, site, administration, deployment, testbed, release, system, known issues | Each pytest worker pauses for 0.2 to 1.5 s, about every 5 s. 2% of the fsyncs take 0.1 to 0.7 s longer. | 2,513 | 1 |
| Tests in one process that have short timeouts, three times | Such a pause about every 0.3 s, and 5% slow fsyncs | 1,317 | 1 |
| Storage without `test_slow_nodes.py`, and site | Pauses about every 3 s, 6% slow fsyncs, and up to 256 ms in 4% of the directory operations | 738 | 0 |
| Cluster, administration, system, upgrades, and the node's tests with real processes | Each etcd pauses for 0.1 to 0.6 s, about every 5 s. 6% slow fsyncs, 1% slow directory operations. | 1,121 | 2 |

The tests of aggregation, alignment, the audit, the model and the protocol, the simulator's tests and most tests of the logs were not run in this way.

## The tests

| Test | Cause | Fix | Evidence |
|---|---|---|---|
| `test_a_site_learns_of_a_growth_between_two_rounds_and_survives_the_loss_of_node_0` | It waited for the addresses in memory, and then asserted them in the file. A thread writes that file afterwards, so one slow fsync was enough. | It waits for the file, and then asserts the addresses in memory. | One failure before. Three passes with 15% slow fsyncs. |
| `test_the_override_publishes_nothing_before_the_reconciliation[True]` | It ran `pool reconcile` right after starting the nodes. A command retries for 15 s, and the recovery can take longer. | It waits until both nodes are ready. The assertions are the same. | Two copies on one loaded core: both failed before, and both pass. |
| `test_long_poll_moves_to_another_node[kill]` | It took a sleep of 0.1 s as proof that the poll had arrived. The mock's kill closes only connections that its server has registered, so node 0 still answered. | It waits until node 0 has the request. | With seeded stalls of the event loop, one of three runs failed before, and none fails. |
| `test_slow_probe_is_no_failure_while_the_node_accepts_other_uploads` | It reports progress every 10 ms, and a pause above `GRACE_PERIOD_S` breaks that premise. | `tests/site/test_transport.py` uses the fixture `stall_free_clock`, which counts at most 50 ms of a stall of the event loop. | One failure before. The file passes three times with seeded stalls, which did not reproduce this failure either. |

The fixture's cost: those tests' timeouts no longer count time in which the client itself blocks the event loop.

## Not changed

- `test_leader_that_hears_from_no_majority_of_the_supervisors_loses_its_leadership` timed out once. The fault injector did not resume an etcd whose supervisor the test had
  stopped. In eight repetitions it did that to five pools, and five runs failed in the same way. Without pauses of etcd, eight runs of eight passed.
- `tests/release/test_rolling_upgrade.py` had failed at a load of 200, by its timeout of 900 s and by a node that `pool status` showed as unreachable, for which a node must miss a
  timeout of 4 s. It passed four runs of four here, in 423 to 597 s. A normal full run needs 195 and 277 s.
- `test_growth_from_three_to_five_nodes_shows_no_error` had failed at that load with "maintenance has not reported for 15 s". It passed three runs of three. In one, the restart of the
  workers left gaps of 11 to 13 s between two reports, which the dashboard hides during a change. All other gaps were at most 3.3 s, against a limit of 10 s. The failure was not reproduced.

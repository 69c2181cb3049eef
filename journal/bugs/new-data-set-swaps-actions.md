# A new data set swapped a site's action columns

**IDs:** connectors-d 7. **Found by:** a model testing the connectors.

**How it showed.** The report's script is lost, and two cases fit its summary. In both, logs with the order (x, y, turn) gained data sets with (y, x, turn), and no error appeared.

- Before the daemon's first run, a second `model export` took the new order.
- In a pool that publishes no action names, the site's x became the pool's second column instead of its first, in training, in `evaluate` and in the exports.

**Cause.** The index takes the order of the first recording with the most common columns. Only the daemon stored an order, and that applied only to the export's inputs. A pool without names reads the index's order by position.

**Fix.** A command that exports from the site's configured logs stores the order, if none is stored. It stores nothing else, so the next export reads the logs again. For a pool without names, the stored positions apply before the logs are matched.

**Test.** `tests/site/test_exports.py::test_command_keeps_the_columns_of_a_site_that_has_never_run` and `tests/site/test_exports.py::test_pool_without_action_names_keeps_the_positions_after_new_recordings`. With real pools of both kinds, an export had equal tensors before the new data sets, after them, and after a round.

**Cost.** None. While `.coframe-inputs.json` is damaged, a site in a pool without names trains with the logs' present order; its exports stop, and name the file.

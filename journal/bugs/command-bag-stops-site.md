# One bag with a command stopped a site whose action is a joint state

**IDs:** clients-f 5. **Found by:** a model testing the clients and connectors.

**How it showed.** 12 bags matched the pool by `/joint_states`. A 13th also had one `/cmd_vel` message, and every round then failed.

**Cause.** The index prefers any recording with a command, before the pool's columns are known.

**Fix.** If those commands lack the pool's columns and the joint states of most recordings have them, the site reads the joint states. The bags with commands are left out and named.

**Test.** `tests/logs/test_rescanned_logs.py::test_bag_with_a_command_that_the_pool_lacks_does_not_cost_the_others`

**Cost.** Such logs are indexed twice, through the cache. A pool that publishes no action names cannot settle the choice, so its site is still told to set `action`.

# The test of a flapping node depended on the machine's load

- **Found by** a run of the suite beside several campaigns, at a load average of 120 on 32 virtual CPUs.
- **How it showed:** in `test_slow_and_silent_sites_and_a_flapping_node_delay_no_opening`, the silent site got `round_timeout` in round 1, where the test required `audit_timeout`. Both rounds were on time.
- **Cause:** no challenge timer runs until 5 s after any node misses a heartbeat. The flapping leaves about 15 s for a timeout of 9 s, and each late heartbeat takes from that.
  In four runs at a load of 80, the nodes counted 10.4 to 15.1 s against the site in round 1, and over 31 s in round 2. The verdict follows [the manual](../../docs/timing.md#what-a-site-gets-back), so the test was wrong.
- **Fix:** `tests/deterministic/test_flapping_node.py` requires `audit_timeout` in round 1 with the same policy and pauses, in virtual time, for each of the three nodes. `tests/system/test_schedule.py` keeps its workload and every other assertion.
- **Not chosen:** giving no time back for a node that has flapped before. A site that can reach only that node would get an offense.
- **Cost:** real processes may give either verdict in round 1.
- **Second reading:** a model that did not write it accepted it. The replacement catches 6 of its 9 mutations; the old test also missed two of the others, and was not run on the third. The failed run's logs have no heartbeats, so its cause is inferred.

# A log that was unreadable once counted as lost until a restart

**IDs:** one of core-c 3 to 6. **Found by:** a model testing the core. Its report is lost, so the symptom is that of the test without the fix.

**How it showed.** Three real nodes started while their `epoch.json`, or their etcd database, failed with `EIO`. After the files were readable again, the nodes kept logging that too few of them have a log.

**Cause.** A read error counts as damage. A waiting node announced that it has no log, and did not read the log again while it waited.

**Fix.** Such a node reads its logs again after 1 s, and then at doubling intervals of at most 15 s. If one passes its checks, the wait starts again under a new run ID, as after a restart of the node.
A log that was set aside because it differs from the other nodes' logs stays set aside.

**Test.** `tests/node/cluster/test_transient_read_errors.py`.

**Cost.** While a node waits with a damaged log, each attempt reads the log, may start etcd on a copy, and logs the damage.

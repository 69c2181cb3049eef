# A node that still ran 0.5.0 stopped an upgrade without a message

`third operator 2`. **Found by:** a model testing the operator's tools.

**How it showed.** After all nodes had stopped, one started with 0.5.0 again. The others waited silently after `etcd_starting`. In a rolling upgrade, which the manual does not allow for this release, the first new node joined, and its records crashed the old workers.

**Cause.** A supervisor of 0.6.0 reads the status of one of 0.5.0, but not the reverse. So the new nodes took the old one as a founder, or joined its cluster.

**Fix.** A node whose reply names a release before 0.6.0 counts as absent, and `etcd_guard` names it. A new node therefore joins no old cluster, which continues without it.

A first fix took a missing header for an earlier release. Its test passed, but the case did not: 0.5.0 sends that header too.

**Test.** `tests/node/cluster/test_outdated_node_set.py::test_node_of_0_5_0_is_named_and_counts_as_absent`

**Cost.** The upgraded nodes still wait for the old one, as for any node that may have the only current log. So the case script, which does not read the logs, still exits 1. A rolling upgrade then kept the old majority serving, and ended with a matching replay.

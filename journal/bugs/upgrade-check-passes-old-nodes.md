# `pool upgrade --dry-run` passed while the nodes ran 0.5.0

**Found by:** a model testing the upgrade to format version 6, before its release.

**How it showed.** The administrator and the sites had installed 0.6.0, and the nodes had not. The dry run said that the pool could go to version 6. The upgrade then failed with `malformed_request`, and advised upgrading both this machine and the nodes. Nothing was changed.

**Cause.** The check took every node that answers for a current one. That held while a command refused the nodes of each earlier release.

**Fix.** The check compares each node's release with the first that has the format, and says what to do. `--force` does not skip it.

**Test.** `tests/release/test_version_5_pool.py::test_upgrade_is_refused_while_a_node_runs_0_5_0`

**Cost.** None.

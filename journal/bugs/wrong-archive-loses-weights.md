# A recovery with a wrong archive gave up weights that the pool's archive had

**Found by:** a model that read the fix for the archive's markers.

**How it showed.** After a restore with another `archive_url`, and with no site that had the newest weights, the next round reverted to an ancestor. With several regions, a node likewise accepted an unsigned revert.

**Cause.** Both took the archive's "not found" for a proof, without comparing its marker with the pool's.

**Fix.** Before either gives weights up, `require_pool_archive` compares the marker in the adopted log. A mismatch is `log_step_failed` in the nodes' logs, with the remedy. A recovery that loses no weights does not wait.

**Tests.** `tests/node/cluster/test_mixed_archives.py::test_recovery_gives_up_no_weights_while_it_has_a_wrong_archive` and `tests/node/test_unsigned_revert.py`

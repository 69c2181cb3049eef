# Four ways in which a recovery took the wrong key set

**Found by:** models that read the fixes of [forked key sets](../forked-key-sets.md), as leads. Each test below fails without its fix.

| How it showed | Cause | Fix |
|---|---|---|
| After a restore, the nodes roll back and adopt their own later log. A member then sends a key set that the restore had lacked, and the log can no longer be decrypted. | [The refusal](late-key-set-replaces-data-key.md) applied only to a log that the nodes had written and the sites had confirmed. | A competing chain of the same root is always refused and stored, and the root key merges it. A root key file that holds such a chain is merged too, and not sent. |
| A merge let one region sign alone, without `--allow-one-region`. | It took the node count of the restored copy. | If that would lower the threshold, the merge keeps the other chain's nodes. `reconcile` then asks for the option. |
| A restore admitted the logs of a stolen key that a rotation had revoked. | The log of an outdated `admin/` lacked that rotation, which so looked interrupted. | Only [the original directory](enrollment-missing-from-log.md) can say that. |
| `reconcile` after a restart gave production a trial restore's key set from a shared root key file. | Any later chain could have been one that old disks lack. | The file's chain is ignored if it certifies keys that no node has, while all nodes have theirs. The members send a chain that old disks lack. |

[Four further cases](later-root-and-trial-key-set.md) were fixed afterward.

**Cost.** None measured. Adopting a competing chain had left the nodes without certificates, so it needed the root key too.

**Test.** In `tests/administration/test_outdated_root_key.py`: `test_key_set_that_a_member_sends_during_a_rollback_replaces_no_data_key`, `test_merge_keeps_the_threshold_of_the_chain_with_more_regions`,
`test_restore_accepts_no_log_of_a_key_whose_revocation_only_a_copy_lacks` and `test_restarted_pool_ignores_the_key_set_of_a_trial_restore`.

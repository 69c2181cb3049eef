# A recovery still took a later root, or a trial restore's key set

**ID:** new; the rest of [four earlier cases](key-sets-in-a-recovery.md).

**Found by:** a model that read those fixes, as two leads. Each row was reproduced on real nodes. The fourth showed while the third was traced.

| How it showed | Cause | Fix |
|---|---|---|
| A pool is restored with an outdated root, rolls back, and adopts its own later log. A member sends the lost root, and the nodes take a chain that cannot decrypt that log. | A first recovery must take such a chain, so it was refused only beside a log that the nodes had written. | The log's tail records the keys that signed an adopted head. A competing chain that does not know them is refused. |
| A restored pool without witnesses takes that root while it serves. Its next restart never ended. | The chain lacks the data key of the entries since the restore. | The nodes begin a recovery, which treats their own unreadable entries as damaged, and writes a snapshot. They also forget data keys with higher versions than the chain's. |
| `reconcile` gave a restarted production pool the key set of a trial from a shared root key file, which revokes production's keys. | With one uncertified node, the file's chain was taken for one that old disks lack. | It is ignored while a majority of the nodes is certified. The others are certified only after the recovery, by when the members have sent a genuine chain. |
| The same with all nodes certified, if the trial had rotated the root. | A later root was always taken. | The same. |

Refusing the later root in the second case was the first idea. But its sender may be a site with final revisions, which only that chain can verify, and the pool's own log has no final entry to lose.

**Cost.** Beside a later key set in the file, a node's certificate waits for the end of the recovery. If that key set has a later root, `reconcile` needs the earlier root's file until a member has sent the chain.

**Limit.** Half of the nodes or more without a certificate is how a restore starts, so such a pool continues the file's chain, a trial's included. It keeps all of its data keys.

**Test.** In `tests/administration/test_outdated_root_key.py`, in the table's order: `test_key_set_that_a_member_sends_during_a_rollback_replaces_no_data_key[root]`, `test_pool_without_witnesses_reads_its_log_after_it_has_adopted_a_later_root`,
`test_recovering_pool_with_an_uncertified_node_ignores_the_key_set_of_a_trial_restore` and `test_restarted_pool_ignores_the_root_of_a_trial_restore`.

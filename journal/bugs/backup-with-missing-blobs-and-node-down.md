# While a node was down, `pool backup` still failed for a deleted blob

**Found by:** a model testing [the fix for expired rounds](backup-with-expired-rounds-and-node-down.md).

**How it showed.** With one of three real nodes stopped, `pool backup` exited 1 with `2 of 3 nodes answered, with 0 pieces`, both for an earlier backup and for a new directory, in three cases:

- A round expired during the run, with rounds of 12 s.
- The pool had been restored from a backup with `--no-submissions`, and had no retention.
- The nodes had release 0.3.0 and a retention window.

**Cause.** That fix tolerated only the submissions up to the `expired_round` that the run had read at its start.

**Fix.** After a download times out, the command requests the blob's last byte. The blob counts as missing once most nodes have each replied that a majority has no piece of it.
A write reaches a majority, so such a blob was deleted or lost. One node's reply does not suffice, because its archive may be wrong. For the rest of the run, that request precedes each download.
The command recognizes the reply by its text, since the released nodes give it no reason code of its own. A missing blob that a restore needs still fails the backup.

All three cases then exited 0, and their backups restored. A backup of mixed releases exited 0 too.
With a node down, an unmounted archive still failed the backup, and a wrong archive on one node cost it no blob.

**A regression.** A model testing that fix gave both running nodes a wrong archive, and the backup omitted 12 evicted blobs with a warning. Such a node now adds the conflict to that reply,
as it does to `not_found`, so the backup fails. `tests/node/cluster/test_mixed_archives.py` checks the reply.

**Test.** `tests/administration/test_backup_with_node_down.py`. `tests/node/cluster/test_backup.py::test_backup_with_expired_rounds_succeeds_while_one_node_is_down[False]` checks the text against real nodes.

**Cost.** After such a timeout, the nodes may read each remaining blob twice. A backup that fails during a download takes two retry timeouts.
If only the absent node has a blob, as after a second node's disk failure, or if most nodes have a wrong archive and an earlier release, the run reports it as missing or lost. The next run requests it again.
A later review asked whether this takes unknown for absent. It does, but the run deletes nothing, fails if a restore needs the blob, and counts it otherwise. Its message claimed that the pool "no longer has" the blob; it now speaks of the running nodes.

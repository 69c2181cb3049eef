# A site that returned after a restore made the pool's log unreadable

**Found by:** a model testing the fix of [forked key sets](../forked-key-sets.md).

**How it showed.** Two key changes had reached only one site. A restore with an older `root-key.json` resumed with the other sites, and published. When that site returned, every node lost its certificate. `pool reconcile` exited 0 and rounds continued,
but after the next restart the pool never resumed: "the ciphertext is damaged, or not of data key 2". After only one such change, the site exited with "not signed by the pool", and nothing told the administrator.

**Cause.** A node adopted every chain with a higher number. The site's was no descendant of the restored pool's, so it lacked the data key of all entries since the restore. The merge covered only chains that arrive before the sites confirm the pool.

**Fix.** A descendant certifies or revokes each key of its ancestor, and a restore replaces all node keys, so a node can recognize such a chain without the root key. Once its own log is confirmed, it refuses the chain and stores it, and the status says so.
The next command with the root key signs a higher number, or merges the chain during a recovery. A client also sends its chain if an unknown key signs with its own version. A merge now keeps the anchors of both key sets, which replay needs.

Recording the replaced chain and merging it later was the first idea. That still stops the pool until someone fetches the root key, and the merge would take the outdated chain's checkpoint.

**Test.** `tests/administration/test_outdated_root_key.py`: the two tests `..._that_a_member_sends_after_the_restore_replaces_no_data_key`, and `test_merge_keeps_the_anchors_of_an_earlier_merge`

**Cost.** The optional field `KeyStatus.late_chains`, and one read for each status of a pool that has revoked a key. A member that holds a later *root* than the restored pool is refused for good, and must join again.
A site of 0.5.0 with an equal number sends nothing; any key rotation admits it.

# A restarted node ran under its removed member ID

**IDs:** rounds 6, dependencies 7. **Found by:** a model testing the rounds under faults, and one reading the dependencies.

**How it showed.** While node 0 was cut off from etcd's leader, a restarted node never rejoined. A peer whose name did not resolve delayed each rejoin by 30 s, or made etcd panic.

**Cause.** etcd without a log asks the first peer that answers for the members, resolves all their names, and takes its own ID from that list. A stale peer named the removed voter.

By reasoning, this was also unsafe. The process voted with an empty log under an old ID. Two such processes and the stale node are three of the old five voters, while the other two are a majority of the remaining three. It needs a partition that separates them within a minute, and was not reproduced.

**Fix.** The supervisor writes an empty log with the learner's ID and the cluster's, as etcd itself does after that query. etcd then asks no peer, and learns the members from the leader. A panic is now reported by its first line.

**Test.** `tests/node/cluster/test_damaged_metadata.py::test_a_stale_member_cannot_give_a_new_one_a_removed_id`

**Cost.** etcd's own version check before a join is skipped; [ours](etcd-versions.md) replaces it. Run on etcd 3.4.16 and 3.4.23, not on 3.5.

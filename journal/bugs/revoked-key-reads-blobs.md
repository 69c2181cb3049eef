# A revoked key read restricted blobs through a node with stalled metadata

**ID:** X4, and part of cluster 23. **Found by:** a model that reviewed the reasons for calling these no bugs.

**How it showed.** We suspended one follower's etcd process and revoked an auditor. After the confirmation, that node still sent the auditor a roster. Deltas and reports took the same path.

**Cause.** A node authenticates against its own copy of the members, for up to 30 s without a quorum. Reading a blob of an ended round needed no metadata, and the node still reached the other nodes' pieces.

**Fix.** Before it sends a restricted blob, a node reads the caller's member record linearizably. That covers a site's own submissions and open deltas too. A site's downloads of weights, updates and configurations need no such read.

**Test.** `tests/node/test_revoked_reader.py`.

**Cost.** One metadata read for each such download, and for an auditor's or administrator's download of an older revision. They wait during an election.
The node's metrics, the public blobs and cached replies, such as a site's own verdicts, keep the window of 30 s.

# Archived pieces that one node had evicted early counted as missing

**Found by:** a model testing the fixes to the blob store. Release 0.3.0 has it too.

**How it showed.** A paused pool with an archive and `local_round_count = 3` did not complete its growth from 3 to 5 nodes in 90 s.
On 3 real nodes of which one had evicted two rounds, a restart of another left the status at "survives no further node failure", although the archive had every blob. Both last until the rounds leave the nodes.

**Cause.** After a start, a node restores its pieces of the archived rounds that stay on the nodes, and counted each such blob that lacked redundancy as missing. But only a node that has just started restores them, so a piece that another node had evicted never returned.
A node evicts early after a request for space, or with a smaller `local_round_count`.

**Fix.** Such a blob counts only while this node can add a piece of it. Unarchived blobs, blobs in use and the newest reports count as before.

**Test.** `tests/storage/blobs/test_early_eviction.py`. With the fix, the real growth completed in 4 of 4 runs.

**Cost.** None.

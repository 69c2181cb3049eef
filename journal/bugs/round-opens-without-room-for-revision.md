# A round opened although its revision, or one upload, did not fit

**Found by:** a model testing the core, by reading. A model testing the fixes reproduced it.

**How it showed.** 3 real nodes ran a `full` pool with one site and a small `capacity_bytes`. With 50 MB outside each reserve, the delta was accepted, but the round had not ended 150 s after its opening.
With 90 MB and exact deltas, the upload had not finished by then. In both cases `pool status` said "no local problem", and allowed one more node failure.

**Cause.** The check before an opening counted only a node's share of the submissions. The revision could use the reserve, but that is at most a tenth of `capacity_bytes`, and so can be smaller than the weights.
The node that receives an upload also keeps a working copy of the whole payload beside its shard.

**Fix.** Each node also needs room for two revisions, less the quarter of the reserve that no site can take, or for one payload, whichever is larger. It deletes complete working copies when it needs their space, so the sum is not needed.
The failure margin and `coframe_node_has_capacity` count the same bytes. In both cases no round opens now, and the status names the cause.

**Failed fix.** Room for one revision. With 6 sites and 3 MB more than that, the round halved its update, and the second revision did not fit beside the first, which stays until the round has ended. With two revisions wholly outside the reserve, `tests/system/test_archive.py` did not finish.

**Test.** `tests/storage/blobs/test_round_capacity.py`.

**Cost.** A filling pool stops, or evicts, up to two revisions' size earlier, 186 MB for `full`; with the default reserve, one payload's size. Only one working copy is counted, so on nearly full disks [concurrent slow uploads](concurrent-working-copies.md) can still get `storage_full`. Nor does the check count the degraded writes of a node that fails after the opening.

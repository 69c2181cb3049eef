# An earlier listing of the markers undid a verdict on a slow node

- **Found by** CI: `test_needed_node_is_replaced_only_by_a_faster_suspected_node[2]` failed once.
- **How it showed:** a node that had just found a peer slow forgot that until its next listing, at least 0.25 s later, and its heartbeat lacked the vote. A recovered peer could likewise be suspected again.
- **Cause:** the marker files are listed, written and removed in threads. A listing that began before a change and ended after it replaced the newer state. A removal could also overtake the write of its marker.
- **Fix:** a listing that overlaps a change by the same process is discarded, and a removal waits for the write. The test is unchanged. With listings delayed by 10 ms and removals by 50 ms, it fails without the fix and passes with it.
- **Not chosen:** one lock for all three operations, because a write to a frozen file system would then block the listings too.
- **Test:** `tests/storage/blobs/test_peer_health.py`.
- **Cost:** another process's verdict can be seen one listing later.
- **A regression of that fix,** found by a model reading it and shown only in that test file: an election took the existing markers from a listing that could now be discarded.
  The marker of an earlier core worker then kept a healthy node out of the writes until the next election. An election now lists its markers itself.

# Limits of repair and of the archive that are no bugs

**IDs:** cluster 19 and 31. **Found by:** a model reading the manual and the journal.

**Repair does not complete while a node is unreachable.** With `n - 1` nodes, a shard of the at-rest code on each cannot survive `f` more losses, and no repair is promised to. The status says so,
and a wiped node still rebuilds its pieces meanwhile (`test_degraded_write_is_repaired_while_a_node_is_still_down`). The campaign in `tests/storage/blobs/test_margin.py` stops nodes and loses nothing within the margin.

**A corrupt piece stays until something reads it.** No design knows of damage without a read. It counts as one failed node for that blob, and docs/storage.md states the bound.

**A silent draining node counts as lost after 10 minutes.** A blob is lost then only if the serving nodes and the other draining nodes cannot rebuild it, which takes more faults than the smaller size tolerates.
`test_a_blob_is_not_lost_while_a_draining_node_is_briefly_silent` needs a second fault to reach it. Two short silences used to count as one long one; [that is fixed](move-abandons-needed-disk.md).

**After eviction the archive has the only copy.** That is its purpose. [Its losses are now reported](lost-archive-object.md).

**Incomplete multipart uploads** are invisible to listings and reads, so they cost storage but change no answer. obstore cannot list them; docs/storage.md gives the lifecycle rule. By reading only.

**A link below 1.4 Mbit/s** is under the stated requirement. It moves at most 160 MB in a round of 15 minutes, so it could not keep up with 25 `full` sites anyway. Requests fail with `unavailable`, the status names the error,
and nothing is evicted (`test_unreachable_archive_delays_eviction_but_not_repair` shows that for failing requests). No run used such a link.

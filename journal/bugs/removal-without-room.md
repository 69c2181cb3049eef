# A removal of nodes without room stopped the rounds

**Found by:** a model testing the operator's tools.

**How it showed.** Node 0 of three had room for 1.5 times its pieces. `remove-node` was accepted, the recoding filled the disk, and no round opened. The removal could not be cancelled, and its pending step named no disk.

**Cause.** Nothing compared the larger pieces with the free space, and the leaving nodes give up their votes before the recoding starts.

**Fix.** Maintenance reports the size of the coded blobs and of its pieces of them. The request is refused if a remaining node lacks the difference outside its reserve, and the refusal gives both numbers.
The estimate is a lower bound, so it needs no override. If a disk fills anyway, the pending step names it.

**Not built.** A cancellation while the nodes drain: the guard relies on those nodes having no vote from that generation on. Refusing by `stored_bytes` alone would count full copies, which do not grow, and so block removals that fit.

**Test.** `tests/storage/blobs/test_resizing.py::test_removal_needs_room_for_the_larger_pieces`

**Cost.** One status request to each node for a removal, and for each status while the nodes drain. Each waits at most 2 s.

# A reference delta whose pieces decode to another hash blocked its round

**Found by:** a model that read the fix for unreadable reference deltas. No release had it.

**How it showed.** The round waited for that absent site's earlier delta until an administrator revoked the site and aborted the round, while the status counted the blob as lost.

**Cause.** Only "no piece" and "too few pieces" proved a loss.

**Fix.** The fills take `CorruptBlobError` as a loss, as maintenance does. It needs the answer of every node and the archive, and a mismatch with each shard left out in turn, so one node's wrong bytes do not cause it while a spare shard exists.

**Test.** `tests/node/test_fills.py::test_reference_whose_pieces_give_another_hash_is_omitted`

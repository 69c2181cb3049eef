# A piece that failed with `EIO` was never repaired

**IDs:** storage 3, core 6, dependencies 1. **Found by:** a model testing the stored data, a model reviewing the design, and a model testing the dependencies.

**How it showed.** Every scrub pass ended at the piece, the status allowed one more failure, and that failure lost the blob. A node with an unreadable configuration never prepared a round.

**Cause.** Only wrong, short and missing bytes counted as damage, and any other error left the scrubber's loop.

**Fix.** `EIO`, `EBADMSG` and `EUCLEAN` become `IntegrityError` in every read of a piece, a working copy and an archive object. After any other error the scrubber continues, and the node counts as unchecked until that piece can be read. Reads fall back to the peers after every local error. Quarantined files are checked again after each scrub pass, since a read error can be temporary.

**Test.** `tests/storage/blobs/test_damage.py::test_scrubber_replaces_every_unreadable_piece` and `::test_read_uses_the_peers_if_the_local_copy_is_unreadable`, `test_margin.py::test_scrubber_continues_after_a_piece_that_it_cannot_check`.

**Cost.** On a single node, a temporary `EIO` makes a blob unreadable until the second check.

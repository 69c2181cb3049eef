# A round that expired during its check counted as lost

**Found by:** a model testing the fixes to the blob store, by reading. A test of the blob stores reproduced it; 50 rounds on real nodes did not.

**How it showed.** With `retention_round_count`, a node's status counted lost blobs until its next check of that round.

**Cause.** The node read the pool's progress before the listings. In between, a round ended, and the other nodes deleted their pieces of the round that expired.

**Fix.** If submissions lack pieces and a retention is set, the check reads the progress again after the listings.

**Test.** `tests/storage/blobs/test_archive_faults.py::test_round_that_expires_during_its_check_is_not_lost`.

**Cost.** Some reads of the metadata for each round that lacks pieces.

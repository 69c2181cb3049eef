# After an archive's loss, the status counted few of the lost blobs

**Found by:** a model testing the operator's tools, twice.

**How it showed.** The status said that 13 blobs were lost, while a backup lacked 97.

**Cause.** The count is the sum over the checked rounds. A round that is only in the archive is checked again by the scrubber, at most 16 of them in a scrub, and one loss led to no other check.

**Fix.** With an archive, a round that lacks more blobs than before, or whose absent blobs first count as lost, has all ended rounds checked again. What those checks find starts no further pass.
Until they have ended, or while one has an error, the status says "At least".

**Tests.** `tests/storage/blobs/test_archive_markers.py`: `test_one_blob_that_the_archive_lacks_has_every_evicted_round_counted` counted 1 of 5 without the fix.
In one rerun of the tester's case the status counted 78, and a new backup lacked 83. A later run had 91 and 97.
The difference is no uncounted loss. With one real node, ten rounds and an emptied archive, the status counted 72 and a backup 80: both had the 64 submitted blobs and the 8 updates.
The backup also counted the weights of those 8 revisions, which it requests once their updates are missing. The nodes store no such weights, and count only the updates.

**Cost.** After a new loss, one check of each round, as after a node's start. The status allows no failure meanwhile.

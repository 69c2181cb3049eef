# A node with a wrong archive answered `not_found` for evicted blobs

**Found by:** the model that fixed [the case without an archive](bug-replacement-without-archive.md), from reading. A reviewing model reproduced it.

**How it showed.** One of three nodes had another S3 location than the others' archive. It answered `not_found` for a blob that they could serve, and a client does not ask a second node after that.

**Cause.** Only a node without any archive compared the nodes' archive records.

**Fix.** A node answers `unavailable` while another node has a different archive, unless a majority has its own. If every node of a conflict did so, a blob that retention or a restore has removed would stay `unavailable` on all of them.

**Still open.** The records hold no directory's path, since each node may mount the file system elsewhere. So a node with another directory that contains `v1/` still answers `not_found`, and so do the nodes of a majority with the same wrong URL. Comparing the paths would stop the eviction in valid pools. A fix needs an identifier in the archive, and a record of the archive to which blobs were evicted; that was not tried. No blob is deleted, and the right `archive_url` ends it.

**Test.** In `tests/node/cluster/test_mixed_archives.py`: `test_node_with_a_wrong_bucket_leaves_an_absent_blob_to_the_others` and `test_only_an_archive_without_a_majority_defers_to_another`. `test_node_with_a_wrong_archive_directory_does_not_answer_not_found` is expected to fail.

**Cost.** One metadata read for each `not_found` of a round's blob.

# A backup exited 0 and did not restore, or lacked blobs

**IDs:** operations 11, node-changes 4 and 8, and the leads on the order of reads and on the manifest size. **Found by:** a model testing the operator's tools, a model testing node changes, and a model testing old pools.

**How it showed.** A damaged file failed the restore. Blobs that were `not_found` once were never copied. A stalled run replaced a newer manifest.

**Cause.** A run trusted every existing file, skipped the rounds of earlier runs, and wrote the manifest unconditionally. It read `opened_round` only after the members. Only the reader limited the size of the manifest.

**Fix.** Each run visits every round, hashes all records and required blobs and 1 GiB of the rest, and downloads what is missing or damaged. A restore leaves out a damaged file that it does not need. The manifest is replaced by compare-and-swap; a lock for the whole run was rejected, because one stalled run would stop all later backups. The round is read before and after the members. A backup has no limit on its manifest, and an export refuses one that no reader accepts.

**Test.** `tests/node/cluster/test_backup.py::test_next_backup_repairs_damaged_and_missing_files`, `tests/node/cluster/test_backup.py::test_backup_restores_despite_a_damaged_delta_or_a_large_manifest`, `tests/node/cluster/test_backup.py::test_stalled_backup_does_not_replace_a_newer_one`, `tests/node/cluster/test_backup.py::test_members_are_not_older_than_the_opened_round`.

**Cost.** A run reads all reports, and sends up to 8 requests for each round whose deltas are gone. If most deltas of a round are lost for good, that sample may take several runs to find the others. Not measured on an old pool.

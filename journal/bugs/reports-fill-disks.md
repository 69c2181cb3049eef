# With an archive, reports filled the disks

**IDs:** scale 3. **Found by:** a model testing old and large pools.

**How it showed.** A disk with room for 5 rounds opened none after round 45.

**Cause.** Reports were archived, but never evicted.

**Fix.** Reports beyond 5% of the capacity are evicted, oldest first, and all but the newest two when a round does not fit and [nothing else is left to evict](evicted-reports-need-the-archive.md). A report goes only after the rest of its round. Earlier releases would count an evicted report as missing, so eviction starts once [the upgrade is complete](reports-evicted-during-upgrade.md). `pool init` and docs/sizing.md count the reports, and say what a retention window keeps.

**Test.** `tests/storage/blobs/test_archive_faults.py::test_reports_take_a_bounded_share_of_the_disk`.

**Cost.** Old reports, and so old proofs, need the archive. A node reads them from it in its check after a start.

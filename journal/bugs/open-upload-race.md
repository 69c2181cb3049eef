# A site could stop the round's time by racing its own uploads

**IDs:** guards 6, node-changes 10. **Found by:** a model testing the guards, and a model testing node changes.

**How it showed.** Requests got `unavailable` from healthy disks, and each stopped the round's clock for 8 s.

**Cause.** `open_upload` let the error escape when another stream's `discard` renamed the directory.

**Fix.** It answers `offset_mismatch`.

**Test.** `tests/storage/blobs/test_damage.py::test_upload_that_is_discarded_while_it_opens_is_no_failure_of_the_node`.

**Cost.** None.

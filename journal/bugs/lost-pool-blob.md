# A lost roster, configuration or genesis was not reported

**IDs:** storage 13. **Found by:** a model testing the stored data.

**How it showed.** The only copy of a roster was quarantined and then deleted, and the status said "Nothing is lost".

**Cause.** Every unreadable blob of round 0 counted as an unacknowledged write.

**Fix.** The check of round 0 covers the blobs that the reports, their configurations and the settings name. A quarantined file of round 0 or of the open round is deleted only once its blob is readable.

**Test.** `tests/storage/blobs/test_margin.py::test_lost_blob_of_round_0_is_reported_and_its_file_is_kept`.

**Cost.** Maintenance reads the settings in each pass.

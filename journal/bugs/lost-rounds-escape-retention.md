# Retention never deleted the archived submissions of lost rounds

**Found by:** a model testing the operator's tools.

**How it showed.** After a restore that lost two rounds, their payloads and answers stayed in the archive beyond `retention_round_count`.

**Cause.** Retention deletes what a round's report names, and a lost round's report names no submission.

**Fix.** When a lost round expires, maintenance reads the other reports that the archive has for it, and deletes the submissions that those of this pool name.
A round whose own report never reached the archive keeps what was uploaded.

**Tried or rejected.** Deleting every object under the round's prefix would destroy the blobs of another pool that shares the archive.

**Test.** `tests/storage/blobs/test_archive_faults.py::test_retention_deletes_the_archived_submissions_of_a_lost_round`, `tests/node/test_ledger_catalog.py`.

**Cost.** One more listing for an expired round without submissions.

# A read error of a few seconds dropped the open round's answered deltas

**ID:** second core 1 of 0.5.0. **Found by:** a model testing the stored data.

**How it showed.** Reads failed with `EIO` for 5 s after a receipt. The intact pieces stayed in quarantine until the round had ended, 121 s later, with `evaluation_failed` for every delta.

**Cause.** The second check of a quarantined piece ran during the fault, and nothing checked an open round's pieces again.

**Fix.** That of [core 8](recovery-discards-unreadable-round.md): a node reads its quarantined pieces again before it denies having one. The tester's script then had both deltas accepted.

**Test.** `tests/storage/blobs/test_presence.py::test_blob_is_unknown_during_a_read_error_and_present_after_it`

**Cost.** A lookup of a missing blob lists the quarantine.

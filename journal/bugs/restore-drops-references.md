# A restore left out the reference deltas that the backup had

**Found by:** a model testing the stored data, and a model testing the operator's tools (`core 3` and `operator 6` of 0.5.0).

**How it showed.** The retained rounds replayed before the backup, and not after the restore.

**Cause.** `BlobPlacement` dropped every submission of an expired round.

**Fix.** It uses `RetentionWindow.is_needed`. The nodes fetch an archived reference themselves, if they have room.

**Test.** `tests/administration/test_steady_shares.py::test_restore_places_the_references_of_the_retained_rounds`

**Cost.** The references' space on the restored nodes.

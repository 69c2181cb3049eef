# Key rotations blocked `enroll --reissue`, and grew the metadata without a bound

**IDs:** guards 9. **Found by:** a model testing the guards.

**How it showed.** After 4,000 rotations by one site, the reissue timed out in 3 of 5 runs.

**Cause.** Between its read and its conditional write, the reissue read every key that was ever used, so the write nearly always lost.

**Fix.** Only the keys in question are read, a retry reads only the changed members, and a member may rotate 5,000 times and once more in each round. The count is the record's generation, so it needs no clock and no new record.

**Test.** `tests/node/test_member_writes.py::test_reissue_during_key_rotations_reads_no_other_record_again` and `::test_key_rotations_of_one_member_are_limited`

**Cost.** One more read for each rotation.

# The status called accepted sites missing

ID: pilot 3. Found by a model that ran a pilot from the manual.

**How it showed.** During a publication, `pool status` said "0 of N sites accepted", and listed every site as missing.

**Cause.** It read the state first and the slots later. The transaction that ends a round deletes the slots.

**Fix.** `read_round_activity` reads the state again after the slots and attempts, and repeats if a round has ended. The status, the metrics, the live round and the site pages use it.

**Test.** `test_slots_that_a_publication_has_deleted_are_not_read_as_missing_sites` in `tests/administration/test_dashboard_statements.py`.

**Cost.** One more metadata read for each status.

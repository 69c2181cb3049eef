# Skipped rounds hid a rollback from the pool

**IDs:** third-pass metadata 1. **Found by:** a model testing the fixes to the rollback proof.

**How it showed.** A node started from a snapshot and skipped rounds 2 and 3. A site that held revision 2 then connected, saved evidence of a fork and exited. The pool went on, and issued revision 2 again.

**Cause.** A site sent its proof only if the pool was behind its newest round record. The node also accepts a later head, but skipped rounds had taken the pool past that record.

**Fix.** A site also sends the proof before it exits on a fork. The node decides as before.

**Test.** `tests/site/test_client.py::test_site_sends_its_head_to_a_pool_that_has_skipped_rounds_since_a_rollback`.

**Cost.** The site exits up to 10 s later if no node answers. A reinstated site whose revision a restore has given up now also stops the pool in this case, until it is revoked again.

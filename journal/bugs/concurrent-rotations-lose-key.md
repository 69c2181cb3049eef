# Two key rotations lost the key

**IDs:** site 5. **Found by:** a model testing the site.

**How it showed.** One of two simultaneous rotations exited 0 with a key whose private half was in no file.

**Cause.** Each wrote `credentials.next.json` without a lock, and the first to finish renamed the other's file.

**Fix.** `join_pool` and `rotate_key` hold `.coframe-key-change.lock` throughout, and read the current key under it.

**Test.** `tests/site/test_enrollment.py::test_concurrent_rotations_keep_the_key_that_the_pool_has`

**Cost.** The second rotation waits for the first.

# An auditor's key rotation ended `replay --follow`

**IDs:** clients-c 10. **Found by:** a model testing the clients.

**How it showed.** After `site rotate-key`, the auditor's running replay exited with `unauthenticated`.

**Cause.** A command loaded the new key only if it had itself completed an interrupted rotation, and only once.

**Fix.** A refused command runs again whenever its directory has another key. A replay does so after any error, because a refusal within a round reaches it as an `IntegrityError`. It continues after its last finished batch.

**Test.** `tests/administration/test_delta_access.py::test_following_auditor_continues_through_key_rotations`.

**Cost.** The batch in progress is replayed again.

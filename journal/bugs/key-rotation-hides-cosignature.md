# An auditor's `rotate-key` hid its cosignature until a further round ended

**Found by:** a model testing the clients.

**How it showed.** Although `replay --follow` ran, a site's replay said "no auditor has signed them", and `--auditor-key` failed with the new key.

**Cause.** `resume_replay` did not sign with the new key, and sites ignore a cosignature of an earlier key.

**Fix.** After it has checked the saved cosignature against the chain, it signs the same head with the current key.

**Test.** `tests/administration/test_delta_access.py::test_follow_cosigns_the_head_with_a_rotated_key`.

**Cost.** One file write at each start of `--follow`.

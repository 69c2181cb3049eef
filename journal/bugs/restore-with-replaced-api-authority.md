# A restore from an older pool directory issued certificates that nobody trusted

**Found by:** a model testing the operator's tools (`operator 4` of 0.5.0).

**How it showed.** After `rotate-api-authority`, a restore from the offline copy exited 0. Every command and site then failed with `CERTIFICATE_VERIFY_FAILED`.

**Cause.** The restore issued certificates from `authority/api.pem`, and never compared it with the key set. `rotate-certificates`, `add-node` and `replace-node` did the same.

**Fix.** The rotation seals the new authority for the root key in the key set, so every backup has it. All four commands compare the file with the newest chain, and take the sealed authority, or refuse before they write. They also refuse if 0.5.0 made the last rotation, since its key set has no authority: rotate once more after the upgrade.

**Test.** `tests/administration/test_outdated_root_key.py::test_restore_takes_a_rotated_api_authority_from_the_key_set`

**Cost.** About 1.5 kB in the chain after a rotation. The root key now also decrypts the API authority, which it could already replace.

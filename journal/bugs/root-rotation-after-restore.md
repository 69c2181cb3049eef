# A restore's new administrator blocked all rounds until `pool adopt`

**Found by:** a model testing the operator's tools, and one testing the guards (`operator 9` and `guards 11` of 0.5.0).

**How it showed.** With several regions, a restore enrolled a new administrator's key. No round opened if `rotate-root-key` ran before the next opening, or if the root key was kept offline.

**Cause.** An opening accepts only the newest root's request, since an earlier root may be stolen. `pool restore` read the root key only from `admin/`.

**Fix.** The rotation verifies the root's pending requests, and seals their signatures in the new key set. An opening accepts exactly those of an earlier root. Adopting the state instead would have signed one node's word unseen.
`pool restore` takes `--root-key` and `COFRAME_ROOT_KEY`, and warns if it cannot sign.

**Test.** `tests/administration/test_command_sequences.py::test_root_rotation_keeps_the_enrollment_that_a_restore_has_signed`

**Cost.** A recovering pool of several regions refuses `rotate-root-key`, since it may yet apply a held request.

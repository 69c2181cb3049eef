# After an interrupted `rotate-api-authority`, no new node could be certified

**Found by:** a second model testing the operator's tools of 0.5.0 (`second operator 5`).

**How it showed.** The command had written `authority/api.pem` and no key set. After a restore, `reconcile` waited without naming a cause.

**Cause.** New certificates came from the successor. TLS accepted them through its cross certificate, but the check of a node's key offer accepted only a direct issuer.

**Fix.** An offer carries the cross certificate, and the check follows it if the key set's authority has issued it to an authority.

**Test.** `tests/administration/test_outdated_root_key.py::test_restored_node_is_certified_after_an_interrupted_rotation_of_the_api_authority`

**Cost.** One optional field of `KeyOffer`, which no site receives.

# The pool's signing key cannot be rotated (open)

- **ID:** cluster 21. A model collected it from the manual.
- **How it shows:** whoever gets a node's disk, a removed node's included, can sign receipts and revisions for as long as the pool exists.
- **Cause:** the key is the pool's identity. Every round record, signed request and invitation names it, and each node signs what it serves.
- **Not attempted:** a rotation needs an offline root key that certifies signing keys, and every site and replay to verify that chain. That changes the signed formats. A certificate by the old key is not enough: the thief can sign one too, and no site could tell the two apart.
  An existing pool has no other key that its sites trust, so each site would have to get the new key from the administrator, as it does for a new pool.
- **Test:** `tests/known_issues/test_pool_key.py`, expected to fail: no step of the certificate rotation replaces the key.

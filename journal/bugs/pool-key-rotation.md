# The pool's signing key could not be rotated

- **ID:** cluster 21. A model collected it from the manual.
- **How it showed:** whoever got a node's disk, a removed node's included, could sign receipts and revisions for as long as the pool existed.
- **Cause:** the key was the pool's identity. Every round record, signed request and invitation named it, and each node signs what it serves.
- **Fix:** an offline root certifies a key for each node ([the design](../trust-chain.md)). In an existing pool, a certificate by the old key is not enough, since the thief can sign one too. So each site confirms the root's fingerprint.
- **Test:** `tests/known_issues/test_pool_key.py`. It used to compare the shared seed before and after a renewal of the certificates. It now rotates the keys of running nodes and has a client refuse the stolen one, and it fails if revoked keys count.

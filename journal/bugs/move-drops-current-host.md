# `replace-node --host` removed the current host from a node's certificates

- **ID:** operator-h 3. **Found by** a model testing the operator's tools.
- **How it showed:** an operator renewed the certificates, requested a move and installed `pool/node-1/keys`. The serving node became unreachable.
- **Cause:** [the fix for a rotation during a move](rotation-during-move.md) did not cover the certificates that the move itself issues.
- **Fix:** they name both hosts.
- **Test:** `tests/node/cluster/test_keys.py`.
- **Cost:** none.

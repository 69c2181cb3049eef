# `/ready` answered 200 on a node without a certified key

**ID:** known 28 of 0.5.0. **Found by:** a model checking the promises.

**How it showed.** After `replace-node`, or with a disk from before a key rotation, a node served no site. A load balancer still sent sites there, and a rolling restart went on to the next node.

**Cause.** The probe checked only the metadata store.

**Fix.** It answers 503 with `node_busy` and the command that certifies the key. `cluster up` waits for that reply too, since it certifies such nodes itself.

**Test.** `tests/node/test_readiness.py::test_node_without_a_certified_key_is_not_ready`

**Cost.** A script that waits for `/ready` on an added or restored node must first run `pool nodes --wait` or `pool reconcile`.

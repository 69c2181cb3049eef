# A damaged update stripe was published

node-changes 7. Found by a model testing changes of the nodes.

**How it showed.** With `tls = false`, a proxy changed one bit in node 0's replies to `/update-stripe`. The two other nodes agreed on the wrong revision and outvoted
node 0. The pool signed it, and replay failed at that round for ever.

**Cause.** `Coframe-Checksum` covered the sums before their encoding, and not the bytes that were sent. Every node applies the same stripe, so a majority proves nothing about it.

**Fix.** The thread that encodes a stripe computes its XXH3. Every node, its author included, checks that digest on the joined update that it applies and stores. The director also
fails an attempt as soon as two nodes return different revisions, since the node that differs has supplied a stripe. Damage that repeats in every attempt is handled as in
[the failing reducer](failing-reducer.md).

**Not covered.** An error inside the encoding itself, before the digest, has [its own fix](stripe-encoding-error.md).
A stripe of an earlier release has no digest, and is accepted.

**Test.** `tests/deterministic/test_node_faults.py`, cases `damaged_update_stripe` and `damaged_update_stripe_in_every_attempt`, each also with its fix reverted.

**Cost.** One XXH3 pass over the update on each node, and one optional header on the control port.

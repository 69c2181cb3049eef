# `pool revert` timed out on weights in a slow archive

**IDs:** scale 4. **Found by:** a model testing old pools.

**How it showed.** Every attempt failed after 31 s, with a message about the connection.

**Cause.** The read was cancelled with the request, which the client abandons after 20 s of silence.

**Fix.** The read outlives the request and stores its result, and the node sends interim replies. A read of over 100 s gets a refusal that says to repeat the command.

**Test.** `tests/node/test_checkpoint_routes.py::test_slow_read_of_weights_sends_interim_replies`. The case's script lists an evicted round's directory, which [eviction now deletes](capacity-scan.md). A copy that accepts its absence passes.

**Cost.** A read of several minutes still needs a second command.

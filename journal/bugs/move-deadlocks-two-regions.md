# `replace-node --host` deadlocked a pool of two regions

**Found by:** a model testing the operator's tools (`operator 7` of 0.5.0).

**How it showed.** The move waited for the round's end, the round for a second region, and that region's new key for the move. `pool abort` failed too.

**Cause.** The wait for a round's end only saves work, but had no exit. `abort` read the round's record and result, which need two regions' signatures.

**Fix.** A step does not wait for a round that too few regions with a running, certified node can end. If the record or the result cannot be signed, `abort` takes the round from the status.

**Test.** `tests/administration/test_command_sequences.py::test_move_of_the_second_regions_only_node_does_not_wait_for_the_round`, and `test_abort_needs_no_signature_of_a_second_region` there

**Cost.** The workers restart during that round. With one region left, `abort` takes two retry timeouts of 15 s.

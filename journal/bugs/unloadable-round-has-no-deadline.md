# A round whose inputs did not load had no deadline

**ID:** review 9 of 0.5.0. **Found by:** a model reviewing the design.

**How it showed.** Sites got receipts and no verdict until an administrator aborted the round.

**Cause.** The round's clock starts only once a node has loaded the inputs, and the node retried for ever.

**Fix.** A node that has failed to load them aborts the round 15 minutes after its deadline, the bound for failing disks, unless a majority runs it. The message names the log event with the cause, and no site gets an offense.
The first version also aborted a round whose record one host had forged, which an existing test caught. A record without two regions' signatures is neither run nor aborted.
It also waited only 30 s. A model testing the fix noticed that a short read fault then discarded answered deltas, which 0.5.0 evaluated later.

**Test.** `tests/deterministic/test_wrong_replies.py::test_round_ends_although_nodes_cannot_load_its_inputs` and `::test_answered_deltas_are_evaluated_after_a_long_failure_to_load_the_inputs`

**Cost.** While the fault lasts, sites train for rounds that are aborted. An unreadable roster or previous report also blocks the abort's own report.

# A site that upgraded during a round of a large model withheld its last answer

**Found by:** a model testing [the site's verification of its transcript](trace-changes-during-answer.md), before any release had it.

**How it showed.** A site of 0.3.0 was killed after its receipt, and restarted as 0.4.0, with a node of 0.3.0 and `hidden_width = 1024`. No file was damaged.
It logged `payload header is ..., expected ...` and got an `audit_timeout`, which is an offense. With `small`, or without the upgrade, the delta was accepted.

**Cause.** In a round without checksums, the site verifies its transcript against the delta in the payload. It parsed that with the default of 512 probes.
Since format 3, a model of 2,097,152 parameters or more, such as `full`, has 128. Every test of such a round used a smaller model.

**Fix.** The site parses the payload with the rules of the round's format, as the nodes do. No other caller in the package used the default.

**Test.** `tests/site/test_changing_trace.py::test_round_without_checksums_passes_the_audit_with_the_probes_of_a_large_model`.
With the real programs, the delta was then accepted after an upgrade at the receipt, at the first seed and at the second.

**Cost.** None.

# Verdicts used inputs that had changed in memory

**IDs:** among core-c 3 to 6. **Found by:** a model testing the core. Its report is lost, so the symptoms are those of the tests without the fix. They were not rerun on real memory.

**How it showed.** After one bit changed in a context's base weights, probe embeddings or validation sample, the context still returned verdicts. A changed bit in the decoded assets stayed for all later rounds.
Such a verdict can refuse an honest delta, or differ from that of a replay.

**Cause.** [The check of the base weights](stripe-encoding-error.md) ran only in the reduction, after all verdicts. Nothing covered the gates' references, or the assets and withheld episodes that the loader keeps.

**Fix.** A context takes an XXH3 checksum of the gates' arrays, and compares it after each evaluation. On a difference the core worker exits without a verdict, and its restart reads the inputs again.
The loader verifies the base weights' hash after it has built the context, and decodes the assets or the withheld episodes again if their checksum has changed since the previous round.

That first fix missed the references that only the check of the result uses: a changed bit in its sample gave other metrics and no error. A second checksum now covers them.
Both are compared after each validation of a result, also of a halved one, and a difference ends the core worker too. An error in an evaluation's own buffers has [its own entry](evaluation-memory-error.md).

**Test.** `tests/aggregation/test_context.py::test_no_verdict_results_from_an_input_that_changed_in_memory` and `::test_no_result_depends_on_a_sample_that_changed_in_memory`, `tests/aggregation/test_changed_loader_inputs.py`, `tests/deterministic/test_changed_inputs.py`.

**Cost.** The checksum of the `full` model's 82 MB of weights took 7.7 ms, once for each delta and each validation of a result. Each context hashes the base weights once more.

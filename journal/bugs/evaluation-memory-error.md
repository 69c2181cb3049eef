# A memory error during an evaluation was published

Found by a model testing the fix of [the stripe's encoding](stripe-encoding-error.md). It was shown by injected bit flips, and not on real memory.
On three real nodes, one injected flip of a delta's norm made `coframe replay` fail before the fix, and not after it (one run each).

**How it showed.** One bit changed while a node ran the gates, and the published revision did not follow from its deltas. The same error in the audit refused an honest delta as `audit_failed`.

**Cause.** One node computes each verdict, once, and a recorded verdict is final. The sum's checksum comes from the same computation, so it agreed with the wrong sum.

**Fix.** `node/rounds/confirmation.py` runs the gates twice and compares the verdicts, which include the contribution's checksum. Only the second run adds to the sum.
Between them it checks the payload's hash, because both read one buffer. A refusal also repeats the audit, after a check of the answers' hashes. A passed audit is not repeated: a random error does not make false answers satisfy its equations.
After a difference, the node records nothing and evaluates the delta again from its blobs. If the discarded run had added to the sum, the node rebuilds the sum before it exports a stripe.
Both runs share the round's references, such as the base weights' scores, so the loader computes those twice too. [A checksum](changed-verdict-inputs.md) covers their arrays from then on.
The publisher had the same gap in the round's review, so it computes the comparison of the deltas twice, and repeats its attempt after a difference.

**Still open.** An error that [different cores of one node repeat](repeated-processor-error.md).
No check covers the small Python objects between a confirmation and its write, such as a verdict's fields.

**Test.** `tests/deterministic/test_stripe_faults.py::test_bit_flip_during_an_evaluation_is_not_published`, `::test_bit_flip_during_an_audit_refuses_no_honest_delta` and `::test_bit_flip_during_the_review_is_not_published`, `tests/aggregation/test_confirmed_verdicts.py`,
and `tests/aggregation/test_changed_loader_inputs.py::test_no_context_results_from_an_error_in_computing_its_references`.

**Cost.** CPU time in ms on one thread of a busy machine, as the median and range of 7 alternating runs. No format changes, and no traffic.

| Model | Accepted delta, before | After | Second computation of the references, once a round |
|---|---|---|---|
| `small`, 500 steps | 36 (35 to 41) | 55 (54 to 61) | 18 (17 to 24) |
| `full`, 8 steps | 171 (164 to 179) | 298 (284 to 304) | 110 (108 to 119) |

The repetition runs while the site answers its audit, if a thread is free. A pool whose nodes are short of cores ends its rounds later. A review of 1,000 deltas takes 54 to 69 ms, and now runs twice beside the reduction. Whole rounds were not timed again. Replay pays only for the references.

# A memory error during a stripe's encoding was published

Suspected by the model that fixed [the damaged update stripe](damaged-update-stripe.md). A model testing that fix showed it in the deterministic simulation, and not on real memory.

**How it showed.** One bit of a stripe changed before its digest was computed. All nodes applied it, and the revision did not follow from its deltas.

**Cause.** One node encodes each stripe, once, from base weights and a previous update that it has held since the round opened.

**Fix.** The node encodes its stripe twice and compares the digests. It then checks both inputs against the hashes in the round's record.
Different encodings fail the attempt. A damaged input ends the core worker, whose restart loads it again.

An error that a processor makes in both encodings has [its own entry](repeated-processor-error.md), as does [an error in an evaluation](evaluation-memory-error.md).

**Test.** `tests/deterministic/test_stripe_faults.py`, and `test_context_detects_an_input_that_changed_in_memory` in `tests/aggregation/test_version3_rounds.py`.

**Cost.** A second encoding of the stripe and a hash of the weights in each publication. No traffic.

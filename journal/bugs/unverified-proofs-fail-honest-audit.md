# One node could make an honest site fail its audit

**Found by:** a model testing the [region keys](one-host-knows-audit-seeds.md). No release had it.

**How it showed.** On three real nodes, a proxy before one node changed one digit of the first proof in the third challenge. The site got a confirmed `audit_failed`, and was suspended for four rounds (2 of 2 runs).
Without the change, and on the code before the region keys, its delta was accepted.

**Cause.** The last answer ends with the three proofs of the third challenge. The site verified only the newest, since it had answered the other two exchanges, and then signed all three. The simulator's sites append no proofs, so no test had a wrong one.

**Fix.** The site verifies every proof of each challenge, and asks another node if one is invalid.

**Test.** `tests/site/test_challenges.py::test_invalid_proof_of_an_answered_exchange_is_refused`. **Cost.** None: the results of the earlier checks are cached.

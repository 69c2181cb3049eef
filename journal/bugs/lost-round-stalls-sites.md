# Sites that knew a lost round's outcome missed the next round (open)

**Found by:** a model [checking the clients' record](../promise-check.md) after the last fix, in 2 of 2 runs on real processes. No fix was attempted.

**How it shows.** A rollback [loses a round that has only just ended](restore-loses-newest-round.md). Two of four daemons then retry `invalid EntryProof` until the next round has ended, which is skipped below its quorum. They then resume, and save no false evidence.

**Cause.** The placeholder of a lost round has version 1, so the nodes answer with that version's type of proof. The site has the real outcome, and expects the type of version 6.

**What to try.** Refuse that proof with `round_lost`, as the roster's entry is, and let the site then read the round's result again.

**Test.** `tests/node/cluster/test_round_copies.py::test_proof_of_a_lost_round_is_refused_or_has_the_type_that_its_sites_expect` is a strict expected failure.

# A site that overloaded the API workers withheld answers without limit

Second-pass rounds 2, the rest of guards 2. Found by a model testing [the fix to the credits](withheld-answer-credit.md).

**How it showed.** A site answered two challenges, sent its third answer to three nodes at 2 bytes a second, and on 12 other connections sent request bodies in chunks of one byte.
Its verdict was `round_timeout`, which was no offense, so it had a free draw in every round. Without those bodies it was `audit_timeout`.

**Cause.** A request gets back the time that it waits for a busy API worker, whoever keeps the worker busy. Likewise, a site that chooses a failing node gets back its backoff.
The load needs no key, so a node cannot tell its author from an honest site that it delays. Withdrawing those credits gives honest sites offenses.

**Fix.** [Format version 4](../../docs/formats/version-4.md#standings) keeps the verdict, and limits its rate: each site has an allowance of 16, and regains one every 96 rounds. No accepted delta and no offense refills it.
Beyond it, the verdict counts as `audit_timeout`. A round that accepts fewer than half of its saved deltas counts nothing, so a fault of the whole pool costs no site anything.
A site then has at most 148 failed draws in 10,000 rounds that count, where it had 10,000.

Counting only rounds that publish would leave unlimited draws to a site whose delta completes the quorum. Counting only consecutive timeouts would let one honest round reset the count.

**What stayed open in versions 4 and 5.** The two cases give the same records, so any rule errs in one of them:

- A forger that also keeps most of a round's deltas from being accepted has that draw for free.
- An honest site that a node delays past the cutoff in 18 rounds close together, while most deltas are accepted, is suspended for 4 rounds, and longer if that goes on. Before, it never was.

Version 6 closes both with [an audit that stays owed](../late-audits.md) (`known 38` and `57` of 0.5.0). Versions 2 and 3 keep the whole bug.

**Test.** `tests/deterministic/test_withheld_answers.py` runs the attack for 18 rounds, and `tests/protocol/test_standings.py` checks the rule and the bound.
`tests/deterministic/test_late_audits.py` has both cases for version 6.

**Cost.** A new round format, and the second case above.

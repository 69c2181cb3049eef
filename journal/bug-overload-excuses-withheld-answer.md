# A site that overloads the API workers withholds an answer without an offense (open)

Found by a model testing [the fix to the credits](bug-withheld-answer-credit.md).

**How it showed.** A site answered two challenges, sent its third answer to three nodes at 2 bytes a second, and on 12 other connections sent request bodies in chunks of one byte.
Its verdict was `round_timeout`, which is no offense. Without those bodies it was `audit_timeout`.

**Cause.** A request gets back the time that it waits for a busy API worker, whoever keeps the worker busy. Likewise, a site that chooses a failing node gets back its backoff.

**Why it is open.** No fix was built. The load needs no key, so a node cannot tell its author from an honest site that it delays. Withdrawing the credit of a slow sender
leaves that of status requests and of silent workers, and withdrawing those gives honest sites offenses. The delta is never combined: the forger only avoids suspension.
A fix has to count repeated `round_timeout` verdicts in the standings. Replay checks those, so it needs a new round format.

**Test.** `tests/known_issues/test_withheld_answers.py`, expected to fail.

# A repeated `site join` answered a recovery for a witness

**ID:** new; the fix of [known 1](disks-before-first-sites-fork.md) had left it.

**Found by:** a model testing the witness rules.

**How it showed.** A site was invited before a snapshot, and then joined and published revision 1. The nodes returned to the snapshot, and the status asked the invited site to run `site join`.
It did. The pool resumed without that site's log, another site got a second revision 1, and the first one was locked out.

**Cause.** The nodes took any join attempt for proof that the member had never been a witness. But a join can be repeated.

**Fix.** The request names the head of the log in the member's directory, and counts only if that is no later than the adopted one.
Uploading the log before the join was rejected: a node may drop an upload, and a promise from a stale copy of the directory would count.

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_repeated_join_of_a_witness_does_not_answer_for_it` and `::test_join_attempt_with_an_earlier_log_answers_for_a_reissued_site`

**Cost.** A join of release 0.5.0 names no log, and so is no answer: that member upgrades first, or the root key abandons it.
A witness that repeats its join in an empty directory still counts, like [any site that is rolled back with the nodes](small-pools-have-no-slack.md).

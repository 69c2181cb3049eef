# An interrupted join could not answer a recovery

**ID:** new. It is an outage, and no fork.

**Found by:** a model that read [the fix of repeated joins](repeated-join-forks-chain.md), as a lead. Reproduced on a real node.

**How it showed.** The pool has enrolled a member's key, and `site join` ends before it has activated the credentials. The nodes restart and await that member. Its daemon has no credentials, and each repeated join failed with "the pool is read-only". Only `--abandon-sites` was left.

**Cause.** A join answers only for a member that is still invited. It did not matter whether it had stored the log.

**Fix.** A repeated join first reports its directory's log with the unactivated key, as a witness does. So it promises, and uploads a later log. It does not if the site has lost a log, or if the key is that of a rotation, whose daemon answers.

**Cost.** A few requests in a repeated join, or up to 5 s if no node answers. A copy of the directory from before the activation answers with its old log, like [any site that is rolled back](small-pools-have-no-slack.md).

**Test.** `tests/administration/test_interrupted_join.py`, for a site before and after it has stored the log, and for an administrator.

# One node's wrong bytes failed a site's replay

**ID:** known 50 of 0.5.0. **Found by:** a model checking the promises. [Another entry](wrong-refusal-gives-offense.md) has its second half.

**How it showed.** A site's `coframe replay` reported a difference in an honest pool, and passed when it was repeated.

**Cause.** A report's extract is not signed, so the client could not tell a damaged one from a wrong round, and used one node.

**Fix.** After a difference, the site repeats its replay with the next node, until a majority has given one. Each repetition logs the node and the difference.

**Test.** `tests/administration/test_steady_shares.py::test_site_replay_fails_only_if_a_majority_sends_wrong_extracts`

**Cost.** A real difference takes two replays on three nodes, and three on five. A site with only a load balancer's address does not repeat.

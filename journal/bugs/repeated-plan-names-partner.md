# A node was named as wrong for its partner's sum

**Found by:** the schedule search, once in 2,000 new schedules with regions (seed 250031568). It was not shown on real processes.

**How it showed.** Node 3 had a wrong sum, and the status named its partner, node 2, too. The revision was right.

**Cause.** A node is wrong if its partner got the agreed result from the same stripes. The tally took equal nodes for equal stripes. But nodes 2 and 3 had computed the result twice, and node 3 had rebuilt its sum in between.

**Fix.** A reply has its attempt's number, and only the votes of one attempt are compared.

**Test.** `tests/node/test_agreement.py`, and that seed.

**Cost.** One field in a reply between nodes.

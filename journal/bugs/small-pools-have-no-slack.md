# Most pools below 8 sites tolerate no faulty witness

**ID:** `known 6` of 0.5.0.

**Found by:** the developers; a model that read the journal listed it again.

**How it showed.** One site that is rolled back with the nodes lets a recovery reuse the number of a final revision.

**Cause.** W + R is only n + 1 in those pools.

**Open.** At a quorum of 1, one site is the only holder, so no read quorum helps. Otherwise a slack needs R = n, and one absent site would then block each restart. No fix was attempted.

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_site_that_is_rolled_back_with_the_nodes_starts_no_second_chain`, an expected failure.

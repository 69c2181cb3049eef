# A site with a list of readers could not replay after its key was reissued

**Found by:** a model testing the replay (`replay 5` of 0.5.0).

**How it showed.** `coframe replay` exited with 1 at the site's first earlier round.

**Cause.** The nodes rightly refuse that payload to the new key, and the replay tolerated only `not_found`.

**Fix.** It lists such a verdict as not checked, if the commitment has a list of readers, and continues.

**Test.** `tests/node/cluster/test_replay_coverage.py::test_site_with_a_list_of_readers_replays_after_its_key_was_reissued`

**Cost.** None.

# Sites pinned a `min_quorum` of 3 in every default pool

**IDs:** site 1, configurations 5, site lead (genesis configuration). **Found by:** a model testing the site, and a model testing configurations.

**How it showed.** A site that joined at a quorum of 12 submitted at a quorum of 3.

**Cause.** `pin_limits` read `rounds.quorum` and ignored `quorum_percent`. Before round 1 it read the genesis's configuration.

**Fix.** `GET /v1/next-round` gives the next round's configuration and quorum, which `join` and `disclosure` use. Older nodes give the newest record instead. A directory without `.coframe-quorum.json` is corrected once, upward.

The correction stays 2 below a quorum that comes from the percentage. All sites of a pool are corrected to one value, so without a margin one suspension in a pool of up to 21 sites would make all decline. Raising the limit in every round was rejected for that reason too. An operator's own `min_quorum = 3` cannot be told from the one that `join` wrote, so `version = 3` marks it.

**Test.** `tests/site/test_limits.py::test_min_quorum_that_release_0_3_0_wrote_is_corrected_once`, `tests/site/test_enrollment.py::test_join_pins_the_quorum_of_the_next_round`

**Cost.** One endpoint and one file. The last sites to join a small pool decline if it shrinks below their quorum, as the manual always said.

# Open: a rollback that loses a forger's slot gives it a second draw of challenges

**ID:** `known 18` of 0.5.0.

**Found by:** the developers; a model that read the journal listed it again.

**How it showed.** The round keeps its keys, and the site commits again with another payload. It can also keep its commitment, and send another first answer, which draws the second and third seeds again. Those select the units, so that is nearly a whole draw.
A forgery that passes with probability p then passes with up to 2p, once for each rollback of a majority. The lost failure costs no offense.

**Cause.** The disks after a rollback to just before a draw equal those after a plain restart at that moment. Only the forger holds evidence of the draw.

**Failed attempt.** [`refused_commitments.patch`](../../experiments/refused_commitments.patch) takes no new commitment in a round that has crossed a recovery, without a penalty. In `test_scripted_outages.py`:

| Case | Result |
|---|---|
| Another payload | No second draw |
| The same commitment, and another answer | A second draw, as before. The slot is on the disks, so admitting only earlier receipts would not help. |
| An open round on disks that lack its slots | 4 of 4 tests lose a delta that had a receipt. Sites would have to send their receipts. |

So the rule removes little, and each restart of all nodes, a single node's included, would cost every site that is still training its delta.

**The other options,** which were reasoned and not run. Since the two states are equal, a fix must refuse in both, or keep evidence outside the disks before each draw:

| Option | Why not |
|---|---|
| Also refuse each audit with fewer than two recorded answers | It closes the bug, but a plain restart then discards saved deltas, against promise 1. |
| New keys for every seed that the disks have not released, so that only one draw counts | After a real rollback, honest sites would have to answer a second seed, which opens their columns, or lose their deltas. Sites would again need [a memory of their seeds](restored-site-forgets-seeds.md). |
| Release a challenge only once W sites have stored its input in the pool log | It closes the bug and loses nothing. But each of three exchanges waits for the W-th fastest site, and every site stores a padded entry for each batch, where a round has two today. This is the one left to try. |

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_rollback_gives_a_forger_no_second_challenge`, an expected failure for both ways.

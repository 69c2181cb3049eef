# Copies of episodes counted toward the training side's minimum

**Found by:** a model reviewing the fixes to the clients.

**How it showed.** A site had 14 distinct episodes with 2,744 transitions, 686 copies of one of them, and `min_transition_count = 2000`. It declined every round with `they supply 196 distinct transitions`.

**Cause.** The site held out the 13 other episodes. The check for 1.1 times the minimum counted each copy's transitions, while a round counts equal transitions once.

**Fix.** That check counts each group of copies once. Whether the sides are provisional still depends on the total, because an undercount there would let a site train while its held-out episodes can change.

The first fix missed copies that an earlier scan had assigned, because the file of sides did not map an episode to its content. It now stores the content key of each version that was read, so a rescan groups all copies without reading them again.

**Test.** `tests/logs/test_duplicate_logs.py::test_copies_do_not_count_toward_the_minimum_of_the_training_side`, with and without earlier copies.

**Cost.** 32 bytes in `.coframe-held-out.safetensors` for each version of an episode. Release 0.3.0 stored none, but all episodes are read once after the upgrade anyway.

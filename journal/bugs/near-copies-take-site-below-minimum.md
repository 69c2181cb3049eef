# Leaving out near copies took a site below its minimum

**Found by:** a model testing [the search for changed copies](changed-copy-of-held-out-episode.md). No release had it.

**How it showed.** A site had three noisy replays of each of five trajectories, 2,085 transitions in all, and a `min_transition_count` of 1,500. It declined its round: "they supply 1,251 distinct transitions". Before that change it had a receipt.

**Cause.** The automatic split keeps 1.1 times the minimum for training. The near copies of its held-out episodes were left out afterwards.

**Fix.** If an automatic split needs the copies for that margin, their originals are left out instead, and named. So the site still scores nothing that it trains on. Counting the copies when a side is chosen would not help a site whose sides are stored. Episodes that `held_out` names are always scored.

**Test.** `tests/logs/test_sampled_changes.py::test_near_copies_do_not_take_a_site_below_its_minimum`

**Cost.** Such a site scores fewer episodes, or none. Once its logs have grown it scores those originals again, although earlier rounds trained on their copies.

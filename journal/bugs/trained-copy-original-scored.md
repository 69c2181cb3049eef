# A site scored episodes whose near copies it had trained on

**Found by:** a model reviewing the fix for [near copies](near-copies-take-site-below-minimum.md).

**How it showed.** A site near its minimum trained on the copies and did not score their originals. Once its logs grew, it scored them again. It also scored a new episode that was a near copy of one that it had long trained on, and stopped training on that one.

**Cause.** Each scan decided again which of a pair to leave out, without knowing what had been trained on.

**Fix.** The file of the sides stores the content keys of such originals as `unscored`, for good. A new held-out episode becomes one if its near copy was known before. Episodes that `held_out` names are always scored, and sampled logs store no training episodes, so they cannot tell which came first.

**Test.** In `tests/logs/test_sampled_changes.py`: `test_original_is_not_scored_again_once_the_logs_no_longer_need_its_near_copy` and `test_new_near_copies_of_training_episodes_are_not_scored`.

**Cost.** Such a site has fewer scored episodes.

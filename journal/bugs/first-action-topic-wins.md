# One bag with another action topic replaced all others

**Found by:** a model testing the fix of [bug-small-data-set-replaces-inputs.md](small-data-set-replaces-inputs.md).

**How it showed.** Beside ten bags with `/arm/command`, a bag `calibration` with the same joints on `/leader/command` reduced a site's training transitions from 1,584 to 198. Named `test`, it changed nothing.

**Cause.** Episodes were counted by camera and columns, but recordings with another action key are left out too. The name broke the tie.

**Fix.** Among equal columns, the action key of most episodes is preferred.

**Test.** `test_one_bag_with_another_action_topic_does_not_replace_the_topic_of_most_bags` in `tests/logs/test_column_identity.py`.

**Cost.** Without `action`, a site changed to another topic once that had most episodes, until a [later fix](new-recordings-change-inputs.md). The recordings that are left out are named in its log.

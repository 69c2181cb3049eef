# New recordings changed a site's camera or action topic (open in part)

**Found by:** the model that fixed [the case of one new recording](first-action-topic-wins.md).

**How it showed.** Without `camera` or `action`, a site left `cam_high` for the pool's `top`, or `/arm/commands` for `/leader/commands`, once the new recordings had caught up with the old ones. It then trained on the other inputs.

**Cause.** Each rescan chose by the numbers of episodes or transitions.

**Fix.** The camera and the action key of the episodes with a stored side take precedence, whatever their number, also if the pool adds a state. The other recordings are left out and named.
Two preferences remain: commands replace joint states, and the pool's camera replaces the site's if a recording has both, which shows that they are distinct.

**Still open.** Episodes are recognized by their paths below `data`. If all used recordings are renamed or absent at one scan, the site chooses again, and a larger new choice stays after they return. The content keys cannot replace the paths, because they depend on the selected camera and action.
`.coframe-inputs.json` has no action key, and extending it was not tried.

**Test.** `tests/logs/test_column_identity.py`, with strict expected failures for the renaming and the absence.

**Cost.** Mixed logs are indexed up to twice more. A site that moves to another topic or camera and keeps its old recordings must set `action` or `camera`.

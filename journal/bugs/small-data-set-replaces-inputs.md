# One small data set stopped a site, or replaced its camera

**Found by:** a model testing the clients.

**How it showed.** Beside a LeRobot data set of 20 episodes, one of a single episode with other columns made every round a `local_error`. With another camera, the site trained on its 198 transitions instead of 3,564, and exported that camera.

**Cause.** The inputs of most recordings were chosen. A whole data set counted once, and the name broke the tie.

**Fix.** Episodes are counted, a bag as one, and frames break a tie. If that choice lacks the pool's columns, the recordings that have them are used. A camera that neither the options nor the pool name stays that of the episodes with a stored side.
Recordings with an ambiguous key cause a refusal only if they also have a third of the logs' bytes. Both cases now keep 3,564 transitions.

**Failed fix.** Counting episodes alone let a larger new data set replace the camera, also where its name had lost the tie before.

**Tests.** In `tests/logs/test_column_identity.py`, `test_new_data_sets_with_other_inputs_do_not_replace_the_matching_one` and the three after it.

**Cost.** Mixed logs are indexed up to twice more, from the cache. Logs of which only a minority has the pool's columns are accepted with a message instead of refused. A site that moves to another camera and keeps its old recordings must set `camera`.

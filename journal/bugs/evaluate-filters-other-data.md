# `site evaluate --data` kept the site's episode selection

**IDs:** pilot 5. **Found by:** a model running a pilot from the manual.

**How it showed.** It scored 1 of 60 episodes under "All selected episodes".

**Cause.** The site's `episodes` applied to other logs.

**Fix.** Other data ignores it.

**Test.** `tests/site/test_exports.py::test_other_data_is_evaluated_without_the_sites_episode_selection`

**Cost.** None.

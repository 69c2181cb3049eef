# `site join` and `site disclosure` counted copies as distinct transitions

**Found by:** a model testing the clients, by reading. The test reproduced it.

**How it showed.** With three copies of a recording below `min_transition_count`, neither command warned that the site would decline. `site run` counts the distinct transitions in its buffer, so its limit was not affected.

**Cause.** Both commands used the index's transition count.

**Fix.** `estimate_distinct_transitions` subtracts the share of the episodes with a repeated content key. It remains an estimate: it does not find equal transitions within or between different episodes, which needs all frames decoded.

**Test.** `tests/site/test_inspection.py::test_copies_of_a_recording_count_once`

**Cost.** Both commands decode two frames of each episode until they reach the required count.

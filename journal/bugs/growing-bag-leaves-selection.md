# A selected bag that gained a second episode stopped the site

**IDs:** clients-f 6. **Found by:** a model testing the clients and connectors.

**How it showed.** After a pause in the recording, `run9_0` became `run9_0:0`, and every round failed with "has no episode run9_0".

**Cause.** `episodes` was compared only with the name that has the suffix.

**Fix.** A bag's name without `:N` selects all of its episodes.

**Test.** `tests/logs/test_rescanned_logs.py::test_name_of_a_bag_selects_its_episodes_after_a_pause`

**Cost.** A pattern such as `*_0` now also selects the bags that have several episodes.

# The unit stayed ambiguous after its episode was removed from a file

**ID:** `site 9` of 0.5.0. **Found by:** a model testing the site daemon and its logs.

**How it showed.** After the episode in degrees was deleted from its robomimic file, the daemon declined every round and still named it.

**Cause.** The record held for as long as the episode's first file existed.

**Fix.** The record has its recording and that recording's version. After a change, the recording is checked again; of a data set, the episode and the 1,023 before it, since a deletion renumbers them. A record of 0.5.0 names only a file, so it is checked again only if that is an HDF5 file.

**Test.** `tests/logs/test_sampled_changes.py::test_unit_is_ambiguous_until_the_episode_is_removed_from_its_recording`

**Cost.** Three optional fields of the record.

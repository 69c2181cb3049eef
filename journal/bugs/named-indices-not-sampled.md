# `held_out` indices of a large data set were rarely in the evaluation batch

**ID:** `follow-up 7` of 0.5.0. **Found by:** a model following the other testers' leads.

**How it showed.** With 6,000 episodes and `held_out = [28, 29]`, the site had no score and never voted.

**Cause.** The draw favored only entries whose path matched, and a data set or a robomimic file is one entry.

**Fix.** A second draw adds the episodes of each pattern: by path, by a data set's index, or by the names within an HDF5 file.

**Test.** `tests/logs/test_sampled_changes.py::test_named_episodes_of_a_data_set_are_in_every_evaluation_batch`, `::test_named_episodes_of_an_hdf5_file_are_in_the_evaluation_batch`

**Cost.** A pattern without a directory lists the names of each drawn HDF5 file once.

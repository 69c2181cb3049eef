# A glob pattern of `held_out` matched a directory above the logs

**Found by:** a model testing the fixes of sampled logs.

**How it showed.** With 4,020 files in `logs` and the pattern `logs*`, 5 of the 20 episodes in `logs/logs_2027` were scored. The others' keys were not stored, so a rename would have made them training episodes, without the refusal.

**Cause.** A pattern is also compared with each file name's stem, in an expression over the absolute path. Its `*` spanned slashes, so every file seemed named, and the named episodes were drawn from all.

**Fix.** The stem must follow the last slash.

**Test.** `tests/logs/test_sampled_changes.py::test_glob_pattern_does_not_match_a_directory_above_the_source`

**Cost.** None.

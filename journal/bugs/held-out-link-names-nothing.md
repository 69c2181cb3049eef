# A `held_out` pattern that named a symbolic link matched nothing

**Found by:** a model testing the fixes of the sampled logs, by reading. The test reproduced it.

**How it showed.** With `validation` as a link to `test`, sampled logs trained on those episodes, with a note that the pattern names none.

**Cause.** A listing visits each directory once, under the first name that it meets, and patterns were compared only with that name and its target.

**Fix.** A pattern also counts with the links before its first wildcard resolved. Expanding the wildcards would list the logs a second time. A later tester found that this missed the second of two links to a directory outside `data`, so the resolved pattern is now compared with such targets too. [A link inside the named directory](link-in-held-out-directory.md) needed a later fix.

**Test.** `tests/logs/test_sampled_changes.py::test_pattern_names_a_link_that_is_listed_after_its_target` and `::test_pattern_names_a_second_link_to_a_directory_outside_the_source`

**Cost.** One path resolution for each pattern and source.

# A link inside a held-out directory is trained on

**Open. Found by:** a model testing [the fix of patterns that name links](held-out-link-names-nothing.md).

**How it shows.** `held_out` is `validation`, which has 4 episodes of its own and the link `validation/day1` to `../day1`, with 4 more. The site holds out 4 and trains on the others, in small and in sampled logs. If the pattern names any other episode, the only message is the count of ignored links.

**Cause.** A listing visits each directory once, under the first name that it meets, and `day1` sorts before `validation`. Only the links in the pattern itself, before its first wildcard, are resolved.

**Why it is open.** No fix was tried. The catalog's pages would have to store each skipped link with its target, so that patterns can be compared with both. Searching the named directories for links would list them again for each batch.

**Workaround.** Add the link, as in `validation/day1`, or its target to `held_out`. Links to files are held out correctly.

**Test.** `tests/logs/test_sampled_changes.py::test_pattern_names_the_target_of_a_link_in_its_directory`, an expected failure.

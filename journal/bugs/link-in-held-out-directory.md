# A link inside a held-out directory was trained on

**Found by:** a model testing [the fix of patterns that name links](held-out-link-names-nothing.md). Another read that a wildcard in a link's name has the same effect.

**How it showed.** `held_out` is `validation`, which has 4 episodes of its own and the link `validation/day1` to `../day1`, with 4 more. The site held out 4 and trained on the others, in small and in sampled logs. The pattern `valid*` missed the link `validation` if its target was listed first.

**Cause.** A listing visits each directory once, under the first name that it meets. Only the links in the pattern itself, before its first wildcard, were resolved.

**Fix.** The catalog's pages store every link to a directory, and a pattern is compared with each path of a recording. Rewriting the patterns instead would give `*test*` one form for each link. A link to a directory above itself is ignored, since it would hold out everything.
Two more gaps had the same effect. A partial or stored listing can lack the link, so the site then searches the named directories once. And a new link changes no file, so it caused no rescan and left its target's cached clips in use.

**Test.** In `tests/logs/test_sampled_changes.py`: `test_pattern_names_the_target_of_a_link_in_its_directory` and the two after it.

**Cost.** One `lstat` for each listed directory. With `held_out`, a start reads the named directories' entries once more.

# `rename` shifted columns that already had the new names

**Found by:** a model testing the fix of [bug-rename-skips-other-spelling.md](rename-skips-other-spelling.md), which caused it.

**How it showed.** With `--rename joint1=joint_0,joint2=joint_1,joint3=joint_2`, `data inspect` read a second data set's `joint_0.pos, joint_1.pos, joint_2.pos` as `joint_0.pos, joint_0, joint_1`. Release 0.3.0 kept those names.

**Cause.** Only the exact spelling of a new name was exempt from an entry with another spelling.

**Fix.** Such an entry does not apply if its new name is a spelling of a column that is not renamed. The rule repeats until no conflict remains.

**Test.** `test_rename_does_not_shift_columns_that_have_the_new_names_in_another_spelling` in `tests/logs/test_column_identity.py`.

**Cost.** None measured.

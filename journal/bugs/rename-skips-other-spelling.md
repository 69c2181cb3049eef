# `rename` skipped recordings with another spelling

**Found by:** a model testing the clients.

**How it showed.** Two data sets had swapped columns, spelled `pan` in one and `pan.pos` in the other. With `--rename pan=tilt,tilt=pan`, 120 of 240 preview rows had tilt under `pan`, and the site trained on them.

**Cause.** `rename` matched exact names, and recordings were then joined by normalized names.

**Fix.** An old name that a recording lacks matches its only column with another spelling. Entries whose spellings conflict make the recording unreadable.
A column that already has a new name stays: earlier releases read such a recording beside the renamed ones, as with `joint1=joint_0,joint2=joint_1`. The case now has 0 wrong rows.

**Tests.** In `tests/logs/test_column_identity.py`, `test_rename_applies_to_each_spelling_of_a_column` and the three after it.

**Cost.** An entry that matched nothing can now apply. A recording with another spelling that must stay as it is needs identity entries, such as `pan.pos=pan.pos`.

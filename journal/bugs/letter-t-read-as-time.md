# The letter t made a quantity a clock

**Found by:** a model testing the fixes of the log readers.

**How it showed.** A steady push in the first episode removed `O_T_EE_12`, `t_x` or `joint_t` from the action of a whole data set. An ascending HDF5 dataset `t265_x` contradicted the nominal rate. Release 0.5.0 read both.

**Cause.** The word `t` counted as a time anywhere in a name.

**Fix.** A column needs the field name `t`, with at most a unit. A dataset of another source needs a longer word for time.

**Test.** `tests/logs/test_representations.py::test_quantity_with_a_similar_name_stays`, `tests/logs/test_stored_times.py::test_quantity_with_the_letter_t_contradicts_no_nominal_rate`

**Cost.** A clock named `t_sent` that starts near 0 stays a column of a table.

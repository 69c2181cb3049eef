# A MultiArray's axis labels became column names

**IDs:** a lead of connectors-d. **Found by:** a model testing the clients and connectors.

**How it showed.** A command with the layout rows = 1, cols = 2 had the columns `cols, rows`, in the opposite order of its values. `action_names` had no effect, and `site join` refused the bag.

**Cause.** Dimension labels were joint names whenever there was one for each value.

**Fix.** If the sizes of several dimensions multiply to the number of values, the labels name axes and the columns are unnamed.

**Test.** `tests/logs/test_recording_selection.py::test_axis_labels_of_a_multi_array_are_not_column_names`

**Cost.** A site that used `rename` on such labels must set `action_names` instead.

# A recording with another column spelling permuted the export

**IDs:** clients-f 1. **Found by:** a model testing the clients and connectors.

**How it showed.** A new data set with (tilt.pos, pan.pos) arrived beside one with (pan, tilt). After the rescan, the export took its actions as (tilt, pan), without a notice.

**Cause.** The index matches columns in any spelling, and took the names of the data set that sorted first. The stored order was compared by exact name, and was replaced.
`keep_action_positions` and the patterns of `action_scale` and `state_scale` had the same mistake.

**Fix.** Both stored orders are matched with `find_counterparts`, and the export keeps the stored names. Among equally common recordings, the reference is one whose spelling the scales match.

**Tests.** `tests/logs/test_rescanned_logs.py::test_recording_with_another_spelling_does_not_permute_the_export` and `test_export_applies_the_scale_of_a_new_spelling_at_the_stored_index`

**Cost.** If a scale gives the two spellings different factors, the export lists the new spelling at the stored index. An order that was already replaced is not restored.

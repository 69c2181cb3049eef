# A move of the logs permuted an export's columns

**IDs:** clients-c 1. **Found by:** a model testing the clients.

**How it showed.** The logs had recordings with the orders (x, y, t) and (t, y, x). After `data` named their new path, the export took (t, y, x) instead of (x, y, t), with no error.

**Cause.** The stored order applied only with the same path, the same options and the same set of columns. Otherwise, and if `.coframe-inputs.json` was damaged, the first recording's order was taken.

**Fix.** The stored columns stay while they include all that the pool uses, and the options that select or name columns are unchanged. The file has its own checksum. A damaged one stops the exports and is named; training goes on.

**Test.** `tests/site/test_exports.py::test_export_keeps_its_columns_after_new_recordings_a_move_and_other_options` and `tests/site/test_exports.py::test_damaged_file_that_defines_the_exports_is_named_until_it_is_deleted`.

**Cost.** An operator who wants the exports in a new order must delete the file.

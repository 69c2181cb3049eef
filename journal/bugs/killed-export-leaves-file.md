# A killed export left its temporary file and an old export

**IDs:** site 17. **Found by:** a model testing the site.

**How it showed.** Each kill left a copy of the model, and the export stayed old until another round ended.

**Cause.** Nothing removed those files, and only a round's end exported.

**Fix.** The daemon removes them and exports its head at its start, unless the file is already equal.

**Test.** `tests/site/test_local_faults.py::test_restart_removes_a_partial_export_and_exports_the_head`

**Cost.** One export at each start.

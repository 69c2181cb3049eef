# An unwritable export path ended a restarted site

**IDs:** clients-c 5. **Found by:** a model testing the clients.

**How it showed.** With `export_path` in a directory that could no longer be written, `site run` exited with 1 before it connected.

**Cause.** The check of the settings at the start was fatal for every site, even with a pending audit. A failed export also kept the error report from being sent.

**Fix.** The check ends only a site that has never run. Any other takes part, and `site status` names the path. The report no longer depends on the export.

**Test.** `tests/site/test_local_faults.py::test_unwritable_export_costs_no_audit_and_no_report`.

**Cost.** A site that has run no longer exits if `export_path` names some other file, which may be a damaged export. It leaves the file unchanged and names it. `tests/site/test_agent.py::test_operator_files_in_the_site_directory_are_unchanged` awaited that exit and hung; it now checks both cases.

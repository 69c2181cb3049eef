# A site crashed at every start after a discontinuity had abandoned its exported revision

`third clients 2`. **Found by:** a model testing the clients.

**How it showed.** With `export_revision` set to `"improving"` or a number, the daemon ended with `IndexError`, and never learned of the discontinuity.

**Cause.** A start exported the stored head before it had read the log, and took the pool's list of that revision to have an entry.

**Fix.** A daemon with an export first applies the log's discontinuities. An empty list is a notice.

**Test.** `tests/site/test_export_selection.py::test_site_starts_after_a_discontinuity_has_abandoned_its_exported_revision`

**Cost.** One request at each start.

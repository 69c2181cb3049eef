# An old copy of a site's directory replaced its export with an earlier revision

`fourth clients 1`. **Found by:** a model testing the clients.

**How it showed.** The file that the robots load went from revision 4 to 1 within 2 s of the start, with no warning, and stayed there until the open round ended. That breaks promise 2.

**Cause.** At its start, the daemon exports its stored head, since its settings may have changed. It took that head for the newest that it had ever exported.

**Fix.** If an export exists at the start, the daemon asks for the pool's head, and exports nothing earlier. A discontinuity lowers that number. The same guard precedes the tuned export.
Comparing with the file's own revision was the other option. It needs a parser for ONNX, and cannot tell a pin or a discontinuity from an old copy.

**Test.** `tests/site/test_export_selection.py::test_old_copy_of_the_directory_exports_no_earlier_revision`. The tester's script exits 0.
A variant for `tuned_export_path` passed without the fix, because the training suspends that job, so it was not kept; the tester's script shows it with `--tuned`.

**Cost.** One request at each start. A site that has missed a revision applies changed settings to its export only when its next round ends.
With `export_revision = "improving"`, an old copy compares the head with its own older choice, and not with the file.

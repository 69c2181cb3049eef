# A trial restore deleted deltas from the production archive

**Found by:** a model testing the operator's tools, as a lead of 0.5.0. The test reproduced it.

**How it showed.** A restored copy of a pool with an archive and a retention ran three rounds after `--abandon-sites`. It deleted the archived deltas of round 1, which the original pool still retained.

**Cause.** The copy has the original's `archive_url`, markers and reports, and expires rounds by its own count. Skipped rounds count too.

**Fix.** A copy that cannot reach the sites resumes only with a discontinuity. After one, retention leaves the archived objects of all rounds up to it, until the operator creates a marker that names this discontinuity. The status names the marker.
No evidence in the archive can replace that step: a paused pool writes nothing for hours, and a trial can enroll sites and publish.

**Test.** `tests/administration/test_command_sequences.py::test_trial_restore_deletes_nothing_that_the_original_pool_has_archived`

**Cost.** One manual step after each `--abandon-sites`, in a pool with both an archive and a retention. Until then, those expired deltas stay in the archive.

# The dashboard mixed a withheld revision with the final one

ID: dashboard 5 of 0.5.0, found by a model that tried the dashboard in a browser.

**How it showed.** "Revision 9" stood beside the validation error of revision 10, which was listed without a mark.

**Cause.** The head came from the pool log, and the errors from the newest report. `pool status` had the same mistake: it said that the round had published revision 10.

**Fix.** The tiles take the errors of the final head. The status has `withheld_revision`, and the lists, the round's page and `pool status` mark it.

**Tests.** `test_tiles_show_only_the_final_revision` and `test_status_command_does_not_call_a_withheld_revision_published` in `tests/node/test_status_statements.py`

**Cost.** One field of the status.

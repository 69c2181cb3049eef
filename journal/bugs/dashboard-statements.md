# Smaller wrong statements of the dashboard

IDs: dashboard 5, and the last three items of 8. Found by a model that tried the dashboard in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| The error chart fell while the table said "worse" | Each round has another sample | The table gives the base's error beside the result's, and the charts say so |
| "Refusals by reason" left out the open round | It read only the index | It adds the live round |
| The search missed a combining diaeresis and two spaces | It only folded the case | NFKC, and collapsed white space |
| A long message left its card | A hash has no break | The cell wraps anywhere |
| Commands had raw backticks | Messages are written for a terminal | They are escaped, and shown as code |

**Test.** `tests/administration/test_dashboard_statements.py`, in Chromium. **Cost.** None.

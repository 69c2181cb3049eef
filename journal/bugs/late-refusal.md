# `late` refusals had wrong values, and were counted in the wrong round

IDs: dashboard 2, 7, and the first item of 8. Found by a model that tried the dashboard in a browser.

**How it showed.** A slow upload was said to have "arrived" at the time of the cutoff. The value and the limit could count from different rounds, and the limit left out the extension.
A refusal more than three rounds late counted in the round of its arrival, and vanished if the site's next delta was saved. A site that never finished its upload left no trace.

**Cause.** The close interrupted the upload with a retryable error, so the refusal described the retry. The index filed very late refusals under a round in which the site could have another row.
Only a refused request was recorded.

**Fix.** The interrupted request is itself refused, with its bytes, its start and its end, and a retry gets the same refusal. Times count from the round that was missed.
A refusal belongs to the round that it names. The publisher lists each unsaved commitment among the report's refused attempts.

**Tests.** `tests/node/test_late_uploads.py`, and `test_refusal_four_rounds_late_stays_in_the_round_that_it_missed` in `tests/administration/test_explanation_causes.py`. In Chromium: `tests/administration/test_dashboard_history.py`.

**Cost.** One metadata read for each late request. No format changes. `pool explain` reads only three following reports, so it gives a later refusal as a note in the round of its arrival.

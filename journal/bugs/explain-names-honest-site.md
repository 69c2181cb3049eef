# `pool explain` named honest sites

IDs: dashboard 3, pilot 12. Found by a model that tried the dashboard in a browser, and by one that ran a pilot from the manual.

**How it showed.** An honest site missed a round, and returned when 7 of 10 sites poisoned. The only cause was "sites joined", with that site.
In a pool of three honest sites, 7 of 16 rounds called one site "these sites together" and "a coalition".

**Cause.** Every site without an accepted delta in the base round counted as new, and a new site was a cause whatever its delta did.
The spectral filter's group was a cause at any size, in any round.

**Fix.** A site is new only if it is absent from the base round's roster and standings. It is named only if its delta raises the error by 0.02 more than the median
of the other sites. A group needs two sites. It is only a note if nothing was combined, or if it raises the error less than the others, as an honest
minority does. "No known cause" now gives the median increase of both rounds, which shows a harmful majority.

**Test.** `tests/administration/test_explanation_causes.py`. In Chromium: `tests/administration/test_dashboard_history.py`.

**Cost.** One more roster is read. A site that held a new invitation during the base round still counts as new.

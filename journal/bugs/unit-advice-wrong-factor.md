# `site join` advised the factor for degrees for logs in centimeters

**Found by:** a model running a pilot from the manual (pilot 2 of 0.5.0).

**How it showed.** Actions in cm/s were refused with the advice `'*=0.01745329'`. With it the site joined, and every action was 1.745 times too large. The refusal also said that no scale converts the episodes.

**Cause.** The advice was the nearest of four factors at any distance, for the columns' median ratio. It ignored the scale that was already set, which the advised option replaces.

**Fix.** The refusal gives each column's ratio and all six factors, now with centimeters, and says that a ratio proves no unit. It prints an option only if no scale applies yet and every affected column is within 25% of one factor. An option for each column was rejected: a joint in degrees that moves 1.7 times as far as in the pool would get the factor for centimeters.

**Test.** `tests/logs/test_matching.py::test_no_scale_is_advised_that_leaves_a_column_wrong` and `::test_mismatch_names_the_setting_that_fixes_it`

**Cost.** A site whose motion differs from the pool's by over 25% chooses the factor from the list.

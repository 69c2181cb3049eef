# A flipped sign without a state, or swapped arms that move alike, is trained on

**Found by:** a model reading the manual (known 21 of 0.5.0).

**How it showed.** `site join` accepts such logs without a message.

**Cause.** It compares only each column's range, mean and deviation, which are then equal.

**Fix.** **Open.** Untried: score the pool's model with each column negated and with the arms swapped, and call the logs ambiguous if one fits clearly better. That needs a trained revision, which a founding site lacks.

**Test.** Expected failures: `tests/logs/test_undetectable_faults.py::test_flipped_sign_without_a_state_is_refused` and `::test_swapped_arms_that_move_alike_are_refused`

**Cost.** None yet.

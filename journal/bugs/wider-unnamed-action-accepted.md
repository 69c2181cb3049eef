# A wider unnamed action was read by position

**Found by:** a model testing the clients.

**How it showed.** The pool had two unnamed columns, and a site three, of which the first was another joint. `site join` exited 0, and deltas from the wrong columns were accepted.

**Cause.** The match with the pool treated `action.0` as a name. Only the match between recordings compared the widths.

**Fix.** An unnamed action or state array that continues after the pool's last column is refused, with the advice to name its columns. Further keys, and inner columns that are NaN in the public logs, are still accepted.

**Tests.** In `tests/logs/test_column_identity.py`, `test_wider_unnamed_action_is_refused_until_it_is_named` and the one after it.

**Cost.** A site whose surplus columns really are the last ones must set `action_names` or `state_names`. The manuals of 0.2.0 and 0.3.0 already said that unnamed columns are refused.

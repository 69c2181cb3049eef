# A core worker crashed on a recovery plan that another node had superseded

**ID:** `known 42` of 0.5.0.

**Found by:** the search of recovery schedules, once in 3,000.

**How it showed.** `IndexError` in `walk_ancestors`.

**Cause.** The planner read the chain, another node resumed the pool, and the planner then read a carryover that named a later revision.

**Fix.** After its last read, the planner checks that the log state is unchanged.

**Test.** `tests/node/test_log_entries.py::test_outdated_plan_is_superseded_before_it_uses_a_later_carryover`

**Cost.** One read for each plan that changes the chain.

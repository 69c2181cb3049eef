# A step of the nodes' wall clocks is taken for a suspension (open)

**Found by:** the random search on 8ba9cc09, in four of 20,000 schedules with regions. d548ad6f has the same four. None was repeated on real processes, and no fix was attempted.

**How it shows.** Each schedule steps one or two nodes' wall clocks by an hour.

| Seed | Result |
|---|---|
| 250410463, 250413551, 250418751 | An honest site waits about 2 s for a node with a stepped clock, and gets `audit_timeout`. The schedules' challenge timeout is 3 s; the default is 60. |
| 250410823 | Two nodes of three step together. The pool recovers, and stays read-only. |

**Cause,** from the traces and the code. [The detection of memory snapshots](memory-snapshots-skip-recovery.md) cannot tell a step from a suspension. The node holds its requests until it has compared with the others, and that wait seems to earn the site no credit.
A majority's step counts as a sleep of over an hour, after which a recovery also waits for the administrators. The simulated ones run no command here.

**What to try.** Report the wait as a stall. The second case is the price of not forking after a memory snapshot; `coframe pool reconcile` should end it.

**Test.** `tests/deterministic/test_schedules.py::test_step_of_the_wall_clock_costs_nothing` is a strict expected failure.

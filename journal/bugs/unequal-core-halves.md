# A node with an odd core count left cores idle while deltas waited

**Found by:** a model testing [the fix that repeats verdicts on other cores](repeated-processor-error.md). No release had it.

**How it showed.** N threads on N cores evaluated `full` deltas through `VerdictConfirmer`, in one process on a shared machine. Three cores finished 7.5 to 9.7 deltas a second, and 14.3 to 15.9 without the affinity masks.
A pool that is sized by its core-seconds would end its rounds late. No late round was shown on real nodes.

**Cause.** `split_cores` always returned the same two halves, and each got half of the work. With three cores, one core did as much as the other two.

**Fix.** Each call rotates the halves by one core. The two executions still share no physical core.

| Cores | Busy without masks | Busy with fixed halves | Busy with rotating halves |
|---|---|---|---|
| 2 | 1.8 to 1.9 | 1.5 | The same masks |
| 3 | 2.7 to 2.9 | 1.7 to 1.9 | 2.2 to 2.3 |
| 4 | 3.4 to 3.7 | 2.9 to 3.3 | 3.0 to 3.1 |
| 5 | 4.2 to 4.4 | 3.1 to 3.5 | 3.8 to 3.9 |

**Test.** `tests/concurrency/test_core_groups.py::test_successive_splits_differ_and_load_all_cores_equally`.

**Cost.** None from this fix. The masks still cost a saturated node with 2 to 5 cores about 10 to 20% of its CPU time.

# A trace that changed during an answer made an honest site a forger

**Found by:** a model testing [the repair](gaps-in-trace-repair.md), by reading.

**How it showed.** With the real programs and `small`, `current.bin` was overwritten while a restarted site computed its first answer. The verdict was `audit_failed`, which suspends a site.
In the tests, the same verdict followed from a change that was undone before the answer ended, and from a damaged `delta.bin` of a round that 0.3.0 began, which has no checksums.

**Cause.** The prover maps its files, and the site checked them only before each answer.

**Fix.**

- After each answer, the site checks the files again, and compares their inodes and modification times. If one has changed, it discards the answer and the prover's cache, restores the file, and answers again. After three attempts it names the file.
- Before its last answer, the site runs the pool's verifier on the answers that it has sent, against its commitment. That covers the bytes that it used, also after a read error or a memory error that changes no file.
  If the transcript fails, the site computes the last answer again from the disk. If an earlier answer was wrong, it withholds the last, and gets an `audit_timeout`.
- A resumed round of 0.3.0 gets copies of its seeds when it is loaded.

**Test.** `tests/site/test_changing_trace.py`. `test_daemon_accepts_its_own_transcript_of_the_open_round` answers the stored rounds of formats 2 to 4. The case with the real programs was accepted in 2 of 2 rounds.

**Cost.** For `full` at 500 steps on one thread, in CPU-seconds:

| Trace | Second check, for each answer | Verification, once | All three answers, with both |
|---|---|---|---|
| In memory, 3 runs | 0.03 to 0.04 | 0.02 to 0.03 | 0.73 to 0.96 |
| On the disk, 1 run | 0.40 to 0.64 | 0.03 | 15.7 |

**Not covered.** See [the open cases](unrestorable-files-time-out-audit.md).

**A second model's test.** With the real programs, sites were killed after the commitment, the receipt or a seed, in formats 2 to 4, with nodes and first site processes of 0.2.0, 0.3.0 and 0.4.0.
The runs included `full`, exact deltas, the whitening loss, a fixed frame and three damaged files. They found [one bug](upgraded-site-withholds-last-answer.md).
A slow disk was not tested. With the trace on the disk, the second check reads 750 MB more for each answer of `full` at 500 steps, which matters if the page cache cannot hold them.

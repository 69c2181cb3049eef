# One damaged file of a pending round cost an honest site its audit

**Found by:** a model testing the fixes to the site.

**How it showed.** A site was killed during its audit, and one bit of `current.bin` was flipped. It named the file and did not answer, so it got `audit_timeout`, which is an offense. In the next round a flipped bit in `payload.bin`, which the pool had already saved, gave a second one and a suspension. A running site with its trace in memory also read `trace.json`, `step_roots.bin` and `delta.bin` without a check.

**Cause.** The checksums only detected damage. The examples are drawn from a buffer that changes, and the secret is random, so the site could not compute them again.

**Fix.** The site stores the XOR of the round's files, and restores a damaged one from it. The checksums have a second copy, and each answered seed has one in a file name. The step records, which are most of a large trace, count as several segments. If more than one of those is damaged, the prover trains every layer again.

**Rejected.** Only training again: it cannot replace the examples or the secret, and for `full` at 500 steps it takes 74 CPU-seconds, against a timeout of 60 s. A parity as large as `tensors.bin`: it would add 470 MiB to the 770 MiB that such a round writes.

**Test.** `tests/site/test_damaged_trace.py`. With the real programs, a restarted site was accepted after each of 8 damaged files of `small` and 3 of `full`.

**Cost.** For `full` at 500 steps: 78 MiB more on the disk, 0.5 CPU-seconds for the checksums and the parity, and 0.07 before the first answer. A repair takes 0.9.

**Not covered.** A second tester found and fixed [more cases](gaps-in-trace-repair.md). [Some remain](unrestorable-files-time-out-audit.md).

# The repair of a pending round had gaps, and two of its parts cost an audit

**Found by:** a model testing [the repair](damaged-trace-suspends-site.md).

**How it showed.** With the real programs and `small`:

| Fault | Result | Cause | Fix |
|---|---|---|---|
| A file damaged between two answers | For `step_roots.bin`, `audit_failed` and a suspension in 1 of 5 runs. For `current.bin` after a restart, `audit_timeout`. | The prover maps the files, and they were checked once | A check before each answer |
| `current.bin` and `next.bin` damaged during the upload | `audit_timeout`; accepted before the repair existed | The check required files that a memory trace replaces | It covers only the files that the prover opens |
| A disk with room for the parity and one more block | `audit_timeout` | The parity took the space of the seeds | It leaves 1 MiB free, or is omitted |
| A kill during an answer, then a damaged seed | `audit_timeout` | The seed's copy was written after the answer | It is durable before the answer is computed |
| A truncated `state.json` during an audit | The site exited | It had no copy | `round-N/state-copy.json`. Only the newest round's is used, so `last_committed_round` cannot fall. |

Found by reading: a seed whose read fails with `EIO` was not restored. And if `seed-0` was lost without a copy, as in a round of 0.3.0, the prover took `seed-1` for it, and so computed an answer under other seeds. It now refuses a sequence with a gap.

**Test.** `tests/site/test_damaged_round_files.py`.

**Cost.** On files with the sizes of `full` at 500 steps, the check takes 0.02 CPU-seconds for each answer from memory, and 0.36 from the disk. Each answer has one more fsync, and each write of a pending `state.json` two more.
The parity delays that round's upload by 0.6 s.

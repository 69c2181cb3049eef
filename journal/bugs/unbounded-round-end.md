# Rounds that end late, need an abort or are skipped

cluster 20. A model collected it from the manual. None of its three parts is a bug.

- **Slow evaluation.** A fully answered delta is always evaluated, so too few cores end a round late. A bound would have to drop a delta whose site did everything in time. One slow node does not cause it, since the others adopt its deltas.
- **Lost weights, or an evaluation that kills the process.** The first needs more lost disks than the pool tolerates. An evaluation that raises gets `evaluation_failed`, and the round goes on. No input that kills a process is known: about 9,000 mutated
  transcripts and the extreme payloads of the guards report killed none. `pool abort` ends such a round, which `tests/node/test_stuck_rounds.py` checks.
- **Most joined sites idle.** A round never publishes below its quorum, and the default quorum is half of the roster. The result names the cause, and `quorum_percent` sets it.

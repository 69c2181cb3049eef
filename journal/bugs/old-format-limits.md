# Format version 2 keeps its faults, and the conversion from version 1 loses learning (open)

Models that reviewed releases 0.2.0 and 0.3.0 found both. The tests are in `tests/known_issues/test_old_formats.py`, and are expected to fail.

**Model 10.** A pool in format version 2 has the faults of the audit and the gates that version 3 fixed. No fix is possible within that format: its stored verdicts must replay, and
nodes of 0.2.0 must reach the same ones. `pool upgrade` ends them. The tests show two: 13 of 16 false probe embeddings pass when 48 of 512 are recomputed, as on `full`,
and the signed round record shows every site's penalty.

**Model 25.** `pool upgrade` from version 1 keeps only part of what the pool learned, because the loss and the latent geometry change. [Four starting points](../upgrade-conversion.md) were
tried. Distillation was not; replay pins the conversion's bits, so it would need a new format. With a tiny model after 16,000 steps, the converted head scores 0.586 to 0.591, and
one trained in the new format 0.556 to 0.563 (three seeds). The old revisions stay stored.

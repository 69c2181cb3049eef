# Format version 2 keeps its faults, and the conversion from version 1 loses learning (open)

Models that reviewed releases 0.2.0 and 0.3.0 found both. The tests are in `tests/known_issues/test_old_formats.py`, and are expected to fail.

**Model 10.** A pool in format version 2 has the faults of the audit and the gates that version 3 fixed. No fix is possible within that format: its stored verdicts must replay, and
nodes of 0.2.0 must reach the same ones. `pool upgrade` ends them. The tests show two: 13 of 16 false probe embeddings pass when 48 of 512 are recomputed, as on `full`,
and the signed round record shows every site's penalty.

**Model 25.** `pool upgrade` from version 1 keeps only part of what the pool learned, because the loss and the latent geometry change. [Four starting points](../upgrade-conversion.md) were
tried. Replay pins the conversion's bits, so another one would need a new format. With a tiny model after 16,000 steps, the converted head scores 0.586 to 0.591, and
one trained in the new format 0.556 to 0.563 (three seeds). The old revisions stay stored.

**Distillation** (known 30 of 0.5.0) has since been tried, without a new loss: a linear readout of the old predictor labels public frames with other actions (`experiments/distilled_conversion.py`). Each variant trains the converted head for 2,000 more steps.

| Seeds 1 to 3 | The product | No labeled transitions | Half | All | The readout itself | Trained in the new format |
|---|---|---|---|---|---|---|
| 1-step ratio | 0.591, 0.586, 0.589 | 0.575, 0.567, 0.570 | 0.577, 0.568, 0.571 | 0.591, 0.578, 0.583 | 0.591, 0.588, 0.586 | 0.563, 0.561, 0.556 |

The labels add nothing: read linearly, the old head predicts the features no better than its conversion does. The readout was scored on the remaining public episodes, and the others in unseen warehouses.
More steps on real transitions close about 60% of the gap, but [overfit a small public set](../upgrade-conversion.md), and the pool's next rounds train the model anyway. Neither was adopted.

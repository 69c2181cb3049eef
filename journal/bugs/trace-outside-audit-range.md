# Honest sites were suspended for a trace outside the audit's ranges

**IDs:** configurations 1, configurations 6, model 13. **Found by:** a model testing configurations.

**How it showed.** With the loss term `motion`, or `whitening` and brighter cameras, honest sites got `audit_failed` and a suspension.

**Cause.** The circuits prove an accumulator only within ±2²⁹, and a product of two columns of one seed tree only within 2³¹ values. Nothing measured either before the commitment.

**Fix.** Training measures both in every step, and a site with an excess sends nothing and records the cause. Calibration trains once more under that measurement, and refuses a pool at three quarters of a limit. That misses `motion` on short recipes, where the latent grows only after many rounds (0.02 of the limit after 100 steps), so `pool init` also refuses `motion` without `whitening`. The first case's script stops at that refusal; a copy follows its advice, adds `whitening`, and requires that no audit fails.

**Test.** `tests/audit/test_ranges.py`

**Cost.** On one thread of a loaded machine, 1.3 ms for each step of `full`, whose bare training step took 61 ms; 0.10 ms against 0.47 ms for `small`. A site with such a trace misses the round.

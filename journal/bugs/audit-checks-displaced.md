# A higher audit count dropped other checks

**IDs:** configurations 2. **Found by:** a model testing configurations.

**How it showed.** With 2,000 gradient checks for each layer, 22 and 32 of 100 forgeries were combined, against a stated bound of 0.2%.

**Cause.** Each check reserves seed trees, and one without a free tree is dropped. The number of trees does not depend on these counts.

**Fix.** New settings are refused unless the real plans of 8 fixed seeds keep the checks that each bound counts on. That also refuses the report's leads: many strip ties with `whitening`, and 4 or 5 steps of an affine network. Both presets pass with the default counts. Sizing the trees by the counts would change stored verdicts. A first rule, at most 2% of the checks dropped, refused the presets at 4 to 8 steps, where checks are dropped because nearly every unit is already checked; the rule now compares probabilities. A pool that already has such counts keeps them until its administrator acts, and `pool configure` warns of them. The case's script stops at the refusal; a copy runs the forgers against the largest accepted count.

**Test.** `tests/audit/test_coverage.py`

**Cost.** 0.1 to 0.5 s for a change of the recipe or the audit. `small` accepts 200 gradient checks for each layer, and refuses 300. More than 8,192 gradient checks are refused without a plan, because 30,000 cells for each layer took 2.1 GB in an API worker. In format version 2, the default counts are refused for a network without hidden layers at most step counts up to 128.

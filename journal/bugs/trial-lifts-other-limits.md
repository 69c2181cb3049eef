# `min_transition_count = 0` lifted other limits too (open in part)

**ID:** known 39 of 0.5.0. **Found by:** a model reading the manual.

**How it showed.** The quick start's option made a site accept any network, also one that the administrator chose later. It also lowered `min_local_steps` below 100 and `min_quorum` below 3, to the pool's values at the join.
The join did not mention the steps, and an edit of the count months later had the same effect.

**Cause.** One property, `is_trial`, stood for consent to all four.

**Fix.** A trial no longer implies `allow_any_network`, and an edit of the count changes no other limit. Only a site that joins as a trial takes the pool's steps and quorum of that moment.
The option's help says so, and the join prints each value that is below its floor, stores it in the manifest and notes it in `site.toml`. A site of 0.5.0 counts as such a trial if it is one at its upgrade.

| Option | Verdict |
|---|---|
| Keep the floors in every trial | The quick start's pool has a quorum of 1, and most scripts use 4 steps. Each would decline every round until two more settings were added. |
| Write the low values as keys of `site.toml` | They would count as the operator's, and stay when the trial ends. A site that tried a pool of one and then added its private logs would keep a quorum of 1. |
| **Store the consent of the join, valid while the site is a trial** | Chosen. |

**Open.** The option was to lift only what it names. At the join it still lowers both floors: in a pool of 20 steps and a quorum of 1, the site accepts those values. That is now stated, but the site has then joined, and no option joins with small logs and the floors.
A model checking this fix restored the expected failure, which had been replaced by a test that requires the lower values.

**Tests.** `tests/site/test_settings.py::test_edit_of_min_transition_count_lowers_no_other_limit`; `tests/site/test_commands.py::test_join_warns_of_small_logs_and_names_the_setting`; `tests/site/test_disclosure_policy.py::test_network_beyond_the_measured_range_needs_consent_also_in_a_trial`. `tests/site/test_settings.py::test_trial_lowers_no_other_limit` is expected to fail.

**Cost.** A site that becomes a trial after its join, in a pool below the floors, declines until its operator sets `min_quorum` or `min_local_steps`. A network beyond the measured range needs `allow_any_network`.

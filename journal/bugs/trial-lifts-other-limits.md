# `--min-transition-count 0` lifts other limits too (open in part)

**ID:** known 39 of 0.5.0. **Found by:** a model reading the manual.

**How it shows.** The quick start's option made a site accept any network, also one that the administrator chose later. It also lets `site join` pin `min_local_steps` below 100 and `min_quorum` below 3, if the pool has such values then.

**Cause.** One property, `is_trial`, stood for consent to all four.

**Fix.** A trial no longer implies `allow_any_network`, and the quick start says what the option costs.

**Open.** The steps and the quorum. They are pinned at the join, so a later change of the pool cannot lower them, and the join warns of a low quorum. Ending that makes every site of a trial pool decline until its operator sets both limits:
the quick start's pool has a quorum of 1, and nearly every reproduction of a bug uses 4 steps. That break should come with the release's upgrade step.

**Tests.** `tests/site/test_disclosure_policy.py::test_network_beyond_the_measured_range_needs_consent_also_in_a_trial`; `tests/site/test_settings.py::test_trial_lowers_no_other_limit` is expected to fail.

**Cost.** A trial site in a pool with a network beyond the measured range declines until its operator sets `allow_any_network`.

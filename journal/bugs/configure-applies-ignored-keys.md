# `pool configure` printed ignored keys, and reported their change

ID: pilot 6 of 0.5.0, found by a model that ran a pilot from the manual.

**How it showed.** It printed `full_rate_revisions`, `coalition_variance` and `max_coalition_penalty`, and answered a change of them with "Changed for the next round".

**Cause.** They stayed ordinary settings in format version 5, so that saved files would still load.

**Fix.** A setting has an `ignored_version`. From then on it is neither printed nor applied, and `pool configure` warns of it. A refusal would break scripts for no gain.

**Test.** `tests/administration/test_pool_config_file.py::test_keys_that_the_format_version_ignores_are_neither_printed_nor_applied`

**Cost.** `pool configure --json` no longer has the three keys.

# Damage to `weights.bin` got a running site suspended

**IDs:** site 11. **Found by:** a model testing the site.

**How it showed.** It trained from damaged weights, and got `audit_failed`.

**Cause.** The hash of a shared mapping was remembered.

**Fix.** The file is hashed before training and before an export, and downloaded again if it differs.

**Test.** `tests/site/test_local_faults.py::test_weights_that_are_damaged_between_rounds_are_downloaded_again`

**Cost.** Two hashes of the weights a round.

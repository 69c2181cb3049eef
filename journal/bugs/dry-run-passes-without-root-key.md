# `pool upgrade --dry-run` passed without the root key that the upgrade needs

**ID:** new.

**Found by:** the developers, reading the command.

**How it showed.** In a pool of several regions, the dry run said that the pool can be upgraded. The upgrade then refused, because the region keys need the root key.

**Cause.** The check was part of the step that creates those keys, which a dry run skips.

**Fix.** A dry run makes the same check, and only reads the file. It also refuses the key of another root. With `--force` it prints the upgrade's warning. For a pool of version 5, its JSON now has the `root_fingerprint` too.

**Test.** `tests/administration/test_region_seeds.py::test_upgrade_creates_the_region_keys_that_a_key_set_of_0_5_0_lacks`.

# A restored node without space for the weights named the running sites as missing

**Found by:** a second model testing the operator's tools of 0.5.0 (`second operator 6`).

**How it showed.** `reconcile` advised `--abandon-sites`, which went back to the backup's weights.

**Cause.** A site counts only once it has supplied the weights, and only its own log showed `storage_full`.

**Fix.** The node records the refusal. The status then names the disks, and `reconcile` signs no discontinuity until weights are stored or the nodes restart.

**Test.** `tests/administration/test_command_sequences.py::test_full_restored_disk_is_named_and_prevents_a_discontinuity`

**Cost.** One metadata record. A disk that is too full for that record too is not named.

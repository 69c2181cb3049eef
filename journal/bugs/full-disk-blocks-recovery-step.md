# A recovery on a full disk did not name the disk

**Found by:** `test_full_restored_disk_is_named_and_prevents_a_discontinuity`, after [the recovery began to rebuild an ended round's roster](flipped-bit-discards-round.md).

**How it showed.** A pool that was restored onto a full disk stayed "read-only while its nodes recover", and `coframe pool reconcile` waited for ever. Only the node's log had `storage_full`.

**Cause.** The status knew only of weights that a site could not upload. A step that writes a blob itself (a roster, a recomputed update, a placeholder report) recorded nothing, and the roster now comes before the weights.

**Fix.** A step that is refused with `storage_full` records that for its epoch. The status names the disk, and `reconcile` ends with that message after `--wait-s`.

**Test.** The same, unchanged. **Cost.** One small write for each refused attempt.

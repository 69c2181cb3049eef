# `--trust-disk` can lose the deltas that only the absent node had recorded

**Open.** Found by a model that read the manual (`known 11` of 0.5.0).

**How it shows.** One node is absent, and a running node's disk is old. The operator starts the others with `--trust-disk`. A delta whose slot only those two had is gone, unless its site uploads it again.

**Cause.** Slots are not in the pool log, so no witness has them. The old disk and the absent one are a majority, which the promise of a receipt does not cover.

**What remains.** The expected failure's site does not continue its round. With the same disks and a site that does, the delta was uploaded again, got the same receipt and was accepted. So only a site that stays away until the deadline loses its delta.
Its payload, and not only its slot, is then on the absent node and that site alone. A further copy of the slots would name the loss, and not prevent it.

| Option | Why it was not built |
|---|---|
| Wait for the absent node | That is the default, which `--trust-disk` overrides. |
| Wait for every site of the round's roster | One stopped site of 400 would then block the override, which would need another override. |
| Abort the open round | It discards the other sites' deltas too. |

The start goes through the sites' recovery, which prevents a fork.

**Test.** The expected failure `tests/known_issues/test_lost_data.py::test_receipt_survives_an_old_disk_beside_an_absent_node`

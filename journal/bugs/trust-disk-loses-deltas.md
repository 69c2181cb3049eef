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

**Since the [round copies](restore-loses-ended-rounds.md)** an *ended* round that only the absent node has returns with its report and deltas, and the open round after it continues (`test_round_copies.py::test_round_that_only_an_absent_node_has_replays_after_trust_disk`).

**Why no fix exists for the rest.** The delta's only copies are on an absent node and an absent site. The round can wait for one of them, which is the default without `--trust-disk`, or end without it. Its report is then signed and final,
and a site that returns later is told `round_lost` and gets no penalty. Uploading a pending delta together with the promise would pass the expected failure, but a daemon that promises already uploads it when the pool resumes, so no user would gain.

**A later old disk** has the same effect while the absent node [still counts as a survivor](superseded-survivor-loses-deltas.md).

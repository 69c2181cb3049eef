# Partly fixed: a restore retires no certificate, and a refused `add-node` retired too many

**ID:** new; two gaps in [the retirement of certificates](removed-disk-offers-keys.md).

**Found by:** a model reading that fix. Both were then reproduced through the commands' own functions.

**How it showed.** An `add-node` with other hosts, which the pool refused, left the nodes of the pending request unable to get a key. And after a restore, an offer that a lost node's disk has signed gets its key certified.

**Cause.** `add-node` set its cutoffs before the pool had accepted the request. The restore sets none.

**Fixed.** `add-node` retires a pending node's certificate only once the pool has accepted another address for it.
If the command is killed in between, its repetition sees that the node's directory has another address than the request, and retires it then.

**Open.** [`restore_cutoffs.patch`](../../experiments/restore_cutoffs.patch) sets a cutoff for each node in the restore's output. It refused the lost disk's offer, passed 113 tests of restores and backups, and was merged.
It then failed `test_old_disks.py::test_disks_from_before_a_restore_adopt_its_members[False-1]`: when the machines return to disks from before the restore, those need new keys, and `reconcile` waited in vain and blamed the sites.
That disk and a stolen one send the same offer, so no cutoff separates them. Nor can it be lifted only during a recovery, which one node reports. The outage needs only an ordinary fault, while the gap needs a stolen disk and a hostile host, so the patch was withdrawn.
After a restore whose old disks may be in other hands, `pool rotate-api-authority` retires them.

**Tests.** `test_only_accepted_other_hosts_retire_the_nodes_of_a_pending_request` in `tests/administration/test_retired_certificates.py`. The expected failure is `test_restore_retires_the_lost_disks_only_for_its_output`.

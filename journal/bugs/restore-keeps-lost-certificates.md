# A restore retired no certificate, and a refused `add-node` retired too many

**ID:** new; two gaps in [the retirement of certificates](removed-disk-offers-keys.md).

**Found by:** a model reading that fix. Both were then reproduced through the commands' own functions.

**How it showed.** After a restore, an offer that a lost node's disk had signed got its key certified. And an `add-node` with other hosts, which the pool refused, left the nodes of the pending request unable to get a key.

**Cause.** The restore set no cutoff. `add-node` set its cutoffs before the pool had accepted the request.

**Fix.** The restore sets a cutoff for each node, in its output only: after a trial, the source's nodes still run. `add-node` retires a pending node's certificate only once the pool has accepted another address for it.
If the command is killed in between, its repetition sees that the node's directory has another address than the request, and retires it then.

**Cost.** A disk from before a restore needs `keys/` from `rotate-certificates` before it gets a key in the restored pool, as that of a replaced node does.

**Limit.** The cutoffs reach the key set with the first change that is signed with `restored/admin`. Until then, other credentials do not know them.

**Tests.** `test_restore_retires_the_lost_disks_only_for_its_output` and `test_only_accepted_other_hosts_retire_the_nodes_of_a_pending_request` in `tests/administration/test_retired_certificates.py`.

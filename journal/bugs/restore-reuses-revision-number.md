# A restored pool reused the number of a revision that its checkpoint named

**Since 0.5.0** the [pool log](../pool-log.md) replaces the mechanisms and tests below. A revoked site now still counts as a witness, so only a root-signed discontinuity reuses a number, and the sites, `pool status` and `replay` name it.

**Found by:** a model testing the fixes to backup and restore.

**How it showed.** The only site that held revision 1 was gone, and the administrator revoked it, as `reconcile` advises. The administrator's checkpoint had `head_revision` 1. `reconcile` exited 0
at revision 0, and the pool signed a second revision 1.

**Cause.** A checkpoint had the number of the head, but the chain continues only after a header.

**Fix.** A checkpoint has the newest 96 headers. They extend the chain once no site is awaited, because an awaited site can also supply the weights. The next round starts from the nearest ancestor
whose weights the pool has. The padding ignores the headers, whose size sites know. For a checkpoint of release 0.3.0, `best_revision` decides whether revoked sites are awaited.
Rejected: refusing to finish, which would leave a pool read-only for ever once the holder is gone.

**Open.** The number is still reused if no surviving checkpoint has the missing headers: it is older than the revision, of release 0.3.0, or over 96 revisions after the recovered head.
Only the lost disks and the dismissed site had those headers. No fix exists: the restored pool sees the same whether that site holds no later revision or many, and the administrator has told it to go on without the site.
Its next revision cannot name a parent whose hash it lacks, so the site holds a revision outside the chain in any case. Skipping numbers in a new round format was rejected: it would only hide that, and with an `interval_ms` of 0 no gap is known to be large enough.

**Test.** `tests/node/cluster/test_reconciliation.py::test_revisions_of_a_dismissed_site_keep_their_numbers` (its case without a checkpoint is the open bug),
`test_revoked_site_is_awaited_for_the_best_revision_of_a_checkpoint_of_release_0_3_0`, `tests/protocol/test_checkpoints.py::test_size_shows_no_name_for_any_revision_count`.

**Cost.** A checkpoint grows by up to 96 headers, and building one takes one more read.

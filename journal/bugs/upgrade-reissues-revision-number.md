# An upgrade from a stale disk could reissue a revision number

**ID:** `known 4` of 0.5.0.

**Found by:** the developers; a model that read the journal listed it again.

**How it showed.** By reading: a later revision that only absent sites held was signed again. `pool reconcile` could also report success before a site's later log had arrived.

**Cause.** The upgraded pool asked W sites for later headers. Releases before 0.5.0 had no write quorum, so any one site can be the only holder.

**Fix.** The first appointment waits until every active site has compared its head, or the root key signs a discontinuity. The status names the missing sites.

**Test.** `tests/release/test_stored_backups.py::test_upgrade_waits_for_each_site_and_takes_no_revision_from_only_one` and `::test_snapshot_from_before_the_upgrade_continues_the_later_chain`

**Cost.** An upgrade from before 0.5.0 opens no round until all sites have upgraded, or until `pool reconcile --abandon-sites`. Upgrades from 0.5.0 are not affected.

# A site in a round did not report a pool that had gone back

**IDs:** second-pass metadata 2. **Found by:** a model testing the fixes to the metadata store.

**How it showed.** A node started from a snapshot while a site that held revision 2 waited for the end of round 3. The site was connected for a minute, and the pool then issued revision 2 again.

**Cause.** A site compared the pool's record with its own only while it waited for an opening. A pool that has gone back does not end the site's round, so the site never got there.

**Fix.** The site also compares them whenever a wait for an outcome expires.

**Test.** `tests/node/cluster/test_old_disks.py::test_a_site_stops_a_pool_that_has_started_from_a_snapshot[True]`.

**Cost.** One more request every 25 s from each waiting site, without a metadata read.

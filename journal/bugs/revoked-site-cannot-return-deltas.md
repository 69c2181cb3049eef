# A revoked site could not return its deltas after a restore

**Found by:** a model testing the operator's tools. An earlier lead had named it, and its first review wrongly kept the limit.

**How it showed.** A site was revoked after the backup, and its daemon kept running. After a restore, none of the 8 rounds between the backup and the revocation replayed.

**Cause.** The nodes refused its key for `lost-blobs`. And the site searched only after a new epoch, which a revoked key does not see once the pool serves.

**Fix.** Both endpoints admit a revoked or replaced key. It can store only a blob whose hash a report names for its site. A replaced key gets only the rounds whose commitment it has signed, so it learns nothing about its successor.
At each retry, about once a minute, a refused daemon asks about its newest round. A loss there, or the daemon's start, begins a search of all kept rounds.

**Tests.** `tests/node/cluster/test_round_copies.py::test_revoked_and_replaced_keys_return_only_their_own_deltas`. The access tables in `test_route_access.py`, `test_route_guards.py` and `test_access.py` now expect these two endpoints to admit that key.

**Cost.** A stolen and revoked key can list its site's lost blobs, and have the nodes read older reports, within the limit for requests with revoked keys.
If the newest round is intact and an older one is lost, the daemon must be restarted.

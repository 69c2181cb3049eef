# A queue of dashboard pages outlived its etcd revision

**Found by:** a model testing the fix of [the slow status](slow-status-with-lost-region.md), which caused it. No release has it.

**How it showed.** Three nodes with 4,000 sites got 120 requests for `/dashboard/sites` at once, each of which takes 0.4 s.
40 were served. Then one every 5 s got 503, "required revision has been compacted", and 65 were still waiting after 100 s.

**Cause.** A request reads at one revision, and etcd keeps 10 to 20 s of history. A page takes its revision before it waits for the page lock.
The gateway repeated the refused read for 5 s, during which the page held the lock, so every later page's revision expired too.

**Fix.** The gateway does not repeat that error, and the snapshot continues at the current revision, which a linearizable read gives. All 120 pages are served in 36 s.
Taking the revision after the lock would not have covered a request that waits for a slow archive.

**Cost.** A request that lasts over 10 s can mix two revisions, as every request of 0.5.0 could.

**Test.** `test_snapshot_replaces_a_compacted_revision_without_a_retry`.

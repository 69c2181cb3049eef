# No round opened while invited sites joined

`limits 4` of 0.5.0. **Found by:** a model testing large pools.

**How it showed.** With 8,000 invited sites, of which two a second joined, no round opened for 90 s. Each attempt left 4 MB in round 0, which nothing collects.

**Cause.** A join changed `membership_version`, which an opening reads first and compares last, about 1.5 s later. Each attempt stored its roster and its padded proof before it asked for signatures.

**Fix.** A join changes `join_version` instead, which only the nodes' caches of the members compare. An opening omits a later join, as it omits a key rotation, and the next round has that site.
An attempt stores its blobs only once the second region has signed, so an outage of the other regions leaks nothing either.

**Tests.** `tests/node/test_member_writes.py::test_join_fails_no_opening_in_progress_but_outdates_each_cached_member_list` and `tests/node/test_opener.py`

The case then had 8 openings in 90 s. Each kept its roster and its proof, 37 MB in all, which replay needs.

**Cost.** One metadata record, and one more read beside that of `membership_version`.

**What remains.** A signed attempt that then loses to an administrator's change, to another node or to a crash still leaves its roster and its proof. No site can cause that, but nothing collects them.
`test_opening_that_fails_at_its_commit_leaves_no_roster` is the expected failure.

**An attempt that failed.** `experiments/opening_recheck.patch` compares the members' version and the round again just before the blobs are stored. `experiments/unused_rosters.py` enrolls four sites a second for 20 s beside 2,000 members, on three nodes and three busy cores.
It left 4 and 3 unused blobs (2.7 and 1.9 MB) without the patch, and 5 and 7 (3.0 and 4.1 MB) with it, in alternating runs. The guess was that the signature takes most of an attempt. The check cannot cover the writes and the commit, and probably lets the next attempt start sooner.

| Option, not built | Why not |
|---|---|
| The failed attempt deletes its blobs | They are named by their content. The winning attempt, an earlier round or a later one can have the same roster, and no lock orders a deletion and another node's write. |
| Maintenance collects the records of round 0 that no report names | Round 0 also has configurations that are uploaded and not yet in the settings, and the rosters of lost rounds that the sites may return. A wrong deletion ends replay, to save 0.6 kB a member. |
| Commit first, and store the blobs afterwards | A crash between the two leaves an open round without its roster. |

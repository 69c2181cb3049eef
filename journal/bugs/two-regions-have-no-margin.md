# A pool with two working regions has no margin

**Open.** Found by a model that read the manual (`known 51` of 0.5.0). It has no expected failure, since serving with one region would break the promise that two regions check each revision.

**How it shows.** If one of the two regions is lost or computes wrongly, no round ends and no revision is served. A node whose disk precedes a key rotation counts as lost until the root key certifies it.

**Cause.** Every decision needs two regions' signatures.

**What changed.** The remedies no longer deadlock: [a move and an abort](move-deadlocks-two-regions.md) work with one region.

**An attempt that failed.** `experiments/two_nodes_sign.patch` lets two nodes of one region stand for the lost one, which is the least that a site must accept for such a pool to continue.
With regions of 2 + 1 real nodes, a site then accepted a forgery signed with one region's stolen keys (`test_site_refuses_whatever_one_region_or_a_revoked_key_has_signed`), and all four kinds of decision verified with one region's keys. The nodes' side was therefore not built.

**Why no fix exists.** A region that forges, and keeps the other from answering, sends a site the same bytes as one whose partner is lost. Only the root can tell them apart, with `reconcile --allow-one-region` after a removal.
Likewise, a disk from before a rotation holds exactly what a thief of that disk holds. Whatever lets it regain a certified key without the root undoes the rotation.

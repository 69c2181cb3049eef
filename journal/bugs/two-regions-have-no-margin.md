# A pool with two working regions has no margin

**Open.** Found by a model that read the manual (`known 51` of 0.5.0). It has no expected failure, since serving with one region would break the promise that two regions check each revision.

**How it shows.** If one of the two regions is lost or computes wrongly, no round ends and no revision is served. A node whose disk precedes a key rotation counts as lost until the root key certifies it.

**Cause.** Every decision needs two regions' signatures.

**What changed.** The remedies no longer deadlock: [a move and an abort](move-deadlocks-two-regions.md) work with one region.

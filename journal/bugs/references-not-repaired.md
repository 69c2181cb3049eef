# Reference deltas of expired rounds were never repaired, recoded or counted

**Found by:** a model testing the stored data, and a model testing the operator's tools (`core 2` and `operator 2` of 0.5.0).

**How it showed.** With a retention and an absent site, two successive empty disks or a plain `remove-node` lost a delta that the retained rounds combine. The
status said "Nothing is lost".

**Cause.** Deletion spared the references, but repair and the margin had their own rule, which dropped every submission of an expired round.

**Fix.** Both use `RetentionWindow.is_needed`. [The redesign](../needed-blobs.md) has the details.

**Test.** `tests/storage/blobs/test_references.py`, and `tests/node/cluster/test_reference_campaign.py` on real nodes

**Cost.** A pool whose references 0.5.0 has lost now reports them, until its retained rounds no longer read them.

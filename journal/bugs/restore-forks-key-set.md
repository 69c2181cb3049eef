# A restore with an outdated root key file locked every site out

**Found by:** a model testing the operator's tools (`operator 3` of 0.5.0).

**How it showed.** The backup and the offline copy preceded one key change, or the restore was run twice from `pool/`. `reconcile` signed a second key set 2. All sites ran and were reported as missing, and the advised `--abandon-sites` gave up final revisions.

**Cause.** The root continued the newest chain that it knew. A site sends its chain only to a node with a lower version, and ignores another chain of its own version. Both key sets had a different data key 2, so a later key set made the sites' logs unreadable.

**Fix.** Restored nodes collect each member's chain before they give it theirs, and the root merges a fork. See [the design](../forked-key-sets.md).

**Test.** `tests/administration/test_outdated_root_key.py::test_restore_with_an_outdated_file_resumes_at_the_head`

**Cost.** One more request and one upload of the chain for each site and API worker in a recovery, while the newest key set is a restore's. Sites of 0.5.0 need no change.

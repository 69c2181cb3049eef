# `replace-node` silently wrote an unconfirmed `archive_url`

**Found by:** a model testing the operator's tools.

**How it showed.** It was a lead from reading. On real programs, only the installed nodes had an archive, and the command ran while the pool was down. The new node had none. The pool reported 29 lost blobs and a replay failed with `not_found`, but no archived object was deleted.

**Cause.** The command compares the setting only with a running node's, and a node without an archive took evicted blobs for lost.

**Fix.** The command must work without a pool, so it names the unconfirmed setting in a warning. Since a separate change, the nodes compare their archives. After it the same case reported no loss, and `pool status` named the two nodes that differ. The node without an archive still answered `not_found` for a blob that no node holds. It now answers `unavailable` while another node has an archive, so the client asks that one.

**Test.** `tests/administration/test_node_replacement.py::test_replacement_names_an_archive_that_no_node_has_confirmed`, `tests/node/cluster/test_mixed_archives.py::test_node_without_the_archive_leaves_an_absent_blob_to_the_others`.

**Cost.** One metadata read for each `not_found` of a node without an archive. Until its setting is corrected, such a node cannot read evicted blobs. A wrong archive has [its own entry](wrong-archive-answers-not-found.md).

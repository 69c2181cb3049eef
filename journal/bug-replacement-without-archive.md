# `replace-node` silently wrote an unconfirmed `archive_url`

**Found by:** a model testing the operator's tools.

**How it showed.** It was a lead from reading. On real programs, only the installed nodes had an archive, and the command ran while the pool was down. The new node had none. The pool reported 29 lost blobs and a replay failed with `not_found`, but no archived object was deleted.

**Cause.** The command compares the setting only with a running node's, and a node without an archive took evicted blobs for lost.

**Fix.** The command must work without a pool, so it names the unconfirmed setting in a warning. Since a separate change, the nodes compare their archives. With both, the same case reported no loss, `pool status` named the two nodes that differ, and the replay matched.

**Test.** `tests/administration/test_node_replacement.py::test_replacement_names_an_archive_that_no_node_has_confirmed`.

**Cost.** None. Until its setting is corrected, that node cannot read evicted blobs.

# While a node is down, a site's replay fails at an expired round (open)

- **Found by** a model testing the fix of [bug-expired-open-round-fails-site-replay.md](bug-expired-open-round-fails-site-replay.md).
- **How it shows:** with retention and one of three nodes down, `coframe replay` exits 1 with `2 of 3 nodes answered, with 0 pieces`. With all nodes, or with a `--first-round` after the expired rounds, it exits 0.
- **Cause:** a node replies `not_found` only if all nodes answer, and a site's replay counts only that reply as a deleted blob.
- **No fix was tried.** [The backup's check](bug-backup-with-missing-blobs-and-node-down.md) would have to run in each replay process, and only for sites: `not_found` ends an auditor's `--follow`.
- **Test:** an expected failure in `tests/administration/test_open_reports.py`.

# A site directory restored during an audit forgets its answered seeds

**IDs:** model 15. **Found by:** a model listing what the journal and the manual admit. **Status:** open.

The site then answers a second challenge. Only nodes that lie would send one, since an answer is durable before the next challenge.

The directory is the site's only memory, and a restored snapshot equals a crash at that instant, after which the site must resume. Comparing inodes or change times was rejected: it misses snapshots, and costs the audit after a move or a `chown`. A fix needs a monotonic counter outside the directory.

**Test, expected to fail.** `tests/site/test_limits.py::test_directory_that_is_restored_during_an_audit_refuses_a_second_challenge`

# A site directory restored during an audit forgets its answered seeds

**IDs:** model 15. **Found by:** a model listing what the journal and the manual admit. **Status:** fixed in format version 5, by [verifiable challenges](../verifiable-challenges.md).

The site then answers a second challenge. Only nodes that lie would send one, since an answer is durable before the next challenge.

**Cause.** A restored snapshot equals a crash at that instant, and the site cannot check a seed, which depends on the round's unreleased secret. So a site that resumes after a crash
also answers after a restore, unless something outside the snapshot remembers the seeds.

| Attempt | Result |
|---|---|
| A restarted site refuses every seed that it has not recorded | The test below passed. All 5 tests of a restart during an audit that were run failed: each such restart becomes an offense. Reverted. |
| A second record of the seeds outside the site's directory | The test passed while that record survived, and failed once it was lost too, as with a machine's snapshot or a new disk. The systemd unit also lets a site write nowhere else. Reverted. |
| Comparing inodes or change times | Not built. It misses snapshots, and costs the audit after a move or a `chown`. |

**What would fix it.** Seeds that the site can verify, such as those of a verifiable random function, or of nonces to which the round's record commits. The site would then need no memory.
That changes `derive_challenge_seed`, which replay repeats, and so needs a new round format.

**Test.** `tests/site/test_limits.py::test_directory_that_is_restored_during_an_audit_refuses_a_second_challenge`

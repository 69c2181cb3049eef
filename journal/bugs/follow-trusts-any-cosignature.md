# `replay --follow` trusted any `cosignature.json`

**IDs:** site 12. **Found by:** a model testing the site.

**How it showed.** It exited 0 with a wrong `--pool-key`, and for a site whose head the pool had lost.

**Cause.** Every role resumed after the file's round, and all checks were inside the loop.

**Fix.** `resume_replay` first checks the pool key. Only an auditor resumes, from a file with its own name and a valid signature, once the chain is seen to have that head.

**Test.** `tests/administration/test_delta_access.py::test_follow_trusts_only_an_auditors_own_cosignature`

**Cost.** A site's `--follow` starts at `--first-round` each time.

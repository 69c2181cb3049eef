# Damage that a site cannot restore still costs it an audit (open)

**Found by:** the models that wrote and tested [the repair](bug-damaged-trace-suspends-site.md).

**How it shows.** A site that restarts during its audit gets an `audit_timeout`, which is an offense, if:

- `credentials.json` is damaged;
- two files that it needs are damaged;
- several segments of `tensors.bin` are damaged, and training again exceeds `challenge_timeout_s` (74 CPU-seconds for `full` at 500 steps).

A file that changes while one answer is being computed can still fail the audit. A lost newest seed of a round that 0.3.0 began has no copy, so the site would accept another.

**Cause.** One parity restores one segment. The key exists once.

**Considered.** A second copy of the private key would outlive an operator's deletion of `credentials.json`. More parities would each add 82 MB and 0.6 s before the upload for `full`, and only raise the limit.

**Test.** The strict expected failures in `tests/site/test_damaged_round_files.py` and `tests/site/test_damaged_trace.py`, for the three listed cases.

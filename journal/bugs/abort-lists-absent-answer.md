# An abort on full disks listed an answer that had no blob

**How it showed.** Found by reading, and never in a release. Between regions, a small answer is recorded in etcd before its blob is durable. If the disks refused the blob, `pool abort` ignored the refusal, listed the answer, and deleted its only copy with the slots.

**Fix.** The report lists the answers before the first one that does not fit. An aborted delta has no computed verdict, so nothing depends on them. A piece that a node already has needs no space, so no durable answer is omitted.

**Rejected.** Storing the answers in the report's part of the reserve: those of 8,192 sites are twice that part, and the abort would fail. Shortening the slot: the nodes ignore a slot whose progress falls.

**Test.** `tests/node/test_ending.py`.

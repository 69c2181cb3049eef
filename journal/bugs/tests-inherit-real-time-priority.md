# After a test of AV1 video, all later tests ran with real-time priority

- **Found by** a model running the suite on 2 cores.
- **How it showed:** two etcd processes each used a whole core, and no test advanced for 20 minutes, not even to its timeout.
- **Cause:** as root, the SVT-AV1 encoder sets `SCHED_FIFO` on the thread that opens it. Every pool that the same pytest worker started later inherited that. Only the tests encode AV1.
- **Fix:** `tests/conftest.py` restores the policy after each test.
- **Test:** `tests/deployment/test_scheduling_policy.py`, which can fail only as root.
- **Cost:** none.

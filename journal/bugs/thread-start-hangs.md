# A failed allocation in a new thread hung a site or a node's worker

**ID:** second operator 3 and 7. **Found by:** a model testing the operator's tools, with a memory limit that it then removed.

**How it showed.** A running site never answered a recovery again. A node's core worker ended no round, while `/ready` answered 200.

**Wrong guess.** The reports read like [a witness's task that dies](witness-dies-silently.md) and [a worker without a silence timeout](hung-worker-never-restarted.md). With both fixed, both scripts still failed:
the site was still silent, and the worker's timeout, which doubles after each silence, had reached 120 s at the third attempt.

**Cause.** `Thread.start` waits without a timeout until the new thread runs. A thread that cannot allocate its first frame only prints "Exception ignored in thread started by", so the event loop that called `asyncio.to_thread` waits forever.

**Fix.** `coframe site run` and a node's processes exit with code 1 on that report, and their supervisor restarts them. The hook is a queue's `put`, since the failed thread cannot call a Python function.
Starting the executor's threads in advance would have missed every other thread. A program that calls `run_site` keeps its own hook.

**Test.** `tests/concurrency/test_thread_failures.py`

**Cost.** One idle thread in each process.

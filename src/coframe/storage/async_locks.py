"""File locks for coroutines."""

from collections.abc import AsyncIterator
from contextlib import ExitStack, asynccontextmanager
from pathlib import Path

from coframe.concurrency.retries import RetryPolicy, retry_operation
from coframe.storage.files import lock_file

LOCK_RETRY_POLICY = RetryPolicy(0.02)


@asynccontextmanager
async def wait_for_file_lock(path: Path) -> AsyncIterator[None]:
    """Hold ``lock_file``'s lock of ``path``. This polls, because a thread that blocks on a lock cannot be cancelled."""

    async def try_lock() -> None:
        stack.enter_context(lock_file(path, timeout_s=0))

    with ExitStack() as stack:
        await retry_operation(try_lock, LOCK_RETRY_POLICY, TimeoutError)
        yield

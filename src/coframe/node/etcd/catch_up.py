"""The timeout of a new member's catch-up, which must not depend on the size of the database."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path

POLLS_PER_TIMEOUT = 10


def measure_received_bytes(state_directory: Path) -> int:
    """Return the size of the database plus that of the snapshot that etcd is receiving."""
    byte_count = 0
    with suppress(OSError):
        for path in (state_directory / "member" / "snap").iterdir():
            with suppress(OSError):  # etcd renames a complete snapshot, and deletes a failed one.
                byte_count += path.stat().st_size
    return byte_count


@asynccontextmanager
async def limit_catch_up_stall(state_directory: Path, timeout_s: float) -> AsyncIterator[None]:
    """Raise ``TimeoutError`` once the received bytes stop reaching new maxima, so a slow transfer can finish.

    Each maximum allows ``timeout_s`` plus twice the time so far, because a member that replays the log doubles its
    database file in each step. A transfer that keeps failing at the same offset times out.
    """

    async def extend_timeout() -> None:
        max_byte_count, loop = 0, asyncio.get_running_loop()
        started_at = loop.time()
        while True:
            byte_count = await asyncio.to_thread(measure_received_bytes, state_directory)
            if byte_count > max_byte_count and not timeout.expired():
                max_byte_count = byte_count
                timeout.reschedule(loop.time() + timeout_s + 2 * (loop.time() - started_at))
            await asyncio.sleep(timeout_s / POLLS_PER_TIMEOUT)

    try:
        async with asyncio.timeout(timeout_s) as timeout:
            task = asyncio.create_task(extend_timeout())
            try:
                yield
            finally:
                task.cancel()
    except TimeoutError:
        if not timeout.expired():
            raise
        raise TimeoutError(
            f"this node's new member made no progress for at least {timeout_s:g} s; check the speed of its disk, and "
            "that each etcd_peer_port is reachable"
        ) from None

"""The administrator's copy of the pool log. It has each change that a command has reported, whatever the sites have."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path

from coframe.client.log_file import LogFile
from coframe.client.transport import PoolClient
from coframe.client.witness import create_witness
from coframe.protocol.errors import CoframeError
from coframe.protocol.members import Role

SYNC_TIMEOUT_S = 2.0  # The witness continues in the background, so this limits only the delay of the command.
CONCURRENT_SYNC_TIMEOUT_S = 10.0  # For a command that is already running, and whose exit would end the witness.


@asynccontextmanager
async def follow_log(client: PoolClient, directory: Path, is_concurrent: bool) -> AsyncIterator[bool]:
    """Act as a witness during a command, if ``client`` is an administrator's. That answers a recovery.

    A site's commands are no witnesses: they can run on a copy of its credentials, which lacks what it acknowledged.
    Yields whether the witness has found a recovery or a new epoch, and so may have changed the pool's state.
    """
    is_synchronized, has_met_recovery = asyncio.Event(), False

    async def run_witness() -> None:
        nonlocal has_met_recovery
        try:
            if (
                not LogFile(directory, Role.ADMINISTRATOR).path.exists()
                and (await client.get_member()).role != Role.ADMINISTRATOR
            ):
                return
            async with create_witness(client, directory) as witness:
                epoch = witness.get_epoch()
                with suppress(CoframeError):
                    await witness.synchronize_log()
                has_met_recovery = witness.is_recovering or epoch not in (None, witness.get_epoch())
                is_synchronized.set()
                await asyncio.Future()
        except (CoframeError, OSError):
            pass  # The command reports what keeps it from the pool.
        finally:
            is_synchronized.set()

    timeout_s = CONCURRENT_SYNC_TIMEOUT_S if is_concurrent else SYNC_TIMEOUT_S
    task = asyncio.create_task(run_witness())
    try:
        with suppress(TimeoutError):
            await asyncio.wait_for(is_synchronized.wait(), timeout_s)
        yield has_met_recovery
    finally:
        task.cancel()
        await asyncio.wait([task])

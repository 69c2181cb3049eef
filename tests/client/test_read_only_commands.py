"""A read-only command runs while its witness synchronizes the log."""

import asyncio
from unittest.mock import AsyncMock, MagicMock, Mock

from coframe.admin import administrator_log
from coframe.cli import client as command_client


def test_result_is_requested_again_after_a_synchronization_that_outlasts_the_first_request(tmp_path, monkeypatch):
    """Between distant regions, a witness needs more than ``SYNC_TIMEOUT_S`` to give its log to a recovery."""
    witness, has_first_result = MagicMock(is_recovering=True), asyncio.Event()
    witness.__aenter__.return_value, witness.__aexit__.return_value, states = witness, False, ["recovering"]

    async def synchronize_log() -> None:
        await has_first_result.wait()
        for _ in range(100):
            await asyncio.sleep(0)
        states.append("serving")

    async def get_state(_) -> str:
        has_first_result.set()
        return states[-1]

    witness.synchronize_log = synchronize_log
    monkeypatch.setattr(administrator_log, "SYNC_TIMEOUT_S", 0)
    monkeypatch.setattr(administrator_log, "LogFile", Mock())
    monkeypatch.setattr(administrator_log, "create_witness", Mock(return_value=witness))
    monkeypatch.setattr(command_client, "load_credentials", Mock())
    monkeypatch.setattr(command_client, "ensure_pool_founded", AsyncMock())
    monkeypatch.setattr(command_client, "PoolClient", MagicMock())
    monkeypatch.setattr(command_client, "run_with_options", lambda *arguments: asyncio.run(arguments[-1](Mock())))
    assert command_client.run_with_client(tmp_path, get_state, is_read_only=True) == "serving"

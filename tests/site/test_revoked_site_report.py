"""A revoked site's upload to a recovering pool outlasts the session that the pool refuses."""

import asyncio
from unittest.mock import AsyncMock

from coframe.client.credentials import load_credentials
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.pool_log import RecoveryNeeds
from coframe.site import agent, follower
from coframe.site.declaration import load_settings


async def test_refused_session_does_not_cancel_an_upload_in_progress(pool, site_directory, monkeypatch):
    has_started, has_waited, has_supplied = asyncio.Event(), asyncio.Event(), asyncio.Event()

    async def supply_data(*_arguments) -> None:
        has_started.set()
        await has_waited.wait()
        await asyncio.sleep(0.1)  # The session would end meanwhile.
        has_supplied.set()

    async def wait_after_error(_error) -> None:
        await has_started.wait()
        has_waited.set()

    pool.log.begin_recovery()
    pool.log.needs = RecoveryNeeds(1, ())
    site = agent.SiteAgent(site_directory, load_settings(site_directory))
    monkeypatch.setattr(follower, "supply_recovery_data", supply_data)
    monkeypatch.setattr(site, "_connect_site", AsyncMock(side_effect=RefusalError(Reason.UNAUTHENTICATED, "revoked")))
    monkeypatch.setattr(site, "_wait_after_error", wait_after_error)
    await site._run_session(load_credentials(site_directory), AsyncMock())
    assert has_supplied.is_set()

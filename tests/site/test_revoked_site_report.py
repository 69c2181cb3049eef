"""A revoked site's report to a restored pool outlasts the session that the pool refuses."""

import asyncio
from unittest.mock import AsyncMock

from coframe.client.credentials import load_credentials
from coframe.protocol.errors import Reason, RefusalError
from coframe.site import agent
from coframe.site.declaration import load_settings


async def test_refused_session_does_not_cancel_a_report_in_progress(pool, site_directory, monkeypatch):
    has_started, has_waited, has_reported = asyncio.Event(), asyncio.Event(), asyncio.Event()

    async def report_head(*_arguments) -> bool:
        has_started.set()
        await has_waited.wait()
        has_reported.set()
        return True

    async def wait_after_error(_error) -> None:
        await has_started.wait()
        has_waited.set()

    site = agent.SiteAgent(site_directory, load_settings(site_directory))
    monkeypatch.setattr(agent, "report_head", report_head)
    monkeypatch.setattr(site, "_connect_site", AsyncMock(side_effect=RefusalError(Reason.UNAUTHENTICATED, "revoked")))
    monkeypatch.setattr(site, "_wait_after_error", wait_after_error)
    await site._run_session(load_credentials(site_directory), AsyncMock())
    assert has_reported.is_set()

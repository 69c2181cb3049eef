"""``102 Processing`` reaches only a client whose own connection ends at the node."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp.test_utils import make_mocked_request

from coframe.node.api import chain_routes
from coframe.node.api.interim_replies import INTERIM_REPLY, get_interim_interval
from coframe.node.rate_limits import DownloadQueue
from coframe.protocol.members import Member
from coframe.protocol.routing import build_interim_headers
from tests.site.mock_pool import wait_until


@pytest.mark.parametrize(
    ("changes", "expected_s"),
    [
        ({}, 3),
        ({"Connection": "close"}, None),  # What nginx forwards by default.
        ({"Connection": ""}, None),  # And with upstream keepalive.
        ({"Coframe-Interim-Interval": "0"}, None),
    ],
)
def test_interim_interval_applies_to_one_hop(changes, expected_s):
    request = make_mocked_request("PUT", "/", headers=build_interim_headers(3) | changes)
    assert get_interim_interval(request) == expected_s


async def test_queued_download_gets_interim_replies(monkeypatch):
    monkeypatch.setattr(chain_routes, "authorize_read", AsyncMock())
    member, transport = Member("site"), Mock(is_closing=lambda: False)
    path = {"kind": "submission", "round_number": "1", "digest": "0" * 64, "size": "4"}
    request = make_mocked_request("GET", "/", build_interim_headers(1), match_info=path, transport=transport)
    context = Mock(downloads=DownloadQueue())
    context.runtime.blobs.read_blob = AsyncMock(return_value=b"data")
    call = SimpleNamespace(request=request, context=context)
    async with context.downloads.acquire_permit(member, 4):
        abandoned, download = (asyncio.create_task(chain_routes.get_blob(call, member)) for _ in range(2))
        await wait_until(lambda: transport.write.called)
        transport.write.assert_called_with(INTERIM_REPLY)
        abandoned.cancel()
    async with asyncio.timeout(60):
        assert (await download).content_length == 4
        async with context.downloads.acquire_permit(member, 4):
            assert context.runtime.blobs.read_blob.await_count == 1

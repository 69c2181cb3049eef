"""``102 Processing`` reaches only a client whose own connection ends at the node."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer, make_mocked_request

from coframe.client.credentials import Credentials
from coframe.client.transport import ClientOptions, PoolClient
from coframe.node.api import chain_routes, member_routes
from coframe.node.api.interim_replies import INTERIM_REPLY, get_interim_interval, get_queue_timeout
from coframe.node.rate_limits import DownloadQueue
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.members import Member, PoolIdentity
from coframe.protocol.routing import QUEUE_TIMEOUT_HEADER, build_interim_headers
from coframe.protocol.signatures import SigningKey
from tests.release.vectors import GENESIS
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


@pytest.mark.parametrize(
    ("headers", "expected_s"),
    [
        ({QUEUE_TIMEOUT_HEADER: "3"}, 3),
        ({QUEUE_TIMEOUT_HEADER: "3"} | build_interim_headers(3), None),  # It keeps its position in the queue.
        ({QUEUE_TIMEOUT_HEADER: "0"}, None),
        ({}, None),  # A client of an earlier release would take the empty reply for the blob.
    ],
)
def test_queue_timeout_applies_only_without_interim_replies(headers, expected_s):
    assert get_queue_timeout(make_mocked_request("GET", "/", headers=headers)) == expected_s


async def test_download_behind_a_reverse_proxy_outlasts_a_full_queue(monkeypatch):
    monkeypatch.setattr(chain_routes, "authorize_read", AsyncMock())
    member, context, exchanges = Member("site"), Mock(downloads=DownloadQueue()), []
    context.runtime.blobs.read_blob = AsyncMock(return_value=memoryview(b"data"))

    async def handle_download(request):
        return await chain_routes.get_blob(SimpleNamespace(request=request, context=context), member)

    async def handle_readiness(_):
        return web.Response(text="ready\n")

    async def replace_connection_header(request, send_request):
        request.headers["Connection"] = "close"  # As nginx does.
        return await send_request(request)

    application = web.Application()
    application.router.add_get("/v1/blobs/{kind}/{round_number}/{digest}/{size}", handle_download)
    application.router.add_get("/ready", handle_readiness)
    options = ClientOptions(retry_timeout_s=0, observer=exchanges.append, middlewares=[replace_connection_header])
    async with TestServer(application) as server:
        key = SigningKey.generate()
        identity = PoolIdentity(key.public_key, (f"http://127.0.0.1:{server.port}",), None)
        async with PoolClient(Credentials(identity, member.name, key), options) as client:
            client.connection.idle_timeout_s = 5.0
            async with context.downloads.acquire_permit(member, 4):
                download = asyncio.create_task(client.download_blob(describe_blob(BlobKind.SUBMISSION, 1, b"data")))
                await wait_until(lambda: download.done() or len(exchanges) >= 6)
            assert await download == b"data"
    assert [exchange.status for exchange in exchanges] == [202] * (len(exchanges) - 1) + [200]


async def test_key_that_is_revoked_while_its_download_is_queued_gets_no_blob(monkeypatch):
    monkeypatch.setattr(chain_routes, "authorize_read", authorize_read := AsyncMock())
    member, context = Member("auditor"), Mock(downloads=DownloadQueue())
    context.runtime.blobs.read_blob = AsyncMock(return_value=b"data")
    path = {"kind": "submission", "round_number": "1", "digest": "0" * 64, "size": "4"}
    call = SimpleNamespace(request=make_mocked_request("GET", "/", match_info=path), context=context)
    async with context.downloads.acquire_permit(member, 4):
        download = asyncio.create_task(chain_routes.get_blob(call, member))
        await wait_until(lambda: authorize_read.await_count)
        authorize_read.side_effect = RefusalError(Reason.UNAUTHENTICATED, "the key was revoked")
    with pytest.raises(RefusalError, match="revoked"):
        await download


async def test_slow_read_of_weights_sends_interim_replies():
    has_replied, call = asyncio.Event(), Mock()
    call.request.headers = build_interim_headers(1)
    call.request.transport.is_closing.return_value = False
    call.request.transport.write.side_effect = lambda _: has_replied.set()
    call.context.runtime.blobs.get_local_path = lambda _: has_replied.wait()
    await member_routes._require_weights(call, GENESIS.weights)
    call.request.transport.write.assert_called_with(INTERIM_REPLY)

"""The admission of the uploads to a restored pool."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from coframe.node.api import restore_routes
from coframe.node.api.interim_replies import INTERIM_REPLY
from coframe.protocol.errors import UnavailableError
from coframe.protocol.members import Member
from coframe.protocol.routing import build_interim_headers

LARGE_SIZE = restore_routes.MAX_BODY_SIZE + 1


@pytest.fixture(autouse=True)
def expire_timeouts(monkeypatch):
    monkeypatch.setattr(restore_routes, "UPLOAD_GRACE_PERIOD_S", 0)
    monkeypatch.setattr(restore_routes, "MIN_UPLOAD_BYTES_PER_S", float("inf"))


async def send_upload(name: str, size: int, is_complete: asyncio.Event) -> None:
    call = Mock(public_key=name, request=Mock(content_length=size))
    async with restore_routes._admit_upload(call, Member(name)):
        await is_complete.wait()


async def test_slow_uploads_complete_but_only_one_holds_a_permit_without_a_timeout():
    is_complete = asyncio.Event()
    small, first, second = (
        asyncio.create_task(send_upload(name, size, is_complete))
        for name, size in [("small", 1), ("first", LARGE_SIZE), ("second", LARGE_SIZE)]
    )
    with pytest.raises(UnavailableError):
        await second
    is_complete.set()
    await asyncio.gather(small, first)
    await send_upload("second", LARGE_SIZE, is_complete)


@pytest.mark.parametrize("handler", [restore_routes.put_weights, restore_routes.record_checkpoint])
async def test_slow_body_gets_interim_replies(monkeypatch, handler):
    monkeypatch.setattr(restore_routes, "_create_reconciliation", lambda _: AsyncMock())
    has_replied = asyncio.Event()
    call = Mock(request=Mock(content_length=1, headers=build_interim_headers(1)))
    call.request.transport.is_closing.return_value = False
    call.request.transport.write.side_effect = lambda _: has_replied.set()
    call.read_body = call.read_message = lambda *_: has_replied.wait()
    await asyncio.wait_for(handler(call, Member("site")), 30)
    call.request.transport.write.assert_called_with(INTERIM_REPLY)

"""The admission of the uploads to a recovering pool."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from coframe.node import rate_limits
from coframe.node.api import recovery_routes
from coframe.node.api.interim_replies import INTERIM_REPLY
from coframe.node.rate_limits import UploadPermits
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.errors import UnavailableError
from coframe.protocol.members import Member
from coframe.protocol.pool_log import RecoveryNeeds
from coframe.protocol.routing import build_interim_headers

LARGE_SIZE = rate_limits.MAX_UNQUEUED_UPLOAD_SIZE + 1


@pytest.fixture(autouse=True)
def expire_timeouts(monkeypatch):
    monkeypatch.setattr(rate_limits, "UPLOAD_GRACE_PERIOD_S", 0)
    monkeypatch.setattr(rate_limits, "MIN_UPLOAD_BYTES_PER_S", float("inf"))


async def send_upload(permits: UploadPermits, name: str, size: int, is_complete: asyncio.Event) -> None:
    async with permits.admit_upload(name, size, is_member=True):
        await is_complete.wait()


async def test_slow_uploads_complete_but_only_one_holds_a_permit_without_a_timeout():
    is_complete, permits = asyncio.Event(), UploadPermits()
    small, first, second = (
        asyncio.create_task(send_upload(permits, name, size, is_complete))
        for name, size in [("small", 1), ("first", LARGE_SIZE), ("second", LARGE_SIZE)]
    )
    with pytest.raises(UnavailableError):
        await second
    is_complete.set()
    await asyncio.gather(small, first)
    await send_upload(permits, "second", LARGE_SIZE, is_complete)


@pytest.mark.parametrize("handler", ["upload_weights", "upload_headers", "upload_log"])
async def test_slow_body_gets_interim_replies(monkeypatch, handler):
    class BodyEndedError(Exception):
        pass

    async def read_body(*_):
        await has_replied.wait()
        raise BodyEndedError

    has_replied, weights = asyncio.Event(), describe_blob(BlobKind.REVISION, 1, b"weights")
    monkeypatch.setattr(recovery_routes, "_get_needs", AsyncMock(return_value=RecoveryNeeds(1, (weights,))))
    call = Mock(request=Mock(content_length=1, headers=build_interim_headers(1), match_info={"digest": weights.digest}))
    call.context.recovery_uploads = UploadPermits()
    call.context.ledger.log.state.is_serving = False
    call.request.transport.is_closing.return_value = False
    call.request.transport.write.side_effect = lambda _: has_replied.set()
    call.read_body = call.read_message = read_body
    with pytest.raises(BodyEndedError):
        await asyncio.wait_for(getattr(recovery_routes, handler)(call, Member("site")), 30)
    call.request.transport.write.assert_called_with(INTERIM_REPLY)

"""A site whose missing updates the pool does not serve downloads the whole model."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from coframe.node.api.blob_access import _is_readable_round_blob
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.rounds import Refusal
from coframe.site.follower import PoolFollower
from tests.release.vectors import REVISION_4


@pytest.mark.parametrize("reason", [Reason.NOT_FOUND, Reason.FORBIDDEN, Reason.UNAVAILABLE])
async def test_site_downloads_the_model_if_an_old_update_is_refused(reason):
    async def download_update(_):
        while reason.is_retryable:  # As in the client, which retries without a timeout.
            await asyncio.sleep(0.01)
            follower.pool.connection.lasting_failure.set()
        raise RefusalError(reason, "refused")

    follower, head = PoolFollower.__new__(PoolFollower), Mock()
    follower.pool = AsyncMock(connection=SimpleNamespace(lasting_failure=asyncio.Event()))
    follower.pool.get_round.return_value.record.message.round_number = 9
    follower.weights, follower._prefetch, follower.options = AsyncMock(), None, Mock(max_disk_bytes=None)
    follower.get_head, follower._download_update = lambda: head, download_update
    follower._find_update_chain = lambda _: [REVISION_4, head]
    async with asyncio.timeout(30):
        await follower.synchronize_weights(head.weights)
    follower.weights.download_weights.assert_awaited_once_with(follower.pool, head.weights)


async def test_update_of_a_lost_round_is_not_restricted():
    """So a site of any release gets the update, or `not_found`."""
    ended = Mock(result=Mock(skip=Refusal(Reason.ROUND_LOST, "")), submissions={})
    ended.report.list_weight_blobs.return_value = []
    context = AsyncMock()
    context.records.get_ended_round.return_value, context.records.get_revision.return_value = ended, REVISION_4
    context.records.get_config.return_value.has_open_deltas = False
    assert await _is_readable_round_blob(context, None, Mock(), REVISION_4.update)
    assert not await _is_readable_round_blob(context, None, Mock(), REVISION_4.config)

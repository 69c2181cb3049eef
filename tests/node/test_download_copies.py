"""Which downloads leave a copy on a node that lacks the blob."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from coframe.node.api import chain_routes
from coframe.protocol.blobs import BlobKind
from coframe.storage.blobs import StorageOptions
from tests.storage.blobs.store_cluster import StoreCluster, create_blob


@pytest.mark.parametrize(
    ("round_number", "is_base", "expected_holders"), [(4, False, {1}), (4, True, {0, 1}), (5, False, {0, 1})]
)
async def test_only_a_revision_in_use_is_copied(tmp_path, monkeypatch, round_number, is_base, expected_holders):
    monkeypatch.setattr(chain_routes, "authorize_read", AsyncMock())
    cluster = StoreCluster(tmp_path, 3, StorageOptions())
    blob, data = create_blob(100_000, kind=BlobKind.REVISION, round_number=round_number)
    record = SimpleNamespace(base_weights=blob if is_base else None, best_weights=None)
    state = SimpleNamespace(head=SimpleNamespace(round_number=5, update=None), record=record)
    context = MagicMock(view=SimpleNamespace(state=state))

    async def handle_download(request):
        return await chain_routes.get_blob(SimpleNamespace(request=request, context=context), None)

    application = web.Application()
    application.router.add_get("/{kind}/{round_number}/{digest}/{size}", handle_download)
    try:
        for node in range(3):
            await cluster.start_node(node)
        context.runtime.blobs = cluster.stores[0]
        await cluster.stores[1].put_local(BlobKind.REVISION, round_number, data)
        async with TestClient(TestServer(application)) as client:
            response = await client.get(f"/revision/{round_number}/{blob.digest}/{blob.size}")
            assert await response.read() == data
        assert cluster.get_holdings(blob).keys() == expected_holders
    finally:
        await cluster.close()

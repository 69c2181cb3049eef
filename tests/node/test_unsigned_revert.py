"""A revert that no administrator has signed applies only if the newer weights are known to be lost."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from coframe.node.rounds.opening_inputs import InputReader
from coframe.node.state.archives import POOL_MARKER_KEY, PoolMarker
from coframe.protocol.api import PoolSettings
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.errors import UnavailableError
from coframe.storage.blobs import StorageOptions
from tests.protocol.test_snapshots import create_linear_chain
from tests.storage.blobs.store_cluster import StoreCluster


async def test_unreadable_weights_justify_a_revert_only_if_a_majority_lacks_them(tmp_path, monkeypatch):
    revisions, cluster = create_linear_chain(2), StoreCluster(tmp_path, 3, StorageOptions())
    records = SimpleNamespace(get_revision=AsyncMock(side_effect=lambda _, number: revisions[number]))
    records.get_latest_report = AsyncMock(return_value=None)
    state, config = SimpleNamespace(head=revisions[1], round_number=1), describe_blob(BlobKind.RECORD, 0, b"")
    arguments = state, PoolSettings(config, revert_to=0), PoolSettings(config)
    try:
        await cluster.start_node(0)
        await cluster.start_node(1)
        metadata = AsyncMock(
            get_prefix=AsyncMock(return_value={POOL_MARKER_KEY: PoolMarker("0" * 32, 1).name.encode()})
        )
        runtime = SimpleNamespace(blobs=cluster.stores[0], metadata=metadata, identity=SimpleNamespace(pool_id=""))
        reader = InputReader(runtime, SimpleNamespace(log=None), records, AsyncMock())
        assert (await reader._check_settings(*arguments)).revert_to == 0
        with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="another archive"):
            archive = AsyncMock(list_markers=AsyncMock(return_value=set()))
            patch.setattr(cluster.stores[0], "archive", archive)
            await reader._check_settings(*arguments)
        await cluster.stop_node(1)
        with pytest.raises(UnavailableError, match="1 of 3 nodes answered"):
            await reader._check_settings(*arguments)
    finally:
        await cluster.close()

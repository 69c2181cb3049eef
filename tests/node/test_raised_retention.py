"""A retention that is raised in the restart that upgrades a node of 0.3.0."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from coframe.node.state.retention import RETENTION_PREFIX
from coframe.node.workers.maintenance_worker import LedgerCatalog
from tests.node.test_ledger_catalog import read_no_references


@pytest.mark.parametrize("retention_round_count", [0, 100])
async def test_rounds_that_an_earlier_release_expired_count_as_deleted(retention_round_count):
    records = {f"{RETENTION_PREFIX}0": b"2"}
    metadata = SimpleNamespace(
        read_change_token=AsyncMock(side_effect=object),
        get=AsyncMock(side_effect=records.get),
        get_prefix=AsyncMock(
            side_effect=lambda prefix: {key: records[key] for key in records if key.startswith(prefix)}
        ),
        transact=AsyncMock(side_effect=lambda _, puts: records.update(puts)),
    )
    options = Mock(archive_url="", retention_round_count=retention_round_count)
    for ended_round_number in (9, 12):
        blobs = Mock(peers=Mock(node_index=0, node_count=1), options=options, archive=None)
        catalog = LedgerCatalog(metadata, blobs)
        catalog._ledger = AsyncMock(get_settings=AsyncMock(return_value=Mock(revert_to=None)))
        catalog._open_snapshot = AsyncMock(return_value=(metadata, catalog._ledger))
        catalog._ledger.get_state.return_value = Mock(ended_round_number=ended_round_number, record=None)
        catalog._list_config_blobs = AsyncMock(return_value=[])
        catalog._references._read_references = read_no_references
        progress = await catalog.get_progress()
        assert (progress.undeleted.expired_round, progress.window.expired_round) == (7, 0)

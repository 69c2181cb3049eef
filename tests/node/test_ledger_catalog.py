"""What the catalog lets maintenance delete although no current report omits it."""

from contextlib import AsyncExitStack
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from coframe.node.state.ledger import Ledger, RoundState
from coframe.node.state.retention import EXPIRED_ROUND_KEY, RETENTION_PREFIX
from coframe.node.workers import maintenance_worker
from coframe.node.workers.maintenance_worker import LedgerCatalog
from coframe.protocol.errors import Reason
from coframe.protocol.retention_window import RetentionWindow
from coframe.protocol.rounds import Refusal
from coframe.storage.metadata.sqlite import SqliteStore, create_database
from tests.node.pool_keys import NODE_KEYS
from tests.release.vectors import ADMINISTRATOR, GENESIS, RECORD_4, REVISION_4


async def read_no_references(round_number: int):
    return SimpleNamespace(window=RetentionWindow(round_number - 1), next_blobs=frozenset())


@pytest.mark.parametrize(
    ("phases", "is_pending", "expected"),
    [
        (("closed", "closed"), False, {"payload", "answer"}),
        (("closed", "closed"), True, None),
        (("open", "closed"), False, None),  # A delta may have been saved after the listing.
        (("closed", "ended"), False, None),  # The listing may have followed the deletion of the slots.
    ],
)
async def test_only_a_sealed_round_lists_its_submissions(phases, is_pending, expected):
    remaining_phases, commitment = iter(phases), SimpleNamespace(message=SimpleNamespace(payload="payload"))

    async def get_state():
        return SimpleNamespace(round_number=1, phase=next(remaining_phases))

    async def list_slots(_):
        return [SimpleNamespace(commitment=commitment, answers=["answer"], is_pending=is_pending)]

    catalog = LedgerCatalog(None, None)
    catalog._ledger = SimpleNamespace(get_state=get_state, list_slots=list_slots)
    assert await catalog.list_sealed_blobs(1) == expected


@pytest.mark.parametrize(
    ("reason", "expected"), [(Reason.ROUND_LOST, {"payload of own"}), (Reason.ROUND_ABORTED, set())]
)
async def test_only_this_pools_report_of_a_lost_round_names_submissions(monkeypatch, reason, expected):
    async def read_report(pool_key):
        record = SimpleNamespace(pool=pool_key, round_number=1)
        return SimpleNamespace(record=record, list_submitted_blobs=lambda: [f"payload of {pool_key}"])

    async def get_result(_):
        return SimpleNamespace(skip=Refusal(reason, ""))

    async def get_state():
        return SimpleNamespace(require_record=lambda: SimpleNamespace(pool="own"))

    monkeypatch.setattr(maintenance_worker, "decode_message", lambda report, _: report)
    catalog = LedgerCatalog(None, SimpleNamespace(read_blob=read_report))
    catalog._ledger = SimpleNamespace(get_state=get_state, get_result=get_result)
    assert await catalog.list_lost_submissions(1, {"own", "other"}) == expected


async def list_blobs_in_use(record, revert_to=None):
    metadata = AsyncMock(get=AsyncMock(return_value=None), get_prefix=AsyncMock(return_value={}))
    blobs = Mock(peers=Mock(node_index=0, node_count=1), options=Mock(archive_url="", retention_round_count=0))
    catalog = LedgerCatalog(metadata, blobs)
    catalog._ledger = AsyncMock(get_settings=AsyncMock(return_value=Mock(revert_to=revert_to)))
    catalog._open_snapshot = AsyncMock(return_value=(metadata, catalog._ledger))
    catalog._ledger.get_state.return_value = RoundState("ended", REVISION_4, record)
    catalog._ledger.get_revision.side_effect = lambda number: Mock(weights=f"weights {number}")
    catalog._list_config_blobs = AsyncMock(return_value=[])
    catalog._references._read_references = read_no_references
    return (await catalog.get_progress()).blobs_in_use


async def test_best_revision_from_before_a_pending_revert_is_in_use():
    """Retention would otherwise delete the weights that the round after a cancellation needs."""
    assert {"weights 5", "weights 8"} <= await list_blobs_in_use(RECORD_4, revert_to=5)


async def test_best_revisions_own_weights_are_in_use_beside_their_widening():
    """Each opening widens them again, and a recovery waits for them."""
    assert "weights 3" in await list_blobs_in_use(replace(RECORD_4, best_revision=3))


@pytest.mark.parametrize(
    ("counts", "expected"),
    [((2, None, None), 0), ((2, 5, None), 0), ((2, 0, None), 0), ((2, 5, 3), 5)],
)
async def test_nothing_expires_until_every_node_has_published_its_retention(counts, expected):
    """None is a node that has not run yet."""
    records = {}
    metadata = SimpleNamespace(
        read_change_token=AsyncMock(side_effect=object),
        get=AsyncMock(side_effect=records.get),
        get_prefix=AsyncMock(
            side_effect=lambda prefix: {key: records[key] for key in records if key.startswith(prefix)}
        ),
        transact=AsyncMock(side_effect=lambda _, puts: records.update(puts)),
    )
    for index in [*(index for index, count in enumerate(counts) if count is not None), 0]:
        blobs = Mock(
            peers=Mock(node_index=index, node_count=3),
            options=Mock(archive_url="", retention_round_count=counts[index]),
            archive=None,
        )
        catalog = LedgerCatalog(metadata, blobs)
        catalog._ledger = AsyncMock(get_settings=AsyncMock(return_value=Mock(revert_to=None)))
        catalog._open_snapshot = AsyncMock(return_value=(metadata, catalog._ledger))
        catalog._ledger.get_state.return_value = Mock(ended_round_number=9, record=None)
        catalog._list_config_blobs = AsyncMock(return_value=[])
        catalog._references._read_references = read_no_references
        progress = await catalog.get_progress()
    assert progress.retention_round_count == expected
    assert progress.undeleted.expired_round == progress.window.expired_round


async def test_rounds_that_expired_before_a_replacement_with_retention_0_are_not_lost():
    """Three nodes with a retention of 3 have deleted 6 of 9 rounds. Then node 2 was replaced."""
    records = {f"{RETENTION_PREFIX}{index}": value for index, value in enumerate([b"3", b"3", b"0"])}
    metadata = AsyncMock(
        get=AsyncMock(side_effect={EXPIRED_ROUND_KEY: b"6"}.get),
        get_prefix=AsyncMock(side_effect=lambda prefix: dict(records) if prefix == RETENTION_PREFIX else {}),
    )
    blobs = Mock(peers=Mock(node_index=2, node_count=3), options=Mock(archive_url="", retention_round_count=0))
    catalog = LedgerCatalog(metadata, blobs)
    catalog._ledger = AsyncMock(get_settings=AsyncMock(return_value=Mock(revert_to=None)))
    catalog._open_snapshot = AsyncMock(return_value=(metadata, catalog._ledger))
    catalog._ledger.get_state.return_value = Mock(ended_round_number=9, record=None)
    catalog._list_config_blobs = AsyncMock(return_value=[])
    catalog._references._read_references = read_no_references
    assert (await catalog.get_progress()).undeleted.expired_round == 6


@pytest.mark.parametrize(
    ("archive_urls", "is_space_requested", "expected"),
    [
        (("/mnt/a", "/mnt/a", ""), True, (False, True)),
        (("s3://a", "s3://b", "s3://a"), False, (False, True)),
        (("s3://a", "s3://a/", "s3://a"), False, (True, False)),
        (("/mnt/a", "/mnt/b", "/mnt/a"), False, (True, False)),
        (("/mnt/a", "/mnt/a", None), True, (False, True)),
        (("/mnt/a", "/mnt/a", None), False, (False, False)),
        (("", "/mnt/a", "/mnt/a"), False, (False, True)),
    ],
)
async def test_node_evicts_only_while_all_nodes_publish_its_archive(archive_urls, is_space_requested, expected):
    """None is a node that publishes nothing. ``expected`` has node 0's ``may_evict``, and whether it has a conflict."""
    progress = await fetch_first_progress(archive_urls, is_space_requested)
    assert (progress.may_evict, progress.archive_conflict is not None) == expected


async def fetch_first_progress(archive_urls, is_space_requested: bool):
    """Return the progress of node 0, after each node has published its archive."""
    records = {}
    metadata = SimpleNamespace(
        read_change_token=AsyncMock(side_effect=object),
        get=AsyncMock(side_effect=records.get),
        get_prefix=AsyncMock(
            side_effect=lambda prefix: {key: records[key] for key in records if key.startswith(prefix)}
        ),
        transact=AsyncMock(side_effect=lambda _, puts: records.update(puts)),
    )
    for index in [*(index for index, url in enumerate(archive_urls) if url is not None), 0]:
        options = Mock(archive_url=archive_urls[index], retention_round_count=0)
        blobs = Mock(peers=Mock(node_index=index, node_count=3), options=options)
        blobs.directory.space.is_space_requested.return_value = is_space_requested
        catalog = LedgerCatalog(metadata, blobs)
        catalog._ledger = AsyncMock(get_settings=AsyncMock(return_value=Mock(revert_to=None)))
        catalog._open_snapshot = AsyncMock(return_value=(metadata, catalog._ledger))
        catalog._ledger.get_state.return_value = Mock(ended_round_number=9, record=None)
        catalog._list_config_blobs = AsyncMock(return_value=[])
        catalog._references._read_references = read_no_references
        progress = await catalog.get_progress()
    return progress


async def test_progress_takes_three_linearizable_reads(tmp_path):
    """Each takes up to 0.75 s across regions, and the node reports no status meanwhile."""
    create_database(tmp_path / "metadata.sqlite")
    async with AsyncExitStack() as stack:
        stack.push_async_callback((store := SqliteStore(tmp_path / "metadata.sqlite")).close)
        await Ledger(store, NODE_KEYS).initialize(GENESIS, ADMINISTRATOR, None)
        metadata = Mock(wraps=store)  # Its ``open_snapshot`` returns ``store``, whose calls are not recorded.
        options = Mock(archive_url="", retention_round_count=0)
        catalog = LedgerCatalog(metadata, Mock(peers=Mock(node_index=0, node_count=3), options=options, archive=None))
        catalog._list_config_blobs = AsyncMock(return_value=[])
        await catalog.get_progress()
    assert [call[0] for call in metadata.method_calls] == ["read_change_token", "open_snapshot", "get"]

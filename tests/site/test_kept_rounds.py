"""The bounds on a site's kept rounds, and the wait of a site that has no copies."""

import asyncio
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from coframe.protocol.api import RosterEntry
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.errors import UnavailableError
from coframe.protocol.round_copies import (
    MAX_KEPT_ROUND_COUNT,
    SealedRound,
    format_copy_target,
    format_lost_blobs_target,
)
from coframe.site import kept_rounds
from coframe.site.follower import PoolFollower
from coframe.site.kept_rounds import (
    COPY_FILE_NAME,
    MAX_FETCHED_COUNT,
    REPLICA_TIMEOUT_S,
    KeptRounds,
)
from coframe.site.work_directory import KEPT_ROUNDS_DIRECTORY_NAME

ROUND_COUNT = 10


@pytest.fixture
def kept(tmp_path):
    rounds = KeptRounds(tmp_path)
    for round_number in range(1, ROUND_COUNT + 1):
        rounds.keep_answer(round_number, 0, bytes(100))
    return rounds


@pytest.mark.parametrize(
    ("round_number", "round_size", "max_disk_bytes", "expected"),
    [
        (11, 1000, None, range(1, 11)),
        (MAX_KEPT_ROUND_COUNT + 3, 1000, None, range(1, 11)),  # The site was offline.
        (11, 1000, 2 * 1000 + 4 * 250, range(9, 11)),
        (11, 1000, 1500, ()),
        (11, 1 << 60, None, ()),  # The file system has no room for the round.
    ],
)
def test_oldest_rounds_are_removed(tmp_path, kept, round_number, round_size, max_disk_bytes, expected):
    kept.remove_oldest_rounds(round_number, round_size, max_disk_bytes)
    assert sorted(int(path.name) for path in (tmp_path / KEPT_ROUNDS_DIRECTORY_NAME).iterdir()) == list(expected)


@pytest.mark.parametrize(
    ("missing_rounds", "expected_wait_s"),
    [([None], 0), ([ROUND_COUNT + 1], 0), ([2] * 99, REPLICA_TIMEOUT_S), ([2] * 20 + [3] * 20 + [None], 40)],
)
async def test_site_without_copies_waits_while_the_replicas_advance(kept, monkeypatch, missing_rounds, expected_wait_s):
    monkeypatch.setattr(kept_rounds.asyncio, "sleep", sleep := AsyncMock())
    await kept.supply_copies(Mock(request=AsyncMock(side_effect=missing_rounds)))
    assert sum(call.args[0] for call in sleep.call_args_list) == expected_wait_s


async def test_replica_that_declines_every_round_stays_within_its_disk_limit(kept, monkeypatch):
    monkeypatch.setattr(kept, "fetch_copies", AsyncMock())
    site = Mock(kept_rounds=kept, options=Mock(max_disk_bytes=4 * 200), _copy_download=None)
    site._roster_entries = {"roster": RosterEntry("0" * 64, 0, 1)}
    await PoolFollower._keep_round_copy(site, ROUND_COUNT + 1)
    assert kept.measure_size() == 200


async def test_changed_needs_do_not_repeat_the_wait(kept, monkeypatch):
    monkeypatch.setattr(kept_rounds.asyncio, "sleep", sleep := AsyncMock())
    for _ in range(2):
        await kept.supply_copies(Mock(request=AsyncMock(return_value=2)))
    assert sum(call.args[0] for call in sleep.call_args_list) == REPLICA_TIMEOUT_S


async def test_replica_of_later_rounds_uploads_them_after_the_earlier_ones_have_arrived(tmp_path, kept, monkeypatch):
    for round_number in (4, 5):
        (tmp_path / KEPT_ROUNDS_DIRECTORY_NAME / str(round_number) / COPY_FILE_NAME).write_bytes(b"%d" % round_number)
    monkeypatch.setattr(kept_rounds.asyncio, "sleep", AsyncMock())
    monkeypatch.setattr(kept_rounds, "_upload_content", upload := AsyncMock())
    await kept.supply_copies(Mock(request=AsyncMock(side_effect=[2, 2, 3, 4, 5, None])))
    assert [call.args[2] for call in upload.call_args_list] == [b"4", b"5"]


async def test_interrupted_return_continues_behind_the_later_intact_rounds(kept, monkeypatch):
    blobs = [describe_blob(BlobKind.SUBMISSION, number, bytes(100)) for number in (ROUND_COUNT - 1, ROUND_COUNT)]
    lost_blobs = {format_lost_blobs_target(blob.round_number): [blob] for blob in blobs}
    pool = MagicMock(request=AsyncMock(side_effect=lambda _, target, __: lost_blobs.get(target, [])))
    pool.__aenter__.return_value, pool.connection.is_uploading = pool, False
    monkeypatch.setattr(kept_rounds, "PoolClient", Mock(return_value=pool))
    monkeypatch.setattr(asyncio, "sleep", AsyncMock())

    async def run_site(upload: AsyncMock) -> None:
        monkeypatch.setattr(kept_rounds, "_upload_content", upload)
        changes = Mock(wait_until=AsyncMock(side_effect=[True, asyncio.CancelledError]))
        with pytest.raises(asyncio.CancelledError):
            await kept.return_lost_blobs(pool, Mock(changes=changes, get_epoch=lambda: "epoch"))

    await run_site(AsyncMock(side_effect=asyncio.CancelledError))
    for round_number in range(ROUND_COUNT + 1, ROUND_COUNT + 4):
        kept.keep_answer(round_number, 0, bytes(100))
    await run_site(upload := AsyncMock())
    assert [call.args[1].rpartition("/")[0] for call in upload.call_args_list] == list(reversed(lost_blobs))


def create_pool(monkeypatch, **methods) -> MagicMock:
    pool = MagicMock(**{name: AsyncMock(side_effect=method) for name, method in methods.items()})
    pool.__aenter__.return_value, pool.__aexit__.return_value, pool.connection.is_uploading = pool, False, False
    monkeypatch.setattr(kept_rounds, "PoolClient", Mock(return_value=pool))
    return pool


@pytest.mark.parametrize("refused_part", ["copy", "update"])
async def test_refused_round_costs_no_other_copy_and_is_fetched_after_a_restart(
    tmp_path, kept, monkeypatch, refused_part
):
    refusals = {(refused_part, ROUND_COUNT - 1)}

    def get_copy(_method, target: str, _reply_type) -> SealedRound:
        number = next(number for number in range(MAX_KEPT_ROUND_COUNT) if target == format_copy_target(number))
        if ("copy", number) in refusals:
            raise UnavailableError("the archive does not answer")
        return SealedRound(1, b"sealed", describe_blob(BlobKind.REVISION, number, b"update"))

    def download_update(blob) -> bytes:
        if ("update", blob.round_number) in refusals:
            raise UnavailableError("the archive does not answer")
        return b"update"

    def list_copies() -> set[int]:
        return {int(path.parent.name) for path in tmp_path.rglob(COPY_FILE_NAME)}

    pool = create_pool(monkeypatch, request=get_copy, download_blob=download_update)
    await kept.fetch_copies(pool, ROUND_COUNT)
    assert list_copies() >= {ROUND_COUNT - 2, ROUND_COUNT} and len(list_copies()) <= MAX_FETCHED_COUNT
    expected = list_copies() | {ROUND_COUNT - 1, ROUND_COUNT + 1}
    refusals.clear()
    await KeptRounds(tmp_path).fetch_copies(pool, ROUND_COUNT + 1)
    assert list_copies() == expected


@pytest.mark.parametrize("refused_method", ["GET", "PUT"])
@pytest.mark.parametrize("refused_round", [2, ROUND_COUNT - 1])
async def test_refused_round_delays_no_other_rounds_blobs(kept, monkeypatch, refused_method, refused_round):
    lost_rounds, remaining_at_retry = set(range(1, ROUND_COUNT + 1)), []

    def parse_round(method: str, target: str) -> int:
        number = int(target.split("/")[3])
        if (method, number) == (refused_method, refused_round) and not remaining_at_retry:
            raise UnavailableError("the archive does not answer")
        return number

    def list_blobs(method: str, target: str, _reply_type):
        number = parse_round(method, target)
        return [describe_blob(BlobKind.SUBMISSION, number, bytes(100))] * (number in lost_rounds)

    pool = create_pool(monkeypatch, request=list_blobs)
    upload = AsyncMock(side_effect=lambda _, target, __: lost_rounds.remove(parse_round("PUT", target)))
    monkeypatch.setattr(kept_rounds, "_upload_content", upload)
    monkeypatch.setattr(kept_rounds, "MAX_SEARCH_DELAY_S", 0.0)
    sleep = AsyncMock(side_effect=lambda delay_s: delay_s and remaining_at_retry.append(set(lost_rounds)))
    monkeypatch.setattr(asyncio, "sleep", sleep)
    changes = Mock(wait_until=AsyncMock(side_effect=[True, asyncio.CancelledError]))
    with pytest.raises(asyncio.CancelledError):
        await kept.return_lost_blobs(pool, Mock(changes=changes, get_epoch=lambda: "epoch"))
    assert (remaining_at_retry, lost_rounds) == ([{refused_round}], set())


async def test_lost_rounds_behind_intact_ones_are_returned(kept, monkeypatch):
    """One current disk has the rounds that were written while a node was down, but only a shard of earlier ones."""
    blobs = [describe_blob(BlobKind.SUBMISSION, number, bytes(100)) for number in (ROUND_COUNT, 2, 1)]
    lost_blobs = {format_lost_blobs_target(blob.round_number): [blob] for blob in blobs}
    pool = create_pool(monkeypatch, request=lambda _, target, __: lost_blobs.get(target, []))
    monkeypatch.setattr(kept_rounds, "_upload_content", upload := AsyncMock())
    monkeypatch.setattr(asyncio, "sleep", AsyncMock())
    changes = Mock(wait_until=AsyncMock(side_effect=[True, asyncio.CancelledError]))
    with pytest.raises(asyncio.CancelledError):
        await kept.return_lost_blobs(pool, Mock(changes=changes, get_epoch=lambda: "epoch"))
    assert [call.args[1].rpartition("/")[0] for call in upload.call_args_list] == list(lost_blobs)


async def test_lost_blob_of_the_round_that_is_open_at_the_recovery_is_returned_after_its_end(kept, monkeypatch):
    blob, outcomes = describe_blob(BlobKind.SUBMISSION, ROUND_COUNT, bytes(100)), [Mock(), None, None]

    def list_blobs(_method, target: str, _reply_type):
        return [] if target != format_lost_blobs_target(ROUND_COUNT) else None if outcomes else [blob]

    pool = create_pool(monkeypatch, request=list_blobs, get_outcome=lambda *_: outcomes.pop())
    monkeypatch.setattr(kept_rounds, "_upload_content", upload := AsyncMock())
    monkeypatch.setattr(asyncio, "sleep", AsyncMock())
    changes = Mock(wait_until=AsyncMock(side_effect=[True, asyncio.CancelledError]))
    with pytest.raises(asyncio.CancelledError):
        await kept.return_lost_blobs(pool, Mock(changes=changes, get_epoch=lambda: "epoch"))
    assert [call.args[1].rpartition("/")[2] for call in upload.call_args_list] == [blob.digest]


@pytest.mark.parametrize(("is_training", "expected_count"), [(True, 1), (False, 0)])
async def test_only_the_newest_lost_blob_is_returned_during_a_training(kept, monkeypatch, is_training, expected_count):
    blob = describe_blob(BlobKind.SUBMISSION, ROUND_COUNT, bytes(100))
    pool = create_pool(monkeypatch, request=lambda *_: [blob])
    pool.connection.is_uploading, pool.connection.monitor.is_idle = True, is_training
    monkeypatch.setattr(kept_rounds, "_upload_content", upload := AsyncMock())
    monkeypatch.setattr(asyncio, "sleep", AsyncMock(side_effect=asyncio.CancelledError))
    with pytest.raises(asyncio.CancelledError):
        await kept.return_lost_blobs(pool, Mock(changes=AsyncMock(), get_epoch=lambda: "epoch"))
    assert upload.call_count == expected_count


async def test_no_round_is_removed_for_its_age_during_the_search(tmp_path, kept, monkeypatch):
    def remove_oldest_rounds(*_) -> list:
        kept.remove_oldest_rounds(MAX_KEPT_ROUND_COUNT + 3, 1000, None)
        oldest_rounds.append(min(int(path.name) for path in tmp_path.glob(f"{KEPT_ROUNDS_DIRECTORY_NAME}/[0-9]*")))
        return []

    for round_number in range(ROUND_COUNT + 1, MAX_KEPT_ROUND_COUNT + 3):
        kept.keep_answer(round_number, 0, bytes(100))
    oldest_rounds, pool = [], create_pool(monkeypatch, request=remove_oldest_rounds)
    monkeypatch.setattr(asyncio, "sleep", AsyncMock())
    changes = Mock(wait_until=AsyncMock(side_effect=[True, asyncio.CancelledError]))
    with pytest.raises(asyncio.CancelledError):
        await kept.return_lost_blobs(pool, Mock(changes=changes, get_epoch=lambda: "epoch"))
    remove_oldest_rounds()
    assert oldest_rounds == [1] * (MAX_KEPT_ROUND_COUNT + 2) + [4]

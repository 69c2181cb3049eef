from dataclasses import replace

import pytest

from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.retention_window import RetentionWindow
from coframe.storage.blobs.layout import FULL_COPY, Piece
from coframe.storage.blobs.maintenance_plan import (
    EndedRound,
    PoolProgress,
    list_changed_rounds,
    list_excess_reports,
    list_new_rounds,
)
from coframe.storage.blobs.repair import Inventory

REPORT, WEIGHTS, PAYLOAD, LOST_PAYLOAD, ORPHAN = (
    BlobRef(kind, 3, str(index) * 64, 1)
    for index, kind in enumerate([BlobKind.RECORD, BlobKind.REVISION, *[BlobKind.SUBMISSION] * 3])
)
BLOBS = {REPORT, WEIGHTS, PAYLOAD, LOST_PAYLOAD}
PIECES = [Piece(blob, FULL_COPY) for blob in (REPORT, WEIGHTS, PAYLOAD, ORPHAN)]
INVENTORY = Inventory({0: tuple(PIECES)}, 1, 1)
PROGRESS = PoolProgress(10, 9, False, frozenset({WEIGHTS}), 0)


@pytest.mark.parametrize(
    ("changes", "obsolete", "kept"),
    [
        ({}, [ORPHAN], BLOBS),
        ({"window": RetentionWindow(2)}, [ORPHAN], BLOBS),
        ({"window": RetentionWindow(3)}, [PAYLOAD, ORPHAN], {REPORT, WEIGHTS}),
        ({"window": RetentionWindow(3, frozenset({PAYLOAD}))}, [ORPHAN], {REPORT, WEIGHTS, PAYLOAD}),
        ({"undeleted": RetentionWindow(3, frozenset({LOST_PAYLOAD}))}, [ORPHAN], BLOBS),
        ({"undeleted": RetentionWindow(3)}, [ORPHAN], BLOBS - {LOST_PAYLOAD}),
    ],
)
def test_retention_decides_what_is_deleted_and_what_must_exist(changes, obsolete, kept):
    ended = EndedRound(3, BLOBS, PIECES, progress := replace(PROGRESS, **changes))
    assert [piece.blob for piece in ended.list_obsolete_pieces()] == obsolete
    assert ended.select_kept_blobs(progress, set(), INVENTORY) == kept


@pytest.mark.parametrize(
    ("archived", "is_evictable", "repaired", "uploaded", "evicted"),
    [
        (set(), False, BLOBS, BLOBS - {LOST_PAYLOAD}, []),
        (BLOBS, False, {WEIGHTS, PAYLOAD}, set(), []),
        (BLOBS, True, {WEIGHTS}, set(), [PAYLOAD, REPORT]),
        (BLOBS - {PAYLOAD}, True, {WEIGHTS, PAYLOAD}, {PAYLOAD}, [PAYLOAD]),
    ],
)
def test_report_is_evicted_last_and_weights_in_use_never(archived, is_evictable, repaired, uploaded, evicted):
    plan = EndedRound(3, BLOBS, PIECES, PROGRESS).plan_round(
        BLOBS, archived, INVENTORY, restorable_blobs=BLOBS, is_evictable=is_evictable, is_report_evictable=True
    )
    assert (plan.blobs_to_repair, plan.blobs_to_upload) == (repaired, uploaded)
    assert [piece.blob for piece in plan.pieces_to_evict] == evicted


@pytest.mark.parametrize(("local_round_count", "expected"), [(None, {0, 3, 6}), (2, {0, 3, 6, 8})])
def test_end_of_a_round_schedules_the_rounds_that_it_affects(local_round_count, expected):
    previous = replace(PROGRESS, retention_round_count=4, window=RetentionWindow(5))
    progress = PoolProgress(11, 10, False, frozenset(), 4, RetentionWindow(6))
    assert list_new_rounds(previous, progress) == [10]
    assert set(list_changed_rounds(previous, progress, local_round_count)) == expected


@pytest.mark.parametrize(("max_bytes", "expected"), [(0, [7, 6]), (30, [6]), (40, [])])
def test_oldest_reports_are_evicted_but_never_the_newest_two(max_bytes, expected):
    assert list_excess_reports(dict.fromkeys(range(6, 10), 10), PROGRESS, max_bytes) == expected

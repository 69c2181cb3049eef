"""The weights of every revision are a snapshot, or follow from one through fewer updates than the interval."""

import random

from msgspec.structs import replace

from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.rounds import ZERO_DIGEST, Revision
from coframe.protocol.snapshots import SNAPSHOT_INTERVAL, list_source_blobs, list_update_chain


def create_revision(number: int, base_revision: int, size: int = 400, version: int = 5) -> Revision:
    weights, update = (BlobRef(BlobKind.REVISION, number, digit * 64, size) for digit in "12")
    config = BlobRef(BlobKind.RECORD, 0, ZERO_DIGEST, 1)
    return Revision(
        number, ZERO_DIGEST, number, config, ZERO_DIGEST, base_revision, weights, update if number else None, version
    )


def create_linear_chain(count: int) -> dict[int, Revision]:
    return {number: create_revision(number, max(number - 1, 0)) for number in range(count)}


def list_snapshots(revisions: dict[int, Revision]) -> list[int]:
    return [number for number, item in revisions.items() if list_update_chain(revisions, item) == [item]]


def test_linear_chain_has_one_snapshot_in_each_interval():
    revisions = create_linear_chain(100)
    assert list_snapshots(revisions) == [0, 32, 64, 96]
    expected = [revisions[32].weights, revisions[33].update, revisions[34].update]
    assert list_source_blobs(list_update_chain(revisions, revisions[34]), ()) == expected


def test_no_sequence_of_reverts_makes_a_chain_longer_than_the_interval():
    generator, revisions = random.Random(1), create_linear_chain(1)
    for number in range(1, 500):
        is_revert = number % SNAPSHOT_INTERVAL == 1 or generator.random() < 0.02
        revisions[number] = create_revision(number, max(0, number - 1 - is_revert * generator.randint(1, 3)))
    for revision in revisions.values():
        chain = list_update_chain(revisions, revision)
        assert len(chain) <= SNAPSHOT_INTERVAL
        assert [item.base_revision for item in chain[1:]] == [item.number for item in chain[:-1]]


def test_weights_of_earlier_formats_and_of_a_new_model_are_kept():
    revisions = create_linear_chain(6)
    revisions[1], revisions[2] = (replace(revisions[number], version=4) for number in (1, 2))
    revisions[4], revisions[5] = create_revision(4, 3, size=800), create_revision(5, 4, size=800)
    assert list_snapshots(revisions) == [0, 1, 2, 4]


def test_update_of_a_lost_round_replaces_no_weights():
    revisions = create_linear_chain(40)
    counts = [len(list_source_blobs(list_update_chain(revisions, revisions[n]), {3})) for n in (2, 3, 31, 33)]
    assert counts == [3, 0, 0, 2]

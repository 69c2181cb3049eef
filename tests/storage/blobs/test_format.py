import itertools
import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.buffers import allocate_buffer
from coframe.storage.blobs import StorageOptions
from coframe.storage.blobs.directory import PieceDirectory
from coframe.storage.blobs.erasure import decode_chunks, encode_chunks
from coframe.storage.blobs.layout import Piece, count_tolerated_losses

DATA = bytes(range(200))
BLOB = describe_blob(BlobKind.SUBMISSION, 7, DATA)


def multiply_in_field(left, right):
    product = 0
    for bit in range(8):
        product ^= left * (right >> bit & 1)
        left = (left << 1) ^ (0x11D * (left >> 7))
    return product


def store_shard(path, node_index):
    directory = PieceDirectory(path, node_index, StorageOptions())
    directory.store_piece(Piece(BLOB, 2), DATA)
    return directory, directory.get_path(Piece(BLOB, 2))


def test_shard_matches_the_documented_vector(tmp_path):
    _, path = store_shard(tmp_path, 2)
    content = path.read_bytes()
    assert str(path.relative_to(tmp_path)) == f"pieces-v1/submission/7/{BLOB.digest}-200.k2"
    assert (content[:8].hex(), content[128:].hex()) == ("8bf17f057e048af0", "c7b84904b49f3ef8")
    coefficients = [next(x for x in range(256) if multiply_in_field(x, 2 ^ column) == 1) for column in range(2)]
    columns = zip(DATA[:128], DATA[128:].ljust(128, b"\0"), strict=True)
    assert content[:128] == bytes(
        multiply_in_field(coefficients[0], a) ^ multiply_in_field(coefficients[1], b) for a, b in columns
    )


def test_stripes_have_the_documented_size(tmp_path):
    data = bytes(6_291_456) + DATA
    piece = Piece(describe_blob(BlobKind.SUBMISSION, 7, data), 2)
    directory = PieceDirectory(tmp_path, 1, StorageOptions())
    directory.store_piece(piece, data)
    assert directory.get_path(piece).read_bytes()[:-16] == bytes(3_145_728) + DATA[128:].ljust(128, b"\0")


def test_shard_of_another_node_is_corrupt(tmp_path):
    store_shard(tmp_path, 2)
    assert not PieceDirectory(tmp_path, 1, StorageOptions()).verify_piece(Piece(BLOB, 2))


@pytest.mark.parametrize("data_shard_count", [2, 3, 4])
def test_any_shards_rebuild_the_stripe(data_shard_count):
    stripe = memoryview(random.Random(0).randbytes(data_shard_count * 4160))
    chunks = encode_chunks(stripe, data_shard_count, range(7))
    for indexes in itertools.permutations(range(7), data_shard_count):
        output = memoryview(bytearray(len(stripe)))
        decode_chunks(output, {index: chunks[index] for index in indexes})
        assert output == stripe


@settings(derandomize=True, max_examples=300, deadline=None)
@given(st.dictionaries(st.integers(0, 6), st.sets(st.integers(1, 4))))
def test_tolerated_losses_match_exhaustive_search(holdings):
    def is_readable(nodes):
        return any(sum(code in holdings[node] for node in nodes) >= code for code in range(1, 5))

    expected_count = -1
    for lost_count in range(len(holdings) + 1):
        if all(map(is_readable, itertools.combinations(holdings, len(holdings) - lost_count))):
            expected_count = lost_count
    assert count_tolerated_losses(holdings) == expected_count


def test_buffer_is_reused_only_after_its_last_reference():
    size = 7_654_321
    first_part = allocate_buffer(size)[:5]
    first_part[:] = b"first"
    second_buffer = allocate_buffer(size)
    second_buffer[:5] = b"other"
    assert first_part == b"first"
    del first_part
    assert allocate_buffer(size)[:5] == b"first"

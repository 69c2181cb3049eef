import numpy as np
import pytest
from blake3 import blake3
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import array_shapes, arrays

from coframe.audit import _native
from coframe.audit.hashing import hash_rows
from coframe.audit.masks import sum_shares
from coframe.audit.seed_trees import SHARE_COUNT, Label, ShareKey, expand_shares
from coframe.model.formats import quantize_weights

KEY = bytes(range(32))


@pytest.mark.parametrize("word_count", [0, 1, 15, 16, 17, 134, 255, 256, 257, 512, 513, 768, 1024, 1541, 2049, 4100])
@pytest.mark.parametrize(("row_count", "output_count"), [(1, 5), (16, 16), (19, 135)])
def test_hash_rows_matches_blake3(simd_level: int, word_count: int, row_count: int, output_count: int) -> None:
    rows = np.random.default_rng(word_count).integers(1 << 32, size=(row_count, word_count), dtype=np.uint32)
    actual = [digest.tobytes() for digest in hash_rows(KEY, rows, word_count=output_count)]
    assert actual == [blake3(row.tobytes(), key=KEY).digest(4 * output_count) for row in rows]


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize(("tree_count", "word_count"), [(1, 1), (16, 66), (19, 130), (17, 144)])
def test_sums_of_shares_match_the_reference(simd_level: int, version: int, tree_count: int, word_count: int) -> None:
    seeds = np.random.default_rng(word_count).integers(1 << 32, size=(tree_count, SHARE_COUNT, 4), dtype=np.uint32)
    key, label = ShareKey(KEY, version), Label.FIRST_PRODUCT + 5
    shares, (masks, offsets) = expand_shares(key, seeds, label, word_count), sum_shares(key, seeds, label, word_count)
    assert np.array_equal(masks, shares.sum(axis=1, dtype=np.uint32))
    assert np.array_equal(-offsets, np.arange(SHARE_COUNT, dtype=np.uint32) @ shares)


def test_transpose_bits_matches_numpy() -> None:
    cells = np.random.default_rng(0).integers(1 << 32, size=(3, 64), dtype=np.uint32)
    planes = np.empty((3, 32), np.uint64)
    _native.transpose_bits(cells, planes)
    bits = cells[:, None, :] >> np.arange(32, dtype=np.uint32)[:, None] & 1
    assert planes.tobytes() == np.packbits(bits.astype(bool), bitorder="little").tobytes()


@pytest.mark.parametrize("are_columns", [False, True])
def test_gather_strips_matches_numpy(simd_level: int, are_columns: bool) -> None:
    matrix = np.random.default_rng(0).integers(-(1 << 28), 1 << 28, (77, 50), dtype=np.int32)
    units = np.array([49, 0, 7, 7])
    expected = (matrix.T if are_columns else matrix)[units]
    master, forward = np.empty(expected.shape, np.int32), np.empty(expected.shape, np.int16)
    _native.gather_strips(matrix, are_columns, units, master)
    _native.gather_strips(matrix, are_columns, units, forward)
    assert np.array_equal(master, expected)
    assert np.array_equal(forward, quantize_weights(expected))


def pack_rows(rows: np.ndarray) -> bytes:
    """Encode as format version 1 did: each row's bit width, and then its zigzag codes."""
    parts = []
    for row in rows.tolist():
        codes = [2 * value if value >= 0 else -2 * value - 1 for value in row]
        width = max(codes).bit_length()
        number = sum(code << width * index for index, code in enumerate(codes))
        parts.append(bytes([width]) + number.to_bytes((width * len(codes) + 7) // 8, "little"))
    return b"".join(parts)


@settings(derandomize=True, deadline=None)
@given(arrays(np.int16, array_shapes(min_dims=2, max_dims=2, max_side=40)), st.integers(0, 16))
def test_packed_rows_round_trip_and_reject_truncation(rows: np.ndarray, shift: int) -> None:
    rows = rows >> shift
    packed, unpacked = pack_rows(rows), np.empty_like(rows)
    assert _native.unpack_rows(memoryview(packed), unpacked) == len(packed)
    assert np.array_equal(unpacked, rows)
    assert _native.unpack_rows(memoryview(packed)[:-1], unpacked) == -1


@settings(derandomize=True, deadline=None, max_examples=500)
@given(st.integers(0, 18), st.binary(max_size=30), st.integers(1, 9))
def test_unpack_rows_accepts_only_canonical_bytes(bit_width: int, body: bytes, row_length: int) -> None:
    data, rows = bytes([bit_width]) + body, np.empty((1, row_length), np.int16)
    size = _native.unpack_rows(memoryview(data), rows)
    assert size == -1 or pack_rows(rows) == data[:size]


def test_invalid_buffers_raise_value_error() -> None:
    words, wires = np.zeros((4, 5), np.uint32), np.zeros((1, 2), np.uint64)
    forward_gate = np.array([[0, 2, 9]], np.int32)
    calls = [
        lambda: _native.hash_rows(KEY[:31], words, words),
        lambda: _native.hash_rows(KEY, words, words[:3]),
        lambda: _native.build_tree(KEY, words, 4),
        lambda: _native.transpose_bits(words, wires),
        lambda: _native.gather_strips(words, True, np.array([5]), np.empty((1, 4), np.int32)),
        lambda: _native.propagate_wires(forward_gate, forward_gate[0, :1], True, True, wires, wires, wires, wires),
    ]
    for call in calls:
        with pytest.raises(ValueError, match="expected"):
            call()


@settings(derandomize=True, deadline=None)
@given(arrays(np.int32, array_shapes(min_dims=2, max_dims=2, max_side=70)))
def test_rice_rows_round_trip_and_no_prefix_decodes(rows: np.ndarray) -> None:
    data, decoded = _native.encode_rice_rows(rows), np.empty_like(rows)
    assert _native.decode_rice_rows(memoryview(data + b"\xff" * 9), decoded) == len(data)
    assert np.array_equal(decoded, rows)
    assert _native.decode_rice_rows(memoryview(data[:-1]), decoded) == -1


@settings(derandomize=True, deadline=None, max_examples=500)
@given(st.integers(0, 32), st.binary(max_size=12), st.integers(1, 4))
def test_only_canonical_rice_rows_decode(shift: int, codes: bytes, length: int) -> None:
    data, rows = bytes([shift]) + codes, np.empty((1, length), np.int32)
    size = _native.decode_rice_rows(memoryview(data), rows)
    assert size == -1 or _native.encode_rice_rows(rows) == data[:size]


def test_packed_tensors_round_trip_at_every_bit_width(simd_level: int) -> None:
    generator = np.random.default_rng(0)
    cells = (generator.integers(-(1 << 15), 1 << 15, (128, 48)) >> np.arange(48) % 16).astype(np.int16)
    cells[:, 40] = -7
    cells[:, :16] |= 1
    data, unpacked = np.frombuffer(_native.pack_tensor(cells), np.uint8), np.empty_like(cells)
    assert _native.unpack_tensor(data, unpacked) == len(data) < 0.6 * cells.nbytes
    assert np.array_equal(unpacked, cells)
    assert _native.unpack_tensor(data[:-1], unpacked) == 0

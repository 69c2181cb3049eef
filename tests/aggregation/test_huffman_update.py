import math

import numpy as np
import pytest

from coframe.aggregation.huffman_update import GROUP_LENGTH, HuffmanCodec
from coframe.aggregation.partial_sum import (
    Contribution,
    PartialSum,
    Stripe,
    add_contribution,
    add_update,
    split_stripes,
)
from coframe.aggregation.update import CHUNK_LENGTH, OuterStep
from coframe.formats.version2.block_update import BlockCodec
from coframe.model.formats import MASTER_LIMIT
from coframe.model.rounding import DeltaLayer
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.errors import IntegrityError
from coframe.site.weights import UpdateStream

CODEC = HuffmanCodec()
COUNT = 2 * CHUNK_LENGTH + GROUP_LENGTH + 77
STEP = OuterStep(5 << 24, 1 << 19, 2, momentum=1 << 23)
ZEROS = np.zeros(COUNT, np.int32)


def draw_values(seed, deviation):
    return np.random.default_rng(seed).normal(0, deviation, COUNT).astype(np.int32)


def compute_reference(sums, base, step, previous):
    """Return the update as docs/formats/aggregation.md specifies it."""
    exact = sums.astype(np.int64) * step.sum_factor - base.astype(np.int64) * step.decay_factor
    exact = (exact + previous.astype(np.int64) * step.momentum + (1 << 23) >> 24).clip(-(1 << 23), 1 << 23)
    groups = np.split(exact, range(GROUP_LENGTH, len(exact), GROUP_LENGTH))
    steps = [max(1, math.isqrt(int(group @ group) // len(group)) >> step.bits - 2) for group in groups]
    codes = [(group * (2**36 // size) + 2**35 >> 36).clip(-127, 127) for group, size in zip(groups, steps, strict=True)]
    return np.concatenate([group * size for group, size in zip(codes, steps, strict=True)])


@pytest.mark.parametrize("deviation", [0, 1, 3000, 3 * 10**6])
@pytest.mark.parametrize("bits", [2, 5])
def test_update_with_momentum_matches_the_specification(deviation, bits):
    step = STEP._replace(bits=bits)
    sums, base = draw_values(1, deviation), draw_values(2, 10 * deviation)
    previous = CODEC.encode_part(draw_values(3, deviation), base, step)
    update = CODEC.encode_part(sums, base, step, previous)
    expected, weights = compute_reference(sums, base, step, CODEC.apply_update(ZEROS, previous)), np.empty_like(base)
    assert CODEC.apply_and_measure_update(base, update, weights, 2) == math.isqrt(sum(expected.astype(object) ** 2))
    assert np.array_equal(weights, (base + expected).clip(-MASTER_LIMIT, MASTER_LIMIT))


def test_normal_update_takes_at_most_the_estimated_size():
    assert len(CODEC.encode_part(draw_values(1, 3000), ZEROS, STEP)) <= CODEC.estimate_size(COUNT, 2) < COUNT * 0.29


@pytest.mark.parametrize("stripe_count", [2, 3, 7])
def test_update_is_independent_of_the_stripes(stripe_count):
    sums, base = draw_values(1, 3000), draw_values(2, 10**5)
    stripes = split_stripes(COUNT, stripe_count, CODEC.stripe_multiple)
    parts = [CODEC.encode_part(sums[start:end], base[start:end], STEP) for start, end in stripes]
    assert b"".join(parts) == CODEC.encode_part(sums, base, STEP)


@pytest.mark.parametrize(("factor", "shift", "sign"), [(12345, 20, 1), (1 << 24, 10, -1), (0, 30, 1)])
def test_coded_update_adds_the_contribution_of_its_values(factor, shift, sign):
    update = CODEC.encode_part(draw_values(1, 3000), ZEROS, STEP)
    contribution = Contribution([DeltaLayer(CODEC.apply_update(ZEROS, update))], factor, shift, 77, sign)
    expected, actual, parts = PartialSum(COUNT), PartialSum(COUNT), CODEC.split_update(update, COUNT, 2 * CHUNK_LENGTH)
    checksum = add_contribution(contribution, expected)
    assert add_update(contribution, parts, actual, 2) == add_update(contribution, parts, None, 1) == checksum
    assert np.array_equal(actual.get_sums(Stripe(0, COUNT)), expected.get_sums(Stripe(0, COUNT)))
    with pytest.raises(IntegrityError, match="no valid chunks"):
        add_update(contribution, [parts[0]._replace(chunks=parts[0].chunks[:-1])], actual, 1)


def test_gathered_values_are_those_of_the_applied_update():
    update = CODEC.encode_part(draw_values(1, 3000), ZEROS, STEP)
    indices = np.array([0, 5, 5, CHUNK_LENGTH - 1, 2 * CHUNK_LENGTH, COUNT - 1])
    assert np.array_equal(CODEC.gather_values(update, COUNT, indices), CODEC.apply_update(ZEROS, update)[indices])


def test_halved_update_has_half_the_steps():
    update = CODEC.encode_part(draw_values(1, 3000), ZEROS, STEP)
    full, halved = (CODEC.apply_update(ZEROS, data) for data in (update, CODEC.halve_update(update, COUNT)))
    assert np.abs(full - 2 * halved).max() <= 5 < np.abs(halved).max()


@pytest.mark.parametrize("codec", [CODEC, BlockCodec()])
@pytest.mark.parametrize("piece_size", [3, 40_000, 10**6])
def test_site_applies_an_update_in_pieces_of_any_size(codec, piece_size):
    weights = draw_values(2, 10**5)
    update = bytes(codec.encode_part(draw_values(1, 3000), weights, STEP))
    expected, stream = codec.apply_update(weights, update), UpdateStream(codec, weights, len(update))
    for offset in range(0, len(update), piece_size):
        stream.apply_bytes(update[offset : offset + piece_size])
    assert np.array_equal(weights, expected) and stream.get_digest() == hash_bytes(expected.tobytes())


def test_malformed_updates_are_integrity_errors():
    update = bytes(CODEC.encode_part(draw_values(1, 3000), ZEROS, STEP))
    first_size = int.from_bytes(update[:4], "little")
    for data, message in [
        (b"", "chunk for weight 0 has 0 bytes"),
        (b"\xff" * 4 + update[4:], "expected 5 to 262144"),
        (update[:-1], f"expected {len(update)}"),
        (update + b"\0", f"expected {len(update)}"),
        (update[:4] + b"\xff" * 4 + update[8:], "no valid chunks"),
        (update[:36] + bytes(256) + update[292:], "no valid chunks"),
        (b"\x08\0\0\0\0\0\0\0" + update[first_size:], "no valid chunks"),
        (
            (first_size + 1).to_bytes(4, "little") + update[4:first_size] + b"\0" + update[first_size:],
            "no valid chunks",
        ),
    ]:
        with pytest.raises(IntegrityError, match=message):
            CODEC.apply_update(ZEROS, data)


def test_update_test_vector():
    """The vector of docs/formats/aggregation.md."""
    sums, base = np.arange(-150, 150, dtype=np.int32), np.full(300, 3200, np.int32)
    update = CODEC.encode_part(sums, base, OuterStep(16 << 24, 1 << 19))
    assert (len(update), update[:8].hex(), hash_bytes(update)[:16]) == (362, "6a0100006d050000", "b484a7d6500d8e22")

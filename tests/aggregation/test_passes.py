"""The native passes against a NumPy statement of docs/formats/aggregation.md."""

import math

import numpy as np
import pytest

from coframe.aggregation import _native
from coframe.aggregation.partial_sum import (
    Contribution,
    PartialSum,
    Stripe,
    add_contribution,
    add_packed_sums,
    split_export,
    split_stripes,
)
from coframe.aggregation.threads import SEGMENT_LENGTH, map_in_threads
from coframe.aggregation.update import OuterStep
from coframe.aggregation.validation import compute_errors
from coframe.formats.version2.block_update import BlockCodec
from coframe.model.formats import MASTER_LIMIT
from coframe.model.rounding import DeltaLayer
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.errors import IntegrityError

CODEC = BlockCodec()
COUNT = 1000


def generate_values(seed, limit):
    return np.random.default_rng(seed).integers(-limit, limit + 1, COUNT).astype(np.int32)


def add_exports(stripe, exports):
    return add_packed_sums(stripe, [split_export(stripe, export, [stripe])[0] for export in exports])


def create_sum(values):
    partial_sum = PartialSum(COUNT)
    add_contribution(Contribution([DeltaLayer(values)], 1, 0, 0), partial_sum)
    return partial_sum


def test_norm_is_exact_beyond_64_bits():
    values = np.full(100_000, 2 * MASTER_LIMIT, np.int32)
    squared_norm = 100_000 * (2 * MASTER_LIMIT) ** 2
    assert _native.measure_values([(DeltaLayer(values), values // 2), (DeltaLayer(values), -values // 2)]) == [
        (2 * MASTER_LIMIT, squared_norm, squared_norm // 2),
        (2 * MASTER_LIMIT, squared_norm, -squared_norm // 2),
    ]


def test_norm_of_codes_is_exact_beyond_32_bits():
    deltas = DeltaLayer(np.full(300_001, -128, np.int8)), DeltaLayer(np.array([-3, 0, 5], np.int8), 100_000)
    assert _native.measure_values([(delta, None) for delta in deltas]) == [
        (128, 300_001 * 128**2, None),
        (500_000, 34 * 100_000**2, None),
    ]


def test_batch_with_one_invalid_call_runs_none_and_releases_its_buffers():
    base, output = np.ones(4, np.int32), bytearray(16)
    with pytest.raises(ValueError, match="parse_value_addition requires"):
        _native.add_values([(base, DeltaLayer(base), 9, output), (base[:3], DeltaLayer(base), 9, output)])
    output.append(0)  # Raises BufferError while a view is held.
    assert not any(output)


@pytest.mark.parametrize("dtype", [np.int8, np.int32])
def test_added_values_and_gathered_terms_match_numpy(dtype):
    base, codes = generate_values(0, 2**20), generate_values(1, 127).astype(dtype)
    delta, values = DeltaLayer(codes, 9000 if dtype == np.int8 else 1), np.empty_like(base)
    _native.add_values([(base, delta, 2**19, values)])
    assert np.array_equal(values, (base + delta.decode_values()).clip(-(2**19), 2**19))
    indices, factors, sums = np.arange(3, 903, 10), np.arange(-45, 45) << 20, np.zeros(9, np.int64)
    _native.add_terms(sums, 11, delta, indices, factors)
    assert np.array_equal(sums, np.roll((delta.gather_values(indices) * factors).reshape(-1, 9).sum(axis=0), 11))
    for index in (-1, COUNT):
        with pytest.raises(ValueError, match="are_indices_valid"):
            _native.add_terms(sums, 0, delta, np.array([index]), factors[:1])


def test_magnitude_of_the_most_negative_value():
    values = np.array([5, -(2**31)], np.int32)
    assert _native.measure_values([(DeltaLayer(values), values)])[0][0] == 2**31


@pytest.mark.parametrize("factor", [0, 1, 3001, 200 * 60_000, 2**24])
@pytest.mark.parametrize("shift", [1, 24, 28, 33, 40])
def test_contribution_and_checksum_match_the_specification(factor, shift):
    delta, key = generate_values(0, 2**31 - 1) >> np.arange(COUNT, dtype=np.int32) % 31, 0xDEADBEEF
    delta[:2] = -(2**31), 2**31 - 1
    expected = ((delta.astype(np.int64) * factor + (1 << shift - 1)) >> shift).clip(1 - 2**18, 2**18 - 1)
    mixed = (np.arange(COUNT, dtype=np.uint32) ^ np.uint32(key)) * np.uint32(0x9E3779B1)
    multipliers = (mixed ^ (mixed >> 15)) * np.uint32(0x85EBCA6B) | 1
    partial_sum, stripe = PartialSum(COUNT), Stripe(0, COUNT)
    checksum = add_contribution(
        Contribution([DeltaLayer(delta[:333]), DeltaLayer(delta[333:])], factor, shift, key), partial_sum
    )
    assert checksum == int((expected * multipliers).sum()) % 2**32
    assert np.array_equal(add_exports(stripe, [partial_sum.export_stripe(stripe)])[:COUNT], expected)


def test_codes_contribute_exactly_as_their_values():
    generator, stripe = np.random.default_rng(0), Stripe(0, 300)
    codes = np.resize(np.arange(-128, 128), 300).astype(np.int8)
    for _ in range(3000):  # About one factor in a thousand has no exact 32-bit form.
        layer = DeltaLayer(codes, int(2 ** generator.uniform(0, 23)))
        factors = int(generator.integers(2**24)), int(generator.integers(24, 41)), 7, int(generator.choice([1, -1]))
        results = []
        for entry in (layer, DeltaLayer(layer.decode_values())):
            partial_sum = PartialSum(len(codes))
            checksum = add_contribution(Contribution([entry], *factors), partial_sum)
            results.append((checksum, bytes(partial_sum.export_stripe(stripe))))
        assert results[0] == results[1]


def test_segments_and_threads_do_not_change_a_contribution():
    delta = np.resize(generate_values(0, 2**17), 2 * SEGMENT_LENGTH + 300)
    partial_sum, stripe = PartialSum(len(delta)), Stripe(0, len(delta))
    checksum = add_contribution(
        Contribution(list(map(DeltaLayer, np.split(delta, [5, SEGMENT_LENGTH]))), 1, 0, 7), partial_sum, 3
    )
    assert checksum == _native.compute_checksum(delta, 0, 7)
    assert np.array_equal(add_exports(stripe, [partial_sum.export_stripe(stripe)])[: len(delta)], delta)


@pytest.mark.parametrize("limit", [0, 1, 127, 128, 32767, 32768, 2**23 - 1, 2**23, 2**31 - 1])
def test_packed_sums_round_trip(limit):
    sums = np.resize(generate_values(1, limit), 1024)
    sums[:2] = limit, -limit
    packed, unpacked = bytearray(sums.nbytes + 4), np.zeros_like(sums)
    size = _native.pack_sums(sums, packed)
    assert _native.add_packed_sums(unpacked, packed[:size]) == size
    assert np.array_equal(unpacked, sums)


def test_malformed_export_is_an_integrity_error():
    stripe = Stripe(256, 768)
    export = bytes(create_sum(generate_values(2, 1000)).export_stripe(stripe))
    for malformed in (b"", export[:-1], export + b"\0", export[:24] + b"\5" + export[25:]):
        with pytest.raises(IntegrityError, match="not a valid encoding"):
            add_exports(stripe, [malformed])
    with pytest.raises(IntegrityError, match="not a valid encoding"):
        add_exports(Stripe(0, 512), [export])


@pytest.mark.parametrize("stripe_count", [1, 3, 4, 7])
def test_stripes_cover_every_weight_once(stripe_count):
    stripes = split_stripes(COUNT, stripe_count)
    assert len(stripes) == stripe_count
    assert [index for stripe in stripes for index in range(*stripe)] == list(range(COUNT))


@pytest.mark.parametrize("bits", range(2, 17))
def test_update_is_within_half_a_quantization_step(bits):
    sums, base = generate_values(3, 30_000), generate_values(4, 2**24)
    update = CODEC.encode_part(sums, base, OuterStep(5 << 24, 1 << 19, bits))
    expected = 5.0 * sums - base / 32
    assert len(update) == CODEC.estimate_size(COUNT, bits)
    step = np.abs(expected).max() / (2 ** (bits - 1) - 1)
    assert np.abs(CODEC.apply_update(base, update) - base - expected).max() <= step / 2 + 2


def test_update_applies_in_place_by_slices():
    base = generate_values(5, 2**24)
    update = CODEC.encode_part(generate_values(6, 1000), base, OuterStep(1 << 30, 0, 8))
    expected, size = CODEC.apply_update(base, update), CODEC.estimate_size(256, 8)
    CODEC.apply_update(base[:512], update[: 2 * size], out=base[:512])
    CODEC.apply_update(base[512:], update[2 * size :], out=base[512:])
    assert np.array_equal(base, expected)


@pytest.mark.parametrize(("bits", "limit"), [(4, 2**10), (4, 2**26), (8, 2**19), (9, 2**10)])
def test_update_norm_is_exact_across_segments_and_threads(bits, limit):
    sums = np.resize(generate_values(7, limit), SEGMENT_LENGTH + 300)
    base, weights = np.zeros_like(sums), np.empty_like(sums)
    norm = CODEC.apply_and_measure_update(base, CODEC.encode_part(sums, base, OuterStep(1 << 24, 0, bits)), weights, 2)
    assert np.abs(weights - sums).max() <= limit / (2**bits - 2) + 2
    assert norm == math.isqrt(sum(np.square(weights, dtype=np.int64).tolist()))


def test_updated_weights_stay_in_range():
    base = np.full(COUNT, MASTER_LIMIT, np.int32)
    update = CODEC.encode_part(np.full(COUNT, 30_000, np.int32), base, OuterStep(1 << 40, 0, 8))
    assert np.array_equal(CODEC.apply_update(base, update), base)


def test_update_of_wrong_size_is_an_integrity_error():
    with pytest.raises(IntegrityError, match="update has 1041 bytes"):
        CODEC.apply_update(np.zeros(COUNT, np.int32), bytes(1041))


def test_update_test_vector():
    """The vector of docs/formats/aggregation.md."""
    sums, base = np.arange(-150, 150, dtype=np.int32), np.full(300, 3200, np.int32)
    update = CODEC.encode_part(sums, base, OuterStep(16 << 24, 1 << 19, 8))
    assert (len(update), update[:8].hex(), hash_bytes(update)[:16]) == (520, "1400000002080f15", "5288a17418c06080")


@pytest.mark.parametrize("row_count", [1, 37])
def test_validation_errors_match_numpy_at_the_extremes(row_count: int) -> None:
    values = np.random.default_rng(row_count).choice(np.int16([-32768, -1, 0, 32767]), (4, 40, 19))
    blocks = values[0], values[1, :row_count], values[2], values[3, :row_count]
    first_estimates, last_estimates, first_targets, last_targets = values[:, :row_count].astype(np.int64)
    errors, divisor = compute_errors(blocks[:2], blocks[2:])
    expected = last_estimates - first_estimates - (last_targets - first_targets)
    assert np.array_equal(errors, expected)
    assert divisor == np.square(last_targets - first_targets).sum()
    assert _native.sum_products(errors, -errors) == -np.square(expected).sum()
    with pytest.raises(ValueError, match="requires"):
        compute_errors((values[0, :0], blocks[1]), blocks[2:])


def test_bilinear_form_wraps_modulo_64_bits():
    generator = np.random.default_rng(1)
    sums = generator.integers(-(2**31), 2**31, (5, 256), np.int32)
    rows, columns = (generator.integers(-(2**63), 2**63, count) for count in sums.shape)
    assert _native.compute_bilinear_form(rows, sums, columns) == int(rows @ (sums @ columns)) % 2**64


def test_keyed_checksum_is_linear_and_detects_errors_that_cancel_modulo_32_bits():
    stripe, key = Stripe(0, COUNT), bytes(32)
    parts = [create_sum(generate_values(seed, 1000)) for seed in (1, 2)]
    exports, total = [part.export_stripe(stripe) for part in parts], PartialSum(COUNT)
    total.add_exports(exports)
    assert parts[0].export_stripe(stripe, exports=exports[1:]) == total.export_stripe(stripe)
    expected = sum(part.compute_keyed_checksum(key) for part in parts) % 2**64
    assert total.compute_keyed_checksum(key) == total.compute_export_checksum(exports, key) == expected
    assert total.compute_keyed_checksum(bytes([1] * 32)) != expected
    for indices in ([0], [0, 1], [0, 256], [0, 1, 256, 257], [COUNT - 1]):
        damaged = PartialSum(COUNT)
        damaged.add_exports(exports)
        damaged.get_sums(stripe)[indices] ^= np.int32(-(2**31))
        assert damaged.compute_keyed_checksum(key) != expected


def test_concurrent_additions_lose_no_value():
    delta = np.resize(generate_values(0, 1000), SEGMENT_LENGTH + 300)
    partial_sum, contribution = PartialSum(len(delta)), Contribution([DeltaLayer(delta)], 1, 0, 7)
    map_in_threads(lambda _: add_contribution(contribution, partial_sum), range(200), 8)
    assert np.array_equal(partial_sum.get_sums(Stripe(0, len(delta)))[: len(delta)], 200 * delta)

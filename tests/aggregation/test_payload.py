"""The compact payload and its rounding, against docs/formats/payload.md."""

import struct
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from coframe.aggregation import _native as aggregation_native
from coframe.aggregation.huffman import decode_sections, encode_section
from coframe.aggregation.payload import build_payload, get_delta_offset, get_payload_size, parse_payload
from coframe.alignment import IDENTITY, fold_rotation, generate_frame
from coframe.alignment import _native as alignment_native
from coframe.formats.loading import create_round_context
from coframe.model import _native as model_native
from coframe.model.layout import get_layer_offsets
from coframe.model.optimizer import get_displacement_limits
from coframe.model.rounding import get_rounding_errors, get_rounding_grid, round_cells
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.model_config import MODEL_PRESETS, Recipe

DELTA_OFFSET = get_delta_offset(MODEL_PRESETS["small"], 512)


def decode_reference(section, symbol_count):
    """Return the symbols of a section, or None if it is malformed."""
    lengths, sizes, position = section[:256], struct.unpack_from("<4I", section, 256), 272
    if max(lengths) > 11 or sum(2048 >> length for length in lengths if length) != 2048:
        return None
    codewords, total, symbols = {}, 0, []
    for length, symbol in sorted((length, symbol) for symbol, length in enumerate(lengths) if length):
        codewords[f"{total:011b}"[:length]] = symbol
        total += 2048 >> length
    for index, size in enumerate(sizes):
        bits = "".join(f"{byte:08b}"[::-1] for byte in section[position : position + size])
        position, start, expected_count = position + size, 0, symbol_count // 4 * (index + 1)
        for end in range(len(bits) + 1):
            if len(symbols) < expected_count and bits[start:end] in codewords:
                symbols.append(codewords[bits[start:end]])
                start = end
        if len(symbols) < expected_count or -(-start // 8) != size:
            return None
    return symbols


def decode_native(section, symbol_count):
    symbols = np.empty(symbol_count, np.uint8)
    try:
        next(decode_sections(memoryview(section), [symbols]))
    except RefusalError:
        return None
    return symbols.tolist()


def round_delta(config, delta):
    sizes = np.diff(get_layer_offsets(config.model))
    return round_cells(config.model, config.recipe, np.arange(len(sizes)).repeat(sizes), delta).astype(np.int32)


@pytest.fixture(scope="module")
def compact(context):
    config = replace(context.config, recipe=replace(context.config.recipe, delta_encoding="compact"))
    return create_round_context(config, context.assets, context.record, context.secret, *[context.base_weights] * 2)


def test_section_vector():
    section = encode_section(np.array([0, 0, 1, -1, 0, 2, -1, 0], np.int8).view(np.uint8))
    assert section == bytes([1, 3, 3, *[0] * 252, 2]) + bytes.fromhex("01000000" * 4 + "000b0e01")


def test_grid_vector():
    steps, code_limits = get_rounding_grid(MODEL_PRESETS["full"], Recipe(delta_encoding="compact"))
    assert (steps[1], code_limits[1]) == (21324, 8)


@pytest.mark.parametrize("count", [4, 160, 164, 1000, 200_000])
@pytest.mark.parametrize("probability", [1, 0.99, 0.5, 0.01])
def test_section_round_trip(count, probability):
    symbols = (np.random.default_rng(count).geometric(probability, count) - 1).astype(np.uint8)
    section = encode_section(symbols)
    assert decode_native(section, count) == decode_reference(section, count) == symbols.tolist()


def test_corrupted_sections_decode_as_specified():
    generator, refusal_count = np.random.default_rng(1), 0
    for _ in range(1000):
        section = bytearray(encode_section(generator.geometric(0.4, 600).astype(np.uint8)))
        section[generator.integers(len(section))] ^= 1 << generator.integers(8)
        expected = decode_reference(section, 600)
        assert decode_native(section, 600) == expected
        refusal_count += expected is None
    assert 500 < refusal_count < 900


@pytest.mark.parametrize("preset", MODEL_PRESETS)
@pytest.mark.parametrize("local_steps", [1, 2, 40, 500])
def test_rounding_stays_within_its_error_and_the_reach(preset, local_steps):
    model, recipe = MODEL_PRESETS[preset], Recipe(local_steps, delta_encoding="compact")
    for index, reach in enumerate(get_displacement_limits(model, recipe)[:, -1]):
        values = np.linspace(-reach, reach, 20_001).astype(np.int64)
        rounded = round_cells(model, recipe, np.full(len(values), index), values)
        assert np.abs(rounded - values).max() <= get_rounding_errors(model, recipe)[index]
        assert np.abs(rounded).max() <= reach


def test_uniform_delta_fits_the_size_limit_and_decodes_to_its_rounding(compact):
    model, recipe = compact.config.model, compact.config.recipe
    reach = get_displacement_limits(model, recipe)[:, -1].repeat(np.diff(get_layer_offsets(model)))
    delta = np.random.default_rng(2).integers(-reach, reach + 1).astype(np.int32)
    payload = build_payload(compact.config, compact.assets, IDENTITY, compact.base_weights, delta)
    assert len(payload) <= get_payload_size(model, recipe)
    decoded = [layer.decode_values().ravel() for layer in parse_payload(model, payload, recipe).delta_layers]
    assert np.array_equal(np.concatenate(decoded), round_delta(compact.config, delta))


@pytest.mark.parametrize("frame", [IDENTITY, generate_frame(b"compact")])
def test_codes_give_the_verdict_and_the_sum_of_their_values(context, compact, sources, frame):
    config, (stripe,), results = compact.config, context.split_stripes(1), []
    start = fold_rotation(config.model, context.base_weights, frame)
    transitions = sources[0].sample_transitions(config.recipe.local_steps * BATCH_SIZE, b"")
    delta = train(config.model, config.recipe, start, transitions) - start
    for candidate, values in (compact, delta), (context, round_delta(config, delta)):
        partial_sum = candidate.create_partial_sum()
        payload = build_payload(candidate.config, context.assets, frame, start, values)
        results.append((candidate.evaluate_without_audit(payload, partial_sum), partial_sum.export_stripe(stripe)))
    assert results[0][0].refusal is None
    assert results[0] == results[1]


def test_malformed_payloads_are_refused(compact):
    config, weights = compact.config, compact.base_weights
    payload = bytes(build_payload(config, compact.assets, IDENTITY, weights, np.zeros_like(weights)))
    large_codes = encode_section(np.full(get_layer_offsets(config.model)[1], 128, np.uint8))
    for malformed, reason, message in [
        (payload[:DELTA_OFFSET], Reason.MALFORMED_REQUEST, "payload has 81984 bytes"),
        (payload[: DELTA_OFFSET + 9], Reason.MALFORMED_REQUEST, "has 9 bytes, expected at least 272"),
        (payload[:-1], Reason.MALFORMED_REQUEST, "a section of the payload has"),
        (payload + b"\0", Reason.MALFORMED_REQUEST, "1 bytes after its last layer"),
        (payload + bytes(weights.nbytes), Reason.MALFORMED_REQUEST, "expected 81985 to"),
        (payload[:4] + b"\1" + payload[5:], Reason.MALFORMED_REQUEST, "payload header is"),
        (payload[:DELTA_OFFSET] + bytes(1000), Reason.MALFORMED_REQUEST, "is not a prefix coding"),
        (payload[:DELTA_OFFSET] + large_codes, Reason.OUT_OF_RANGE, "layer 0 has magnitude 128"),
    ]:
        with pytest.raises(RefusalError, match=message) as refusal:
            parse_payload(config.model, malformed, config.recipe)
        assert refusal.value.reason == reason


def test_gates_make_one_native_call_for_each_pass_over_all_layers(compact, sources, monkeypatch):
    """Each long call ends in a wait for the GIL, which limits the cores that a node's evaluations can use."""
    config, base = compact.config, compact.base_weights
    transitions = sources[0].sample_transitions(config.recipe.local_steps * BATCH_SIZE, b"")
    payload = build_payload(
        config, compact.assets, IDENTITY, base, train(config.model, config.recipe, base, transitions) - base
    )
    expected_counts = {
        (aggregation_native, "decode_sections"): 1,
        (aggregation_native, "measure_values"): 2,
        (aggregation_native, "add_values"): 2,
        (aggregation_native, "add_contributions"): 1,
        (alignment_native, "rotate_vectors"): 1,
        (model_native, "run_program"): 4,
    }
    spies = {key: Mock(wraps=getattr(*key)) for key in expected_counts}
    for key, spy in spies.items():
        monkeypatch.setattr(*key, spy)
    assert compact.evaluate_without_audit(payload, compact.create_partial_sum()).refusal is None
    assert {key: spy.call_count for key, spy in spies.items()} == expected_counts

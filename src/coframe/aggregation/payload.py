"""The blob that a site uploads: a header, its starting frame, its probe embeddings and its delta."""

import struct
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.aggregation.assets import PROBE_COUNT, PoolAssets
from coframe.aggregation.huffman import decode_sections, encode_section
from coframe.aggregation.networks import embed_probes
from coframe.aggregation.threads import split_segments
from coframe.alignment import Rotation
from coframe.model.layout import get_layer_offsets, get_parameter_count, split_layers
from coframe.model.rounding import Codes, DeltaLayer, compute_codes, get_rounding_grid, split_delta
from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.model_config import DEFAULT_LATENT_WIDTH, ModelConfig, Recipe
from coframe.protocol.pool_config import PoolConfig

_EXACT_VERSION, _COMPACT_VERSION = 1, 2
# Magic, version, the three widths, probe count, latent width less the default. 64 bytes, to align the arrays.
_HEADER = struct.Struct("<4s6I36x")


class Payload(NamedTuple):
    """Views of a payload's buffer, writable if the buffer is. A compact delta is decompressed into new memory."""

    frame: Rotation  # The site started from the base weights with this matrix folded in.
    probe_embeddings: NDArray[np.int16]
    delta: Codes  # Trained weights minus starting weights.
    delta_layers: list[DeltaLayer]  # Views of ``delta``, with their steps.


def get_delta_offset(model: ModelConfig, probe_count: int) -> int:
    width = model.get_latent_width()
    return _HEADER.size + 4 * width**2 + 2 * width * probe_count


def get_payload_size(model: ModelConfig, recipe: Recipe, probe_count: int = PROBE_COUNT) -> int:
    """Return the size of an exact payload, or the limit on the size of a compact one."""
    offset = get_delta_offset(model, probe_count)
    if not recipe.has_compact_delta:
        return offset + 4 * get_parameter_count(model)
    # A Huffman code is no longer than a fixed-width one. Half a bit covers the limit on the length of a codeword.
    half_bits = [2 * int(2 * limit).bit_length() + 1 for limit in get_rounding_grid(model, recipe).code_limits]
    return offset + int(np.diff(get_layer_offsets(model)) @ half_bits) // 16 + (64 << 10)


def check_payload_size(model: ModelConfig, recipe: Recipe, size: int, probe_count: int = PROBE_COUNT) -> None:
    offset, limit = get_delta_offset(model, probe_count), get_payload_size(model, recipe, probe_count)
    if not (offset < size <= limit if recipe.has_compact_delta else size == limit):
        expected = f"{offset + 1} to {limit}" if recipe.has_compact_delta else limit
        raise RefusalError(Reason.MALFORMED_REQUEST, f"payload has {size} bytes, expected {expected}")


def _encode_header(model: ModelConfig, recipe: Recipe, probe_count: int) -> bytes:
    widths = model.feature_width, model.action_feature_width, model.hidden_width
    version = _COMPACT_VERSION if recipe.has_compact_delta else _EXACT_VERSION
    return _HEADER.pack(b"CFPL", version, *widths, probe_count, model.get_latent_width() - DEFAULT_LATENT_WIDTH)


def get_frame(buffer: Bytes) -> Rotation:
    """``buffer`` has a valid header."""
    width = DEFAULT_LATENT_WIDTH + _HEADER.unpack_from(buffer)[-1]
    return np.frombuffer(buffer, "<i4", width**2, _HEADER.size).reshape(width, width)


def get_probe_embeddings(buffer: Bytes) -> NDArray[np.int16]:
    """``buffer`` has a valid header."""
    probe_count, frame = _HEADER.unpack_from(buffer)[-2], get_frame(buffer)
    return np.frombuffer(buffer, "<i2", probe_count * len(frame), _HEADER.size + frame.nbytes).reshape(-1, len(frame))


def parse_payload(
    model: ModelConfig, buffer: Bytes, recipe: Recipe, probe_count: int = PROBE_COUNT, thread_count: int = 1
) -> Payload:
    """Raises ``RefusalError`` if the size, the header or the compression of ``buffer`` is wrong."""
    data = np.frombuffer(buffer, np.uint8)
    check_payload_size(model, recipe, len(data), probe_count)
    if (header := data[: _HEADER.size].tobytes()) != (expected := _encode_header(model, recipe, probe_count)):
        raise RefusalError(Reason.MALFORMED_REQUEST, f"payload header is {header.hex()}, expected {expected.hex()}")
    body = data[get_delta_offset(model, probe_count) :]
    delta = _decode_codes(model, recipe, body.data, thread_count) if recipe.has_compact_delta else body.view("<i4")
    return Payload(get_frame(buffer), get_probe_embeddings(buffer), delta, split_delta(model, recipe, delta))


def build_payload(
    config: PoolConfig,
    assets: PoolAssets,
    frame: Rotation,
    start_weights: NDArray[np.int32],
    delta: NDArray[np.int32],
) -> memoryview:
    """Return a writable payload for the exact ``delta``. ``start_weights`` are the base weights in ``frame``."""
    model, recipe = config.model, config.recipe
    codes: Codes = delta
    if recipe.has_compact_delta:
        codes = _round_delta(model, recipe, delta)
        sections = [encode_section(layer.view(np.uint8)) for layer in split_layers(model, codes)]
        body = np.frombuffer(b"".join(sections), np.uint8)
    else:
        body = np.ascontiguousarray(delta, "<i4").view(np.uint8)
    offset = get_delta_offset(model, len(assets.probes))
    buffer = np.empty(offset + len(body), np.uint8).data
    buffer[: _HEADER.size], buffer[offset:] = _encode_header(model, recipe, len(assets.probes)), body.data
    get_frame(buffer)[:] = frame
    get_probe_embeddings(buffer)[:] = embed_probes(
        model, assets.probes, split_layers(model, start_weights), split_delta(model, recipe, codes)
    )
    return buffer


def _round_delta(model: ModelConfig, recipe: Recipe, delta: NDArray[np.int32]) -> NDArray[np.int8]:
    codes, (steps, code_limits) = np.empty(len(delta), np.int8), get_rounding_grid(model, recipe)
    for segment in split_segments(split_delta(model, recipe, delta)):
        index = segment.layer_index
        codes[segment.indices] = compute_codes(delta[segment.indices], steps[index], code_limits[index])
    return codes


def _decode_codes(model: ModelConfig, recipe: Recipe, data: memoryview, thread_count: int) -> NDArray[np.int8]:
    """The refusal is that of the first malformed layer, for any ``thread_count``."""
    codes = np.frombuffer(allocate_buffer(get_parameter_count(model)), np.int8)
    sections = decode_sections(data, split_layers(model, codes.view(np.uint8)), thread_count)
    for index, limit in enumerate(get_rounding_grid(model, recipe).code_limits):
        symbols, data = next(sections)
        if (magnitude := max(map(abs, symbols.view(np.int8).tolist()))) > limit:
            raise RefusalError(Reason.OUT_OF_RANGE, f"a code of layer {index} has magnitude {magnitude}, limit {limit}")
    if data:
        raise RefusalError(Reason.MALFORMED_REQUEST, f"payload has {len(data)} bytes after its last layer, expected 0")
    return codes

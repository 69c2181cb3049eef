"""The blob that a site uploads: a header, its starting frame, its probe embeddings and its delta."""

import struct
from typing import NamedTuple

import numpy as np
import zstandard
from numpy.typing import NDArray

from coframe.aggregation.assets import PROBE_COUNT, PoolAssets
from coframe.aggregation.networks import embed_probes
from coframe.aggregation.threads import split_segments
from coframe.alignment import Rotation
from coframe.model.layout import LATENT_WIDTH, get_layer_offsets, get_parameter_count, split_layers
from coframe.model.rounding import Codes, DeltaLayer, compute_codes, get_rounding_grid, split_delta
from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.model_config import ModelConfig, Recipe
from coframe.protocol.pool_config import PoolConfig

_EXACT_VERSION, _COMPACT_VERSION = 1, 2
_HEADER = struct.Struct("<4s5I40x")  # Magic, version, the three widths, probe count. 64 bytes, to align the arrays.
_EMBEDDINGS_OFFSET = _HEADER.size + 4 * LATENT_WIDTH**2
DELTA_OFFSET = _EMBEDDINGS_OFFSET + 2 * PROBE_COUNT * LATENT_WIDTH
# Codes hardly repeat, so the smallest match finder leaves only Huffman coding, which is smaller and faster.
_COMPRESSION = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, window_log=17, hash_log=6, min_match=7, write_content_size=1
)


class Payload(NamedTuple):
    """Views of a payload's buffer, writable if the buffer is. A compact delta is decompressed into new memory."""

    frame: Rotation  # The site started from the base weights with this matrix folded in.
    probe_embeddings: NDArray[np.int16]
    delta: Codes  # Trained weights minus starting weights.
    delta_layers: list[DeltaLayer]  # Views of ``delta``, with their steps.


def get_payload_size(model: ModelConfig, recipe: Recipe) -> int:
    """Return the size of an exact payload, or the limit on the size of a compact one."""
    if not recipe.has_compact_delta:
        return DELTA_OFFSET + 4 * get_parameter_count(model)
    # Half a bit more than a fixed-width code covers the tables and the matches of the entropy coder.
    half_bits = [2 * int(2 * limit).bit_length() + 1 for limit in get_rounding_grid(model, recipe).code_limits]
    return DELTA_OFFSET + int(np.diff(get_layer_offsets(model)) @ half_bits) // 16 + (64 << 10)


def check_payload_size(model: ModelConfig, recipe: Recipe, size: int) -> None:
    limit = get_payload_size(model, recipe)
    if not (DELTA_OFFSET < size <= limit if recipe.has_compact_delta else size == limit):
        expected = f"{DELTA_OFFSET + 1} to {limit}" if recipe.has_compact_delta else limit
        raise RefusalError(Reason.MALFORMED_REQUEST, f"payload has {size} bytes, expected {expected}")


def _encode_header(model: ModelConfig, recipe: Recipe) -> bytes:
    widths = model.feature_width, model.action_feature_width, model.hidden_width
    return _HEADER.pack(b"CFPL", _COMPACT_VERSION if recipe.has_compact_delta else _EXACT_VERSION, *widths, PROBE_COUNT)


def get_frame(buffer: Bytes) -> Rotation:
    return np.frombuffer(buffer, "<i4", LATENT_WIDTH**2, _HEADER.size).reshape(LATENT_WIDTH, LATENT_WIDTH)


def get_probe_embeddings(buffer: Bytes) -> NDArray[np.int16]:
    return np.frombuffer(buffer, "<i2", PROBE_COUNT * LATENT_WIDTH, _EMBEDDINGS_OFFSET).reshape(-1, LATENT_WIDTH)


def parse_payload(model: ModelConfig, buffer: Bytes, recipe: Recipe) -> Payload:
    """Raises ``RefusalError`` if the size, the header or the compression of ``buffer`` is wrong."""
    data = np.frombuffer(buffer, np.uint8)
    check_payload_size(model, recipe, len(data))
    if (header := data[: _HEADER.size].tobytes()) != (expected := _encode_header(model, recipe)):
        raise RefusalError(Reason.MALFORMED_REQUEST, f"payload header is {header.hex()}, expected {expected.hex()}")
    body = data[DELTA_OFFSET:]
    delta: Codes
    if recipe.has_compact_delta:
        delta = _decompress_codes(body.data, get_parameter_count(model))
        _check_codes(model, recipe, delta)
    else:
        delta = body.view("<i4")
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
        body = np.frombuffer(_compress_codes(split_layers(model, codes)), np.uint8)
    else:
        body = np.ascontiguousarray(delta, "<i4").view(np.uint8)
    buffer = np.empty(DELTA_OFFSET + len(body), np.uint8).data
    buffer[: _HEADER.size], buffer[DELTA_OFFSET:] = _encode_header(model, recipe), body.data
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


def _check_codes(model: ModelConfig, recipe: Recipe, codes: Codes) -> None:
    code_limits = get_rounding_grid(model, recipe).code_limits
    for index, (layer, limit) in enumerate(zip(split_layers(model, codes), code_limits, strict=True)):
        if (magnitude := max(int(layer.max()), -int(layer.min()))) > limit:
            raise RefusalError(Reason.OUT_OF_RANGE, f"a code of layer {index} has magnitude {magnitude}, limit {limit}")


def _compress_codes(layers: list[Codes]) -> bytes:
    """Return one Zstandard frame, in which each layer starts a new block and so has its own code table."""
    stream = zstandard.ZstdCompressor(compression_params=_COMPRESSION).compressobj(sum(layer.size for layer in layers))
    blocks = [stream.compress(layer.tobytes()) + stream.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK) for layer in layers]
    return b"".join([*blocks, stream.flush()])


def _decompress_codes(body: memoryview, code_count: int) -> NDArray[np.int8]:
    # The message is part of the verdict, so it must not quote the library's.
    error = RefusalError(Reason.MALFORMED_REQUEST, f"the delta is not a Zstandard frame of {code_count} codes")
    output = allocate_buffer(code_count + 1)
    try:
        if zstandard.frame_content_size(body) != code_count:
            raise error
        with zstandard.ZstdDecompressor().stream_reader(body, read_across_frames=True) as reader:
            if reader.readinto(output) != code_count:
                raise error
    except zstandard.ZstdError:
        raise error from None
    return np.frombuffer(output, np.int8, code_count)

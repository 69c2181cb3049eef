"""Compares the pretrained encoder within an ONNX export with the pool's. A conversion can change an operator."""

import numpy as np

from coframe.model.frame_encoder import EncoderError
from coframe.model.onnx_export import Tensors, encode_embedded_encoder
from coframe.model.stem import EncoderMap
from coframe.protocol.encoding import hash_bytes
from coframe.site.encoder_process import IsolatedEncoder

_FRAME_COUNT = 2
_MAX_LEVEL_ERROR, _MAX_RELATIVE_ERROR = 0.5, 1e-3
_checked_inputs: set[object] = set()  # A daemon exports each revision with the same encoder.


def check_embedded_encoder(tensors: Tensors) -> None:
    """Raise ``EncoderError`` if the export of ``tensors`` would fail on random frames, or embed them differently."""
    if "stem.encoder.model" not in tensors:
        return
    encoder = EncoderMap.from_tensors(tensors, "stem.encoder.")
    if (inputs := (hash_bytes(encoder.model.content), encoder.frame_size, encoder.center.shape)) in _checked_inputs:
        return
    frames = np.random.default_rng(0).integers(0, 256, (_FRAME_COUNT, *encoder.frame_size, 3), np.uint8)
    prefix, remedy = "the pool's encoder cannot be part of an ONNX export", "export a .safetensors file instead"
    try:
        expected, actual = (
            IsolatedEncoder(content, encoder.frame_size).embed_frames(frames, max(encoder.center.shape[1:3]))
            * encoder.scale
            for content in (encoder.model.content, encode_embedded_encoder(encoder))
        )
    except EncoderError as error:
        raise EncoderError(f"{prefix}: {error}; or {remedy}") from error
    if not np.allclose(actual, expected, _MAX_RELATIVE_ERROR, _MAX_LEVEL_ERROR):
        level_error = np.abs(actual - expected).max()
        raise EncoderError(f"{prefix}: its conversion changes the output by {level_error:.1f} levels; {remedy}")
    _checked_inputs.add(inputs)

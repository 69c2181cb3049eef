"""Build an ONNX encoder from the weights of a DINOv2 vision transformer, as the `transformers` package names them."""

import math
from collections.abc import Mapping, Sequence
from typing import Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from coframe.model.frame_encoder import EncoderError
from coframe.model.onnx_graph import GraphBuilder, Value, encode_frame_encoder
from coframe.protocol.encoding import PositiveCount

STAGE_COUNT = 4


class Dinov2Config(msgspec.Struct):
    """The keys of `config.json` that the tensors' shapes do not imply."""

    num_hidden_layers: PositiveCount
    num_attention_heads: PositiveCount
    layer_norm_eps: float = 1e-6
    hidden_act: Literal["gelu"] = "gelu"


class _Transformer:
    def __init__(self, weights: Mapping[str, NDArray[Any]], config: Dinov2Config) -> None:
        self._weights, self._config = {name: array.astype(np.float32) for name, array in weights.items()}, config
        self.width = self._weights["embeddings.cls_token"].shape[-1]

    def _apply_linear(self, tokens: Value, name: str, gain: NDArray[np.float32] | float = 1.0) -> Value:
        """`gain` is folded into the outputs."""
        return tokens @ (self._weights[f"{name}.weight"].T * gain) + self._weights[f"{name}.bias"] * gain

    def normalize_tokens(self, tokens: Value, name: str) -> Value:
        gain, offset = self._weights[f"{name}.weight"], self._weights[f"{name}.bias"]
        return tokens.apply("LayerNormalization", gain, offset, epsilon=self._config.layer_norm_eps)

    def embed_patches(self, frames: Value) -> Value:
        """Return [batch, channel, row, column]. The trained grid of positions is interpolated to the frames' grid."""
        kernel, bias = (self._weights[f"embeddings.patch_embeddings.projection.{key}"] for key in ("weight", "bias"))
        patches = frames.apply("Conv", kernel, bias, strides=kernel.shape[2:])
        positions = self._weights["embeddings.position_embeddings"][0, 1:]
        side, builder = math.isqrt(len(positions)), frames.builder
        sizes = builder.add_node("Concat", [1, self.width], patches.apply("Shape", start=2), axis=0)
        omitted = Value(builder, "")
        grid = positions.T.reshape(1, self.width, side, side)
        return patches + builder.add_node("Resize", grid, omitted, omitted, sizes, mode="cubic")

    def prepend_class_token(self, tokens: Value) -> Value:
        token = self._weights["embeddings.cls_token"] + self._weights["embeddings.position_embeddings"][:, :1]
        shape = tokens.apply("Shape", end=1).apply("Concat", [1, self.width], axis=0)
        return tokens.builder.add_node("Expand", token, shape).apply("Concat", tokens, axis=1)

    def _apply_attention(self, tokens: Value, name: str) -> Value:
        head_count = self._config.num_attention_heads

        def split_heads(part: str, axes: list[int], gain: float = 1.0) -> Value:
            values = self._apply_linear(tokens, f"{name}.{part}", gain)
            return values.apply("Reshape", [0, 0, head_count, -1]).apply("Transpose", perm=axes)

        queries = split_heads("query", [0, 2, 1, 3], math.sqrt(head_count / self.width))
        attention = (queries @ split_heads("key", [0, 2, 3, 1])).apply("Softmax", axis=-1)
        mixed = attention @ split_heads("value", [0, 2, 1, 3])
        return mixed.apply("Transpose", perm=[0, 2, 1, 3]).apply("Reshape", [0, 0, -1])

    def apply_block(self, tokens: Value, name: str) -> Value:
        gains = [self._weights[f"{name}.layer_scale{index}.lambda1"] for index in (1, 2)]
        mixed = self._apply_attention(self.normalize_tokens(tokens, f"{name}.norm1"), f"{name}.attention.attention")
        tokens += self._apply_linear(mixed, f"{name}.attention.output.dense", gains[0])
        hidden = self._apply_linear(self.normalize_tokens(tokens, f"{name}.norm2"), f"{name}.mlp.fc1")
        hidden = hidden * ((hidden / np.float32(math.sqrt(2))).apply("Erf") + np.float32(1)) * np.float32(0.5)
        return tokens + self._apply_linear(hidden, f"{name}.mlp.fc2", gains[1])


def build_dinov2_encoder(
    weights: Mapping[str, NDArray[Any]],
    config: Dinov2Config,
    stage_count: int,
    mean: Sequence[float],
    deviation: Sequence[float],
) -> bytes:
    """Return a model that maps frames of any size to their normalized patch tokens, as feature maps.

    A stage is a quarter of the blocks.
    """
    try:
        transformer = _Transformer(weights, config)
        patches = transformer.embed_patches(Value(GraphBuilder(), "frames"))
        tokens = patches.apply("Reshape", [0, 0, -1]).apply("Transpose", perm=[0, 2, 1])
        tokens = transformer.prepend_class_token(tokens)
        for index in range(math.ceil(config.num_hidden_layers * stage_count / STAGE_COUNT)):
            tokens = transformer.apply_block(tokens, f"encoder.layer.{index}")
        tokens = transformer.normalize_tokens(tokens, "layernorm").apply("Slice", [1], [np.iinfo(np.int64).max], [1])
    except KeyError as error:
        raise EncoderError(f"the weights have no tensor {error}, expected a DINOv2 model without SwiGLU") from error
    maps = tokens.apply("Transpose", perm=[0, 2, 1]).apply("Reshape", patches.apply("Shape"))
    return encode_frame_encoder(maps, "coframe dinov2 encoder", mean, deviation)

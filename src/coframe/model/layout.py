"""The layers of a model configuration, and their weight matrices within the flat parameter array."""

import math
from dataclasses import dataclass
from functools import cache
from itertools import accumulate, pairwise
from typing import Literal, TypeVar

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from coframe.model.formats import MASTER_BITS, Int32Array, check_shape
from coframe.protocol.model_config import Activation, ModelConfig

Part = Literal["encoder", "predictor", "decoder"]

# The output layers start small, so that latents are near unit variance and the first prediction is "no change".
_OUTPUT_GAIN_SHIFTS = {"encoder": 1, "predictor": 3, "decoder": 3}

_Scalar = TypeVar("_Scalar", bound=np.generic)


@dataclass(frozen=True)
class Layer:
    """One affine map, stored as a matrix [inputs + 1, outputs] whose last row is the bias.

    In the frame z @ R, a matrix W that `writes_latent` becomes W @ R. If it `reads_latent`, its rows for the
    latent, which come first, become R.T @ those rows.
    """

    index: int
    part: Part
    position: int  # Within the part.
    input_width: int
    output_width: int
    activation: Activation | None  # None in the last layer of a part.

    @property
    def name(self) -> str:
        return f"{self.part}.{self.position}"

    @property
    def shape(self) -> tuple[int, int]:
        return self.input_width + 1, self.output_width

    @property
    def reads_latent(self) -> bool:
        return self.part != "encoder" and self.position == 0

    @property
    def writes_latent(self) -> bool:
        return self.part != "decoder" and self.activation is None


@cache
def list_layers(model: ModelConfig, part: Part | None = None) -> tuple[Layer, ...]:
    """Return the layers of `part`, or else those of the encoder, the predictor and the decoder, if there is one."""
    architecture, latent_width = model.get_architecture(), model.get_latent_width()
    predictor_widths = [architecture.predictor_width or model.hidden_width] * architecture.predictor_depth
    decoder_widths = [architecture.decoder_width or model.hidden_width] * architecture.decoder_depth
    widths: dict[Part, list[int]] = {
        "encoder": [model.feature_width, *[model.hidden_width] * architecture.encoder_depth, latent_width],
        "predictor": [latent_width + model.action_feature_width, *predictor_widths, latent_width],
        "decoder": [latent_width, *decoder_widths, model.feature_width] if model.has_decoder else [],
    }
    layers: list[Layer] = []
    for name, part_widths in widths.items():
        for position, (input_width, output_width) in enumerate(pairwise(part_widths)):
            activation = architecture.activation if position + 2 < len(part_widths) else None
            layers.append(Layer(len(layers), name, position, input_width, output_width, activation))
    return tuple(layer for layer in layers if part in (None, layer.part))


def get_layer_shapes(model: ModelConfig) -> list[tuple[int, int]]:
    """Return (inputs + 1, outputs) for each layer."""
    return [layer.shape for layer in list_layers(model)]


def get_layer_offsets(model: ModelConfig) -> list[int]:
    """Return the index of each layer's first parameter, followed by the parameter count."""
    return [0, *accumulate(rows * columns for rows, columns in get_layer_shapes(model))]


def get_parameter_count(model: ModelConfig) -> int:
    return get_layer_offsets(model)[-1]


def split_layers(model: ModelConfig, flat: NDArray[_Scalar]) -> list[NDArray[_Scalar]]:
    """Return the layers' matrices as views of `flat`."""
    offsets = get_layer_offsets(model)
    check_shape("parameter array", flat, (offsets[-1],))
    return [flat[offsets[i] : offsets[i + 1]].reshape(shape) for i, shape in enumerate(get_layer_shapes(model))]


def initialize_weights(model: ModelConfig, seed: int) -> Int32Array:
    """Return He-uniform master weights with zero biases, derived from `seed` with integers only."""
    weights = np.zeros(get_parameter_count(model), np.int32)
    for layer, matrix_with_bias in zip(list_layers(model), split_layers(model, weights), strict=True):
        matrix = matrix_with_bias[:-1]
        gain_shift = 0 if layer.activation else _OUTPUT_GAIN_SHIFTS[layer.part]
        bound = math.isqrt((6 << 2 * MASTER_BITS) // len(matrix)) >> gain_shift
        stream = blake3(b"coframe initial weights %d %d" % (seed, layer.index)).digest(2 * matrix.size)
        matrix[:] = np.frombuffer(stream, "<i2").reshape(matrix.shape)
        matrix *= bound >> 9
        matrix >>= 6
    return weights

"""Widens a model's hidden layers and its latent without changing one bit of its predictions.

A new hidden unit has random input weights and zero weights to the existing units. A new latent value has zero input
weights and random weights to its readers. So each is neutral, and one side of it has a gradient from the first step.
"""

import numpy as np

from coframe.model.formats import FORWARD_SHIFT, Int32Array
from coframe.model.layout import initialize_weights, list_layers, split_layers
from coframe.protocol.errors import CoframeError
from coframe.protocol.model_config import ModelConfig

_FIXED_MODEL_FIELDS = ("feature_width", "action_feature_width")
_FIXED_ARCHITECTURE_FIELDS = ("encoder_depth", "predictor_depth", "decoder_depth", "activation", "loss_terms")


class WideningError(CoframeError):
    """One model is not a wider form of the other."""


def check_widening(model: ModelConfig, wider_model: ModelConfig) -> None:
    """Raise `WideningError` unless the models differ only in hidden and latent widths, none of which shrinks."""
    for original, wider, names in (
        (model, wider_model, _FIXED_MODEL_FIELDS),
        (model.get_architecture(), wider_model.get_architecture(), _FIXED_ARCHITECTURE_FIELDS),
    ):
        for name in names:
            if (actual := getattr(wider, name)) != (expected := getattr(original, name)):
                raise WideningError(f"{name} is {actual}, expected {expected}, because only widths can grow")
    for layer, wider_layer in zip(list_layers(model), list_layers(wider_model), strict=True):
        if wider_layer.output_width < layer.output_width:
            raise WideningError(
                f"the layer {layer.name} has width {wider_layer.output_width}, expected at least {layer.output_width}"
            )


def _reduce_to_remainders(weights: Int32Array) -> None:
    """Replace random master weights, in place, by random ones whose forward weights are 0.

    Exact zeros would ignore every update below half a forward unit, which in a wide layer is most of a round's update.
    """
    weights &= (1 << FORWARD_SHIFT) - 1
    weights -= 1 << FORWARD_SHIFT - 1


def widen_weights(model: ModelConfig, weights: Int32Array, wider_model: ModelConfig, seed: int) -> Int32Array:
    """Return weights of `wider_model` with the same decoded predictions. Its latents end with additional zeros."""
    check_widening(model, wider_model)
    widened = initialize_weights(wider_model, seed)
    for layer, source, target in zip(
        list_layers(model), split_layers(model, weights), split_layers(wider_model, widened), strict=True
    ):
        # The rows of the actions and the bias follow the inputs that can grow.
        leading_count = model.get_latent_width() if layer.reads_latent else layer.input_width
        new_rows = slice(leading_count, leading_count + len(target) - len(source))
        existing_columns = target[:, : layer.output_width]
        existing_columns[: new_rows.start], existing_columns[new_rows.stop :] = np.split(source, [leading_count])
        if not layer.reads_latent:
            _reduce_to_remainders(existing_columns[new_rows])
        if layer.writes_latent:
            _reduce_to_remainders(target[:, layer.output_width :])
    return widened

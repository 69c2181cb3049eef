"""Turns an export back into a model, a stem and integer weights, from which a new pool can start."""

from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from msgspec import UNSET
from msgspec.structs import replace
from numpy.typing import NDArray

from coframe.model.export import FRAME_UNIT, MEAN_TENSOR_NAME, fold_frame_offset
from coframe.model.export_arithmetic import count_layers
from coframe.model.formats import (
    ACTIVATION_BITS,
    FORWARD_SHIFT,
    INT16_LIMIT,
    MASTER_LIMIT,
    WEIGHT_BITS,
    Int16Array,
    Int32Array,
    ShapeError,
    check_shape,
)
from coframe.model.inputs import InputSpecification
from coframe.model.layout import Part, get_parameter_count, list_layers, split_layers
from coframe.model.stem import EncoderMap, StateMap, Stem
from coframe.model.widening import widen_weights
from coframe.model.world_model import read_export
from coframe.protocol.errors import CoframeError
from coframe.protocol.model_config import DEFAULT_LATENT_WIDTH, HIDDEN_WIDTH_MULTIPLE, Architecture, ModelConfig

Tensors = Mapping[str, NDArray[Any]]


def _convert_to_integers(tensors: Tensors, name: str, unit: float, limit: int = INT16_LIMIT) -> NDArray[np.int32]:
    values = np.rint(tensors[name] / np.float32(unit))
    if not (np.abs(values) <= limit).all():  # Also true for NaN.
        raise ShapeError(f"{name} has the magnitude {np.abs(tensors[name]).max():g}, expected at most {limit * unit:g}")
    return np.ascontiguousarray(values, np.int32)


def _infer_model(tensors: Tensors, activation: Any) -> ModelConfig:
    """An export does not name its loss terms, so the result has the default ones."""

    def list_widths(part: Part) -> list[int]:
        return [len(tensors[f"{part}.{index}.bias"]) for index in range(count_layers(tensors, part))]

    encoder, predictor, decoder = list_widths("encoder"), list_widths("predictor"), list_widths("decoder")
    if not decoder:
        raise ShapeError("it has no decoder, expected a revision of format version 2 or later")
    hidden_width = [*encoder[:-1], *predictor[:-1], *decoder[:-1], HIDDEN_WIDTH_MULTIPLE][0]
    widths = (part[0] if len(part) > 1 and part[0] != hidden_width else UNSET for part in (predictor, decoder))
    depths = len(encoder) - 1, len(predictor) - 1, len(decoder) - 1
    architecture = Architecture(*depths, next(widths), next(widths), activation)
    latent_width = UNSET if encoder[-1] == DEFAULT_LATENT_WIDTH else encoder[-1]
    return ModelConfig(decoder[-1], len(tensors["stem.action.weight"]), hidden_width, architecture, latent_width)


def _restore_stem(tensors: Tensors, metadata: Mapping[str, str]) -> Stem:
    def restore_projection(kind: str, unit: float) -> Int16Array:
        weight = _convert_to_integers(tensors, f"stem.{kind}.weight", unit)
        return np.ascontiguousarray(np.moveaxis(weight, 0, -1), np.int16)

    def restore_vector_map(kind: str, unit: float) -> StateMap:
        return StateMap(tensors[f"stem.{kind}.center"], tensors[f"stem.{kind}.scale"], restore_projection(kind, unit))

    return Stem(
        restore_projection("frame", FRAME_UNIT),
        _convert_to_integers(tensors, "stem.frame.bias", FRAME_UNIT, 1 << 30),
        *restore_vector_map("action", 2.0**-ACTIVATION_BITS),
        frame_stride=int(metadata["frame_stride"]),
        camera_count=int(metadata["camera_count"]),
        state=restore_vector_map("state", FRAME_UNIT) if "stem.state.center" in tensors else None,
        inputs=msgspec.json.decode(metadata["inputs"], type=InputSpecification) if "inputs" in metadata else None,
        encoder=EncoderMap.from_tensors(tensors, "stem.encoder.") if "stem.encoder.model" in tensors else None,
    )


@dataclass(frozen=True)
class ImportedModel:
    model: ModelConfig
    stem: Stem
    tensors: Tensors

    @classmethod
    def load(cls, path: Path) -> "ImportedModel":
        tensors, metadata = read_export(path)
        if "frame" in metadata:
            raise CoframeError(
                f"{path} is a site's export, which has that site's units and shows its mean frame; expected one from "
                "`coframe model export` with an administrator's credentials, or with --bundle"
            )
        try:
            imported = cls(_infer_model(tensors, metadata["activation"]), _restore_stem(tensors, metadata), tensors)
            check_shape("stem.frame.bias", imported.stem.frame_bias, (imported.model.feature_width,))
            for layer in list_layers(imported.model):
                check_shape(
                    f"{layer.name}.weight", tensors[f"{layer.name}.weight"].T, (layer.input_width, layer.output_width)
                )
                for kind in ("weight", "bias"):
                    _convert_to_integers(tensors, f"{layer.name}.{kind}", 2.0**-WEIGHT_BITS)
        except (KeyError, IndexError) as error:
            raise CoframeError(f"{path} cannot start a pool: it lacks a tensor or a metadata key ({error})") from error
        except (ShapeError, ValueError) as error:
            raise CoframeError(f"{path} cannot start a pool: {error}") from error
        return imported

    def get_model_with_loss(self, model: ModelConfig) -> ModelConfig:
        """Return the export's model with the loss terms of ``model``."""
        architecture = replace(self.model.get_architecture(), loss_terms=model.get_architecture().loss_terms)
        return replace(self.model, architecture=architecture)

    def compute_weights(self, model: ModelConfig, mean_frame: Int16Array, seed: int) -> Int32Array:
        """Return master weights of ``model``, which may be wider, for a pool whose sites center on ``mean_frame``.

        An export has only the forward weights. The master weights get random remainders, since without them a
        forward weight would ignore every update below half of its unit.
        """
        tensors, generator = self.tensors, np.random.default_rng(seed)
        if MEAN_TENSOR_NAME in tensors:
            offset = tensors[MEAN_TENSOR_NAME] - mean_frame * 2.0**-ACTIVATION_BITS
            tensors = fold_frame_offset(tensors, np.where(self.stem.image_mask, offset, 0))
        half_unit = 1 << FORWARD_SHIFT - 1
        weights = generator.integers(-half_unit, half_unit, get_parameter_count(self.model), np.int32)
        for layer, matrix in zip(list_layers(self.model), split_layers(self.model, weights), strict=True):
            for kind, rows in ("weight", matrix[:-1]), ("bias", matrix[-1]):
                rows += _convert_to_integers(tensors, f"{layer.name}.{kind}", 2.0**-WEIGHT_BITS).T << FORWARD_SHIFT
        weights.clip(-MASTER_LIMIT, MASTER_LIMIT, out=weights)
        source_model = self.get_model_with_loss(model)
        return weights if model == source_model else widen_weights(source_model, weights, model, seed)

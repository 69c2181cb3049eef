"""The arithmetic of an exported model, written once for NumPy, ONNX and PyTorch.

Rounding errors grow with the depth and the weights, so only the integer model's own rounding keeps the tolerance of
docs/model.md. That needs exact sums, and so float64.
"""

from collections.abc import Iterable, Sequence
from typing import Any, Protocol

from coframe.model.formats import BIAS_INPUT, INT16_LIMIT, LEAK_SHIFT, STEM_LIMIT
from coframe.model.layout import Part
from coframe.model.stem import ACTION_LEVEL_LIMIT
from coframe.protocol.errors import CoframeError

FEATURE_LIMIT = STEM_LIMIT / BIAS_INPUT
_ACTIVATION_LIMIT = INT16_LIMIT / BIAS_INPUT
_NEGATIVE_SLOPES = {"relu": 0.0, "leaky_relu": 2.0**-LEAK_SHIFT}
_UNIT = float(BIAS_INPUT)

Array = Any  # A back end's array. It has the operators +, -, * and /.


class ArrayBackend(Protocol):
    def get_tensor(self, name: str) -> Array: ...

    def apply_weight(self, values: Array, name: str) -> Array:
        """Return the product of `values` and the transpose of the tensor `name`, flattened to two axes."""

    def mask_columns(self, values: Array, name: str) -> Array:
        """Return `values` with 0 in each column in which the tensor `name` is 0."""

    def round_down(self, values: Array) -> Array: ...

    def round_to_even(self, values: Array) -> Array: ...

    def clip_values(self, values: Array, limit: float) -> Array: ...

    def compute_maximum(self, first: Array, second: Array) -> Array: ...

    def join_columns(self, parts: Sequence[Array]) -> Array: ...


def count_layers(tensor_names: Iterable[str], part: Part) -> int:
    return sum(name.startswith(part) and name.endswith(".bias") for name in tensor_names)


class ExportArithmetic:
    def __init__(self, backend: ArrayBackend, tensor_names: Iterable[str], activation: str) -> None:
        self._backend, self._tensor_names, self._negative_slope = (
            backend,
            list(tensor_names),
            _NEGATIVE_SLOPES[activation],
        )

    def round_values(self, values: Array, limit: float) -> Array:
        return self._backend.clip_values(self._backend.round_down(values * _UNIT + 0.5) / _UNIT, limit)

    def _project_vectors(self, kind: str, values: Array) -> Array:
        backend = self._backend
        center, scale = (backend.get_tensor(f"stem.{kind}.{name}") for name in ("center", "scale"))
        values = backend.mask_columns(values, f"stem.{kind}.scale")  # An unused column may be NaN or infinite.
        levels = backend.clip_values(backend.round_to_even((values - center) * scale), float(ACTION_LEVEL_LIMIT))
        return backend.apply_weight(levels, f"stem.{kind}.weight")

    def compute_features(self, pixels: Array, states: Array | None) -> Array:
        """`pixels` [..., value] are the centered pixels or the pretrained encoder's levels."""
        features = self._backend.apply_weight(pixels, "stem.frame.weight") + self._backend.get_tensor("stem.frame.bias")
        if states is not None:
            features = features + self._project_vectors("state", states)
        return self.round_values(features, FEATURE_LIMIT)

    def run_layers(self, part: Part, values: Array) -> Array:
        backend = self._backend
        if not (layer_count := count_layers(self._tensor_names, part)):
            raise CoframeError(f"the model has no {part}, expected the tensor '{part}.0.bias'")
        for index in range(layer_count):
            if index:
                values = backend.compute_maximum(
                    values, backend.round_down(values * (self._negative_slope * _UNIT)) / _UNIT
                )
            values = backend.apply_weight(values, f"{part}.{index}.weight") + backend.get_tensor(f"{part}.{index}.bias")
            values = self.round_values(values, _ACTIVATION_LIMIT)
        return values

    def predict_step(self, latents: Array, actions: Array) -> Array:
        features = self.round_values(self._project_vectors("action", actions), FEATURE_LIMIT)
        increments = self.run_layers("predictor", self._backend.join_columns([latents, features]))
        return self._backend.clip_values(latents + increments, _ACTIVATION_LIMIT)

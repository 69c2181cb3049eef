"""Inference with the same arithmetic as the training step."""

from collections.abc import Sequence

import numpy as np

from coframe.model.formats import INT16_LIMIT, Int16Array, Int32Array, check_shape
from coframe.model.kernels import MAXIMUM_BATCH_SIZE, PackedMatrix, allocate_layer_scratch, allocate_left_operand
from coframe.model.layout import LATENT_WIDTH, get_layer_shapes, split_layers
from coframe.model.program import Instruction, Opcode, Program
from coframe.protocol.errors import CoframeError
from coframe.protocol.model_config import ModelConfig

UNIT_SCALE = 1 << 16

Weights = Int32Array | Sequence[Int32Array]
"""A flat parameter array or its six matrices."""

_ENCODER_LAYERS = (0, 1, 2)
_PREDICTOR_LAYERS = (3, 4, 5)


class Network:
    """The encoder and the predictor. Loading other weights reuses every buffer. Use one instance per thread.

    Each `encode` call reads the encoder's weights again, so pass it all frames at once. A rollout needs a `predict`
    call for each step, so the first one keeps the predictor's packed weights.
    """

    def __init__(self, model: ModelConfig, weights: Weights | None = None, thread_count: int = 1) -> None:
        self.model, self.thread_count = model, thread_count
        self._shapes = get_layer_shapes(model)
        self._packed_layers = {index: PackedMatrix(*self._shapes[index]).panels for index in _PREDICTOR_LAYERS}
        self._inputs = [allocate_left_operand(MAXIMUM_BATCH_SIZE, rows - 1, True) for rows, _ in self._shapes[:4]]
        self._inputs[2] = self._inputs[1]  # A layer copies its inputs before it writes any output.
        self._inputs += self._inputs[1:3]  # Both halves have the same hidden width.
        self._scratch = allocate_layer_scratch(max(rows for rows, _ in self._shapes))
        self._sources: list[tuple[Int32Array | None, Int32Array | None]] = []
        self._delta_scale = UNIT_SCALE
        if weights is not None:
            self.load(weights)

    def load(self, weights: Weights, delta: Weights | None = None, delta_scale: int = UNIT_SCALE) -> None:
        """Use weights + round(delta * delta_scale / 2**16), for a scale up to UNIT_SCALE.

        Neither array is copied, so they must not change until the next `load` or `unload`.
        """
        deltas = [None] * len(self._shapes) if delta is None else self._split_weights(delta)
        self._sources = list(zip(self._split_weights(weights), deltas, strict=True))
        self._delta_scale = delta_scale

    def unload(self) -> None:
        """Drop the references to the loaded arrays."""
        self._sources = []

    def encode(self, features: Int16Array) -> Int16Array:
        """Map frame features [..., feature] to latents [..., 64]."""
        check_shape("features", features, (*features.shape[:-1], self.model.feature_width))
        return self._run_layers(_ENCODER_LAYERS, features)

    def predict(self, latents: Int16Array, actions: Int16Array) -> Int16Array:
        """Map latents [..., 64] and action features [..., action feature] to the next latents."""
        check_shape("latents", latents, (*latents.shape[:-1], LATENT_WIDTH))
        check_shape("actions", actions, (*latents.shape[:-1], self.model.action_feature_width))
        increments = self._run_layers(_PREDICTOR_LAYERS, np.concatenate([latents, actions], axis=-1))
        predictions: Int16Array = (
            (latents.astype(np.int32) + increments).clip(-INT16_LIMIT, INT16_LIMIT).astype(np.int16)
        )
        return predictions

    def _split_weights(self, weights: Weights) -> list[Int32Array]:
        layers = split_layers(self.model, weights) if isinstance(weights, np.ndarray) else weights
        for index, (layer, shape) in enumerate(zip(layers, self._shapes, strict=True)):
            check_shape(f"layer {index}", layer, shape)
        return [np.ascontiguousarray(layer) for layer in layers]

    def _run_layers(self, indices: Sequence[int], inputs: Int16Array) -> Int16Array:
        if not self._sources:
            raise CoframeError("the network has no weights, expected a call of load")
        rows = inputs.reshape(-1, inputs.shape[-1])
        outputs = np.empty((len(rows), LATENT_WIDTH), np.int16)
        for start in range(0, len(rows), MAXIMUM_BATCH_SIZE):
            self._run_batch(indices, *(array[start : start + MAXIMUM_BATCH_SIZE] for array in (rows, outputs)))
        return outputs.reshape(*inputs.shape[:-1], LATENT_WIDTH)

    def _run_batch(self, indices: Sequence[int], inputs: Int16Array, outputs: Int16Array) -> None:
        buffers, instructions = [self._inputs[index][: len(inputs)] for index in indices] + [outputs], []
        buffers[0][:, : inputs.shape[1]] = inputs
        for index, source, target in zip(indices, buffers, buffers[1:], strict=False):
            row_count, column_count = self._shapes[index]
            activations = target[:, :column_count], source[:, :row_count], self._scratch
            operands = *activations, *self._sources[index], self._packed_layers.get(index)
            minimum = -INT16_LIMIT if index == indices[-1] else 0
            instructions.append(Instruction(Opcode.APPLY_LAYER, operands, (minimum, self._delta_scale)))
        Program(instructions, self.thread_count).run()
        for index in self._packed_layers.keys() & indices:
            self._sources[index] = None, None

"""Inference with the same arithmetic as the training step."""

from collections.abc import Sequence

import numpy as np

from coframe.model.expressions import Add, Cell, Requantize, compile_expression
from coframe.model.formats import INT16_LIMIT, LEAK_SHIFT, Int16Array, Int32Array, Int64Array, check_shape
from coframe.model.kernels import (
    MAXIMUM_BATCH_SIZE,
    PANEL_WIDTH,
    allocate_layer_inputs,
    allocate_layer_scratch,
    allocate_packed_output,
)
from coframe.model.layout import Layer, Part, get_layer_shapes, list_layers, split_layers
from coframe.model.program import Instruction, Opcode, Program
from coframe.model.rounding import Codes, DeltaLayer
from coframe.protocol.errors import CoframeError
from coframe.protocol.model_config import ModelConfig

UNIT_SCALE = 1 << 16
_LATENT, _INCREMENT = Cell("latent"), Cell("increment")
_PREDICTION = Requantize(Add(_LATENT, _INCREMENT), 0, -INT16_LIMIT)

Weights = Int32Array | Sequence[Int32Array]
"""A flat parameter array or its layers' matrices."""


def get_output_minimum(layer: Layer) -> int:
    return 0 if layer.activation == "relu" else -INT16_LIMIT


class Network:
    """The encoder, predictor and decoder. Use one instance per thread.

    Each `encode` or `decode` call reads its weights again, so pass it all rows at once. A rollout reads the predictor
    in each step, so the first one keeps its packed weights.
    """

    def __init__(self, model: ModelConfig, weights: Weights | None = None, thread_count: int = 1) -> None:
        self.model, self.thread_count = model, thread_count
        self._shapes = get_layer_shapes(model)
        self._packed_layers: dict[int, Int16Array] = {}
        self._sources: list[tuple[Int32Array | None, DeltaLayer | None]] = []
        self._input_buffers: dict[int, Int16Array] = {}  # By width.
        self._scratch = np.empty((0, 0), np.int16)
        self._row_capacity = 0  # Of both.
        self._delta_scale = UNIT_SCALE
        self._code_products: dict[int, Int64Array] | None = None
        if weights is not None:
            self.load(weights)

    def load(
        self, weights: Weights, delta: Weights | Sequence[DeltaLayer] | None = None, delta_scale: int = UNIT_SCALE
    ) -> None:
        """Use weights + round(delta * delta_scale / 2**16), for a scale up to UNIT_SCALE.

        Neither array is copied, so they must not change until the next `load` or `unload`.
        """
        deltas = [None] * len(self._shapes) if delta is None else self._split_delta(delta)
        self._sources = list(zip(self._split_weights(weights), deltas, strict=True))
        self._delta_scale, self._code_products = delta_scale, None

    def record_code_products(self) -> dict[int, Int64Array]:
        """Return a dictionary that gains an entry, until the next `load`, for each layer that runs with int8 codes.

        The entry for a layer's index sums to the dot product of its codes and its weights, which need no pass of
        their own.
        """
        self._code_products = {}
        return self._code_products

    def finish(self) -> None:
        """Complete what the calls since `load` have deferred. Only a subclass defers anything."""

    def unload(self) -> None:
        """Drop the references to the loaded arrays, and recycle the buffers."""
        self._sources, self._packed_layers = [], {}
        self._input_buffers, self._scratch, self._row_capacity = {}, np.empty((0, 0), np.int16), 0

    def encode(self, features: Int16Array) -> Int16Array:
        """Map frame features [..., feature] to latents [..., latent]."""
        check_shape("features", features, (*features.shape[:-1], self.model.feature_width))
        return self._run_layers("encoder", features)

    def predict(self, latents: Int16Array, actions: Int16Array) -> Int16Array:
        """Map latents [..., latent] and action features [..., action feature] to the next latents."""
        self._check_predictor_inputs(latents, actions)
        return self._run_layers("predictor", latents, actions)

    def predict_steps(self, latents: Int16Array, step_actions: Sequence[Int16Array]) -> list[Int16Array]:
        """Return the latents [row, latent] after each step. A step with fewer actions continues the first rows."""
        instructions: list[Instruction] = []
        steps = [latents]
        for actions in step_actions:
            self._check_predictor_inputs(latents := steps[-1][: len(actions)], actions)
            steps.append(self._compile_layers(instructions, "predictor", latents, actions))
        Program(instructions, self.thread_count).run()
        return steps[1:]

    def decode(self, latents: Int16Array) -> Int16Array:
        """Map latents [..., latent] to frame features [..., feature].

        The predicted change of the features is decode(predicted latent) - decode(current latent).
        """
        if not self.model.has_decoder:
            raise CoframeError("the model has no decoder, expected 'reconstruction' in its loss_terms")
        check_shape("latents", latents, (*latents.shape[:-1], self.model.get_latent_width()))
        return self._run_layers("decoder", latents)

    def _check_predictor_inputs(self, latents: Int16Array, actions: Int16Array) -> None:
        check_shape("latents", latents, (*latents.shape[:-1], self.model.get_latent_width()))
        check_shape("actions", actions, (*latents.shape[:-1], self.model.action_feature_width))

    def _split_weights(self, weights: Weights) -> list[Int32Array]:
        layers = split_layers(self.model, weights) if isinstance(weights, np.ndarray) else weights
        for index, (layer, shape) in enumerate(zip(layers, self._shapes, strict=True)):
            check_shape(f"layer {index}", layer, shape)
        return [np.ascontiguousarray(layer) for layer in layers]

    def _split_delta(self, delta: Weights | Sequence[DeltaLayer]) -> list[DeltaLayer]:
        items = split_layers(self.model, delta) if isinstance(delta, np.ndarray) else delta
        layers = [item if isinstance(item, DeltaLayer) else DeltaLayer(np.ascontiguousarray(item)) for item in items]
        for index, (layer, shape) in enumerate(zip(layers, self._shapes, strict=True)):
            check_shape(f"layer {index} of the delta", layer.codes, shape)
        return layers

    def _run_layers(self, part: Part, *inputs: Int16Array) -> Int16Array:
        """Everything is in one program, because each NumPy call would pass the GIL to another thread."""
        instructions: list[Instruction] = []
        outputs = self._compile_layers(instructions, part, *inputs)
        Program(instructions, self.thread_count).run()
        return outputs

    def _compile_layers(self, instructions: list[Instruction], part: Part, *inputs: Int16Array) -> Int16Array:
        """Extend `instructions`, and return the array that they fill. The first layer reads all `inputs`' columns."""
        if not self._sources:
            raise CoframeError("the network has no weights, expected a call of load")
        layers = list_layers(self.model, part)
        matrices = [np.ascontiguousarray(array, np.int16).reshape(-1, array.shape[-1]) for array in inputs]
        outputs = np.empty((len(matrices[0]), layers[-1].output_width), np.int16)
        for start in range(0, len(outputs), MAXIMUM_BATCH_SIZE):
            rows = slice(start, start + MAXIMUM_BATCH_SIZE)
            instructions += self._compile_batch(layers, [matrix[rows] for matrix in matrices], outputs[rows])
        return outputs.reshape(*inputs[0].shape[:-1], outputs.shape[1])

    def _allocate_code_products(self, layer: Layer, codes: Codes | None) -> Int32Array | None:
        if self._code_products is None or codes is None or codes.dtype != np.int8:
            return None
        self._code_products[layer.index] = products = np.empty((1, layer.output_width // PANEL_WIDTH), np.int64)
        return products.view(np.int32)

    def _reserve_buffers(self, row_count: int) -> None:
        """One buffer for each width is enough, because a layer copies its inputs before it writes any output."""
        if row_count > self._row_capacity:
            widths = sorted({input_count - 1 for input_count, _ in self._shapes})
            self._input_buffers = dict(zip(widths, allocate_layer_inputs(row_count, widths), strict=True))
            self._scratch, self._row_capacity = allocate_layer_scratch(max(widths) + 1, row_count), row_count

    def _compile_batch(
        self, layers: Sequence[Layer], inputs: Sequence[Int16Array], outputs: Int16Array
    ) -> list[Instruction]:
        self._reserve_buffers(len(outputs))
        is_residual = layers[0].part == "predictor"
        buffers = [self._input_buffers[layer.input_width][: len(outputs)] for layer in layers] + [
            np.empty_like(outputs) if is_residual else outputs
        ]
        instructions, column = [], 0
        for matrix in inputs:
            instructions.append(Instruction(Opcode.COPY, (buffers[0][:, column : column + matrix.shape[1]], matrix)))
            column += matrix.shape[1]
        for layer, source, target in zip(layers, buffers, buffers[1:], strict=False):
            instructions += self._compile_layer(layer, source, target[:, : layer.output_width], self._scratch)
        if is_residual:
            instructions.append(compile_expression(outputs, _PREDICTION, {_LATENT: inputs[0], _INCREMENT: buffers[-1]}))
        for layer in layers:
            if layer.index in self._packed_layers:
                self._sources[layer.index] = None, None
        return instructions

    def _compile_layer(
        self, layer: Layer, inputs: Int16Array, outputs: Int16Array, scratch: Int16Array
    ) -> list[Instruction]:
        return [self._compile_product(layer, inputs, outputs, scratch, None)]

    def _reserve_packed_weights(self, layer: Layer) -> None:
        if layer.part == "predictor" and layer.index not in self._packed_layers:
            self._packed_layers[layer.index] = allocate_packed_output(*layer.shape)

    def _compile_product(
        self, layer: Layer, inputs: Int16Array, outputs: Int16Array, scratch: Int16Array, sums: Int32Array | None
    ) -> Instruction:
        """`sums` receives the accumulators."""
        self._reserve_packed_weights(layer)
        weights, delta = self._sources[layer.index]
        codes, step = delta or (None, 1)
        sources = weights, codes, self._packed_layers.get(layer.index), self._allocate_code_products(layer, codes)
        leak_shift = LEAK_SHIFT if layer.activation == "leaky_relu" else 0
        parameters = get_output_minimum(layer), self._delta_scale, leak_shift, step
        return Instruction(Opcode.APPLY_LAYER, (outputs, inputs, scratch, *sources, sums), parameters)

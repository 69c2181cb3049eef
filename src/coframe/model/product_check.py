"""Repeats an inference with Freivalds' check in place of the matrix products. It detects faults, not forgeries.

A `RecordingNetwork` logs each layer's accumulators A = X @ W. A `CheckingNetwork` takes A from the log, derives X and W
itself, and tests S @ A == (S @ X) @ W modulo 2**32 for a random S. One wrong accumulator in a column always fails.
Several pass with a probability of at most 2**-12, which needs errors that are all multiples of 2**28.
"""

import secrets
from collections import deque

import numpy as np

from coframe.model.expressions import Cell, Expression, LeakyRelu, Requantize, compile_expression
from coframe.model.formats import WEIGHT_BITS, Int16Array, Int32Array
from coframe.model.kernels import allocate_layer_scratch, allocate_recycled
from coframe.model.layout import Layer
from coframe.model.network import Network, get_output_minimum
from coframe.model.program import Instruction, Opcode, Program
from coframe.protocol.errors import IntegrityError
from coframe.protocol.model_config import ModelConfig

CHECK_ROW_COUNT = 3  # Of S. Split into int16 halves, they fill one tile of the kernels.
MAX_CHECKED_BIT_COUNT = 28  # Modulo 2**32, errors in the higher bits could cancel. Honest deltas reach about 2**24.
MIN_CHECKED_WIDTH = 256  # A layer with fewer inputs or outputs is cheaper to compute again.
_ACCUMULATOR = Cell("accumulator")

AccumulatorLog = deque[Int32Array]


class ProductCheckError(IntegrityError):
    """The logged accumulators are wrong, or too large for the check. Only a full repetition can tell which."""


def _is_checked(layer: Layer) -> bool:
    return min(layer.shape) >= MIN_CHECKED_WIDTH


class RecordingNetwork(Network):
    def __init__(self, log: AccumulatorLog, model: ModelConfig, thread_count: int = 1) -> None:
        super().__init__(model, None, thread_count)
        self._log = log

    def _compile_layer(
        self, layer: Layer, inputs: Int16Array, outputs: Int16Array, scratch: Int16Array
    ) -> list[Instruction]:
        if not _is_checked(layer):
            return super()._compile_layer(layer, inputs, outputs, scratch)
        self._log.append(allocate_recycled((len(outputs), 2 * layer.output_width)).view(np.int32))
        return [self._compile_product(layer, inputs, outputs, scratch, self._log[-1])]


class CheckingNetwork(Network):
    """Needs the calls that made `log`, in their order. No result is valid until `finish` has returned."""

    def __init__(self, log: AccumulatorLog, model: ModelConfig, thread_count: int = 1) -> None:
        super().__init__(model, None, thread_count)
        self._log = log
        self._sums: dict[Layer, tuple[Int32Array, Int32Array]] = {}  # S @ X and S @ A, over all calls.

    def _reserve_packed_weights(self, layer: Layer) -> None:
        if not _is_checked(layer):  # `finish` reads each other layer once, however many steps a rollout had.
            super()._reserve_packed_weights(layer)

    def _compile_layer(
        self, layer: Layer, inputs: Int16Array, outputs: Int16Array, scratch: Int16Array
    ) -> list[Instruction]:
        if not _is_checked(layer):
            return super()._compile_layer(layer, inputs, outputs, scratch)
        if not self._log or (accumulators := self._log.popleft()).shape != outputs.shape:
            raise ProductCheckError(f"the log has no accumulators of shape {outputs.shape} for layer {layer.name}")
        if layer not in self._sums:
            input_sums, output_sums = (np.zeros((CHECK_ROW_COUNT + 1, width), np.int32) for width in layer.shape)
            self._sums[layer] = input_sums, output_sums
        factors = np.frombuffer(bytearray(secrets.token_bytes(4 * CHECK_ROW_COUNT * len(outputs))), np.int32)
        factors[: len(outputs)] |= 1
        factors = factors.reshape(CHECK_ROW_COUNT, -1)
        activation: Expression = Requantize(_ACCUMULATOR, WEIGHT_BITS, get_output_minimum(layer))
        if layer.activation == "leaky_relu":
            activation = LeakyRelu(activation)
        activations = allocate_recycled(outputs.shape)
        return [
            Instruction(Opcode.COMBINE_ROWS, (self._sums[layer][0], factors, inputs)),
            Instruction(Opcode.COMBINE_ROWS, (self._sums[layer][1], factors, accumulators)),
            compile_expression(activations, activation, {_ACCUMULATOR: accumulators}),
            Instruction(Opcode.COPY, (outputs, activations)),
        ]

    def finish(self) -> None:
        """Raises `ProductCheckError`."""
        for layer, (input_sums, output_sums) in self._sums.items():
            low_halves = input_sums[:-1].astype(np.int16)
            inputs = np.concatenate([low_halves, (input_sums[:-1] - low_halves >> 16).astype(np.int16)])
            products = np.empty((len(inputs), layer.output_width), np.int32)
            outputs, scratch = np.empty_like(products, np.int16), allocate_layer_scratch(layer.shape[0], len(inputs))
            Program([self._compile_product(layer, inputs, outputs, scratch, products)], self.thread_count).run()
            expected = products[:CHECK_ROW_COUNT] + (products[CHECK_ROW_COUNT:] << 16)
            if (output_sums[-1] >> MAX_CHECKED_BIT_COUNT).any() or not np.array_equal(output_sums[:-1], expected):
                raise ProductCheckError(f"the accumulators of layer {layer.name} do not pass Freivalds' check")
        self._sums = {}

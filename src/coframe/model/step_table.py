"""One training step as a table of tensors and operations. It drives the trainer, the prover and the verifier.

A tensor is an array [row, unit]. Encoder tensors have 128 rows: 64 current frames, then the 64 next frames. Decoder
tensors have 128 rows too: the current latents, then the predicted ones. Predictor tensors have 64.

With features f and f', their latents z and z', the prediction p = z + predictor(z, action) and the decoder g, the step
computes the gradient of the sum of the configured loss terms. Each is invariant under a rotation of the latent.

    prediction      |p - z'|^2
    reconstruction  |g(z) - f|^2
    feature_change  |g(p) - g(z) - (f' - f)|^2
    motion          -|z' - z|^2 / 4
    whitening       (|Z'Z/n - I|^2 + 2 |mean z|^2) / 2
"""

from dataclasses import dataclass
from functools import cache, cached_property, reduce

import numpy as np
from numpy.typing import ArrayLike

from coframe.model.expressions import (
    Add,
    Cell,
    Expression,
    LeakyMask,
    LeakyRelu,
    MaskPositive,
    Requantize,
    Subtract,
    evaluate_expression,
    list_cells,
)
from coframe.model.formats import ACTIVATION_BITS, BIAS_INPUT, WEIGHT_BITS, Int32Array
from coframe.model.layout import Layer, list_layers
from coframe.protocol.model_config import ModelConfig

BATCH_SIZE = 64
STEM_NAMES = ("frame", "action")
MOMENT_SHIFT = 17  # From a Q20 sum over 128 rows to a Q10 mean.
MOMENT_TARGET = 2 * BATCH_SIZE * BIAS_INPUT**2  # The diagonal of Z'Z at unit variance.
_COVARIANCE_SHIFT = ACTIVATION_BITS + 1  # Includes the loss coefficient 1/2.
_MOTION_SHIFT = 2  # The loss coefficient 1/4.
_ROW_COUNTS = {"encoder": 2 * BATCH_SIZE, "predictor": BATCH_SIZE, "decoder": 2 * BATCH_SIZE}
_PART_INPUTS = {"encoder": ("frame",), "predictor": ("latent", "action"), "decoder": ("decoder_input",)}
_CURRENT, _TARGET, _PREDICTION = Cell("latent"), Cell("latent", BATCH_SIZE), Cell("decoder_input", BATCH_SIZE)


@dataclass(frozen=True)
class TensorSpec:
    group: str  # Tensors of one group have the same units.
    width: int
    row_count: int
    is_accumulator: bool = False  # The int32 output of a matmul. Every other tensor is int16.


@dataclass(frozen=True)
class Matmul:
    """output = operands @ strips[output], over the output's rows, modulo 2**32.

    The operands are concatenated along the unit axis, followed by a unit of BIAS_INPUT if `has_bias`.
    The strips are the forward weights of `layer` if `has_bias`, else their first rows, transposed.
    If `layer` is None, a Moment operation computes them.
    """

    output: str
    operands: tuple[str, ...]
    has_bias: bool
    layer: int | None


@dataclass(frozen=True)
class Moment:
    """strips[output][i, j] = shift_right(unit i . unit j - MOMENT_TARGET * (i == j), MOMENT_SHIFT).

    The units are those of `operand`, and the last i is the unit of BIAS_INPUT. Only the dot product wraps.
    """

    output: str
    operand: str


@dataclass(frozen=True)
class Elementwise:
    """Computes BATCH_SIZE rows of `output`, starting at row `offset`."""

    output: str
    offset: int
    expression: Expression

    @cached_property
    def cells(self) -> tuple[Cell, ...]:
        return list_cells(self.expression)

    def apply(self, *inputs: ArrayLike) -> Int32Array:
        """Evaluate the expression on equally shaped values, given in the order of `cells`."""
        values = {cell: np.asarray(value) for cell, value in zip(self.cells, inputs, strict=True)}
        return evaluate_expression(self.expression, values).astype(np.int32)


Operation = Matmul | Moment | Elementwise


@dataclass(frozen=True)
class StepTable:
    """The gradient of layer i is operands(matmuls[f"forward{i}"]).T @ tensors[f"gradient{i}"], modulo 2**32."""

    tensors: dict[str, TensorSpec]
    operations: tuple[Operation, ...]  # In execution order.
    matmuls: dict[str, Matmul]

    def get_operand_width(self, matmul: Matmul) -> int:
        """Return the number of input units, without the bias unit."""
        return sum(self.tensors[name].width for name in matmul.operands)

    def get_strip_shape(self, matmul: Matmul) -> tuple[int, int]:
        """Return (inputs with the bias, output units). One column is the strip of one output unit."""
        return self.get_operand_width(matmul) + matmul.has_bias, self.tensors[matmul.output].width


def _list_tensors(model: ModelConfig) -> dict[str, TensorSpec]:
    """Return the tensors in the order of their Merkle leaves."""
    tensors: dict[str, TensorSpec] = {}

    def add_tensors(group: str, width: int, row_count: int, *names: str) -> None:
        for name in names:
            tensors[name] = TensorSpec(group, width, row_count, name.startswith(("forward", "backward", "covariance")))

    add_tensors("frame", model.feature_width, 2 * BATCH_SIZE, "frame")
    add_tensors("action", model.action_feature_width, BATCH_SIZE, "action")
    for layer in list_layers(model):
        if layer.activation:
            names = (f"{kind}{layer.index}" for kind in ("forward", "hidden", "backward", "gradient"))
            add_tensors(f"hidden{layer.index}", layer.output_width, _ROW_COUNTS[layer.part], *names)
    encoder, predictor, last = _get_output_indices(model)
    covariance = ["covariance"] if "whitening" in model.get_architecture().loss_terms else []
    latent_width = model.get_latent_width()
    latent_names = f"forward{encoder}", "latent", *covariance, f"gradient{encoder}"
    add_tensors("latent", latent_width, 2 * BATCH_SIZE, *latent_names)
    add_tensors("latent", latent_width, BATCH_SIZE, f"forward{predictor}", f"gradient{predictor}", f"backward{encoder}")
    if model.has_decoder:
        add_tensors("latent", latent_width, 2 * BATCH_SIZE, "decoder_input", f"backward{predictor}")
        add_tensors("frame", model.feature_width, 2 * BATCH_SIZE, f"forward{last}", f"gradient{last}")
    return tensors


def _get_output_indices(model: ModelConfig) -> tuple[int, int, int]:
    """Return the index of the last layer of the encoder, of the predictor and of the whole network."""
    encoder, predictor = list_layers(model, "encoder"), list_layers(model, "predictor")
    return encoder[-1].index, predictor[-1].index, len(list_layers(model)) - 1


def _requantize_product(tensor: str, offset: int = 0) -> Requantize:
    return Requantize(Cell(tensor, offset), WEIGHT_BITS)


def _build_activation(layer: Layer, accumulator: Cell) -> Expression:
    if layer.activation == "relu":
        return Requantize(accumulator, WEIGHT_BITS, 0)
    return LeakyRelu(Requantize(accumulator, WEIGHT_BITS))


def _build_activation_gradient(layer: Layer, accumulator: Cell, activation: Cell) -> Expression:
    if layer.activation == "relu":
        return MaskPositive(Requantize(accumulator, WEIGHT_BITS), activation)
    return LeakyMask(accumulator, activation)


def _list_forward_operations(layers: tuple[Layer, ...]) -> list[Operation]:
    """Compute a part from its input up to the accumulator of its last layer."""
    operations: list[Operation] = []
    for layer in layers:
        name = f"forward{layer.index}"
        operands = (f"hidden{layer.index - 1}",) if layer.position else _PART_INPUTS[layer.part]
        operations.append(Matmul(name, operands, True, layer.index))
        for offset in range(0, _ROW_COUNTS[layer.part], BATCH_SIZE) if layer.activation else ():
            operations.append(Elementwise(f"hidden{layer.index}", offset, _build_activation(layer, Cell(name, offset))))
    return operations


def _propagate_gradient(index: int) -> Matmul:
    """Return the product of the gradient of layer `index` + 1 with that layer's transposed weights."""
    return Matmul(f"backward{index}", (f"gradient{index + 1}",), False, index + 1)


def _list_backward_operations(layers: tuple[Layer, ...]) -> list[Operation]:
    """Compute the gradients of a part's hidden layers from the gradient of its last layer."""
    operations: list[Operation] = []
    for layer in reversed(layers[:-1]):
        operations.append(_propagate_gradient(layer.index))
        for offset in range(0, _ROW_COUNTS[layer.part], BATCH_SIZE):
            gate = Cell(f"hidden{layer.index}", offset)
            gradient = _build_activation_gradient(layer, Cell(f"backward{layer.index}", offset), gate)
            operations.append(Elementwise(f"gradient{layer.index}", offset, gradient))
    return operations


def _list_prediction_operations(model: ModelConfig) -> list[Operation]:
    """Compute the gradient of the predictor's last layer, through the decoder if there is one."""
    _, predictor, last = _get_output_indices(model)
    prediction = Add(_CURRENT, _requantize_product(f"forward{predictor}"))
    if not model.has_decoder:
        return [Elementwise(f"gradient{predictor}", 0, Requantize(Subtract(prediction, _TARGET), 0))]
    current_error, next_error = (
        Subtract(_requantize_product(f"forward{last}", offset), Cell("frame", offset)) for offset in (0, BATCH_SIZE)
    )
    change_error, decoder = Cell(f"gradient{last}", BATCH_SIZE), list_layers(model, "decoder")
    gradient = Add(Subtract(_PREDICTION, _TARGET), _requantize_product(f"backward{predictor}", BATCH_SIZE))
    return [
        Elementwise("decoder_input", 0, _CURRENT),
        Elementwise("decoder_input", BATCH_SIZE, Requantize(prediction, 0)),
        *_list_forward_operations(decoder),
        Elementwise(f"gradient{last}", BATCH_SIZE, Requantize(Subtract(next_error, current_error), 0)),
        Elementwise(f"gradient{last}", 0, Requantize(Subtract(current_error, change_error), 0)),
        *_list_backward_operations(decoder),
        _propagate_gradient(predictor),
        Elementwise(f"gradient{predictor}", 0, Requantize(gradient, 0)),
    ]


def _list_latent_gradient_operations(model: ModelConfig) -> list[Operation]:
    """Sum the gradients of all loss terms with respect to the current latents and the next ones."""
    terms, (encoder, predictor, _) = model.get_architecture().loss_terms, _get_output_indices(model)
    current: Expression = Cell(f"gradient{predictor}")
    # The next latents' gradient is sum(target_terms) - opposite.
    target_terms: list[Expression] = []
    opposite = current
    if model.has_decoder:
        current = Add(current, _requantize_product(f"backward{predictor}"))
        target_terms, opposite = [_TARGET], _PREDICTION
    if "motion" in terms:
        motion = Requantize(Subtract(_TARGET, _CURRENT), _MOTION_SHIFT)
        current, opposite = Add(current, motion), Add(opposite, motion)
    if "whitening" in terms:
        current = Add(Requantize(Cell("covariance"), _COVARIANCE_SHIFT), current)
        target_terms.append(Requantize(Cell("covariance", BATCH_SIZE), _COVARIANCE_SHIFT))
    current = Add(current, _requantize_product(f"backward{encoder}"))
    return [
        _propagate_gradient(encoder),
        Elementwise(f"gradient{encoder}", 0, Requantize(current, 0)),
        Elementwise(f"gradient{encoder}", BATCH_SIZE, Requantize(Subtract(reduce(Add, target_terms), opposite), 0)),
    ]


def _list_operations(model: ModelConfig) -> tuple[Operation, ...]:
    encoder, predictor = list_layers(model, "encoder"), list_layers(model, "predictor")
    encoder_output = f"forward{encoder[-1].index}"
    covariance: list[Operation] = [Moment("covariance", "latent"), Matmul("covariance", ("latent",), True, None)]
    return (
        *_list_forward_operations(encoder),
        *(Elementwise("latent", offset, _requantize_product(encoder_output, offset)) for offset in (0, BATCH_SIZE)),
        *_list_forward_operations(predictor),
        *_list_prediction_operations(model),
        *(covariance if "whitening" in model.get_architecture().loss_terms else ()),
        *_list_backward_operations(predictor),
        *_list_latent_gradient_operations(model),
        *_list_backward_operations(encoder),
    )


@cache
def build_step_table(model: ModelConfig) -> StepTable:
    operations = _list_operations(model)
    matmuls = {item.output: item for item in operations if isinstance(item, Matmul)}
    return StepTable(_list_tensors(model), operations, matmuls)

import numpy as np
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from coframe.model.expressions import compile_expression
from coframe.model.formats import MASTER_LIMIT, ShapeError, quantize_weights, shift_right
from coframe.model.kernels import MAXIMUM_BATCH_SIZE, PackedMatrix, allocate_layer_scratch, multiply_matrices
from coframe.model.optimizer import apply_gradients, replay_histories, update_block
from coframe.model.program import KERNEL_VARIABLE, Instruction, Opcode, Program
from coframe.model.reference import apply_sign_momentum, multiply_wrapped
from coframe.model.step_table import Elementwise, build_step_table
from coframe.protocol.errors import CoframeError
from coframe.protocol.model_config import Architecture, ModelConfig

seeded = settings(
    derandomize=True, max_examples=40, deadline=None, suppress_health_check=[HealthCheck.function_scoped_fixture]
)
sizes = st.integers(1, 140)


def draw_values(generator, shape, dtype):
    """Return values of the whole range, a fifth of them at its ends."""
    limits = np.iinfo(dtype)
    values = generator.integers(limits.min, limits.max, shape, dtype, endpoint=True)
    extremes = generator.choice([limits.min, limits.max], shape)
    return np.where(generator.random(shape) < 0.2, extremes, values).astype(dtype)


@seeded
@given(sizes, sizes, sizes)
def test_product_is_exact_modulo_2_to_the_32(kernel, row_count, inner_count, column_count):
    generator = np.random.default_rng([row_count, inner_count, column_count])
    left = draw_values(generator, (row_count, inner_count), np.int16)
    right = draw_values(generator, (inner_count, column_count), np.int16)
    np.testing.assert_array_equal(multiply_matrices(left, right), (left.astype(np.int64) @ right).astype(np.int32))
    np.testing.assert_array_equal(PackedMatrix.from_matrix(right).unpack(), right)


def check_layer(batch_size, input_count, unit_count, density, thread_count=1):
    generator = np.random.default_rng([batch_size, input_count, unit_count])
    inputs = draw_values(generator, (batch_size, input_count), np.int16)
    inputs[generator.random(inputs.shape) >= density] = 0
    weights, delta = (draw_values(generator, (input_count, unit_count), np.int32) >> 3 for _ in range(2))
    scale, minimum = int(generator.integers(0, 2**16, endpoint=True)), int(generator.choice([0, -32767]))
    forward_weights = quantize_weights(weights + shift_right(delta.astype(np.int64) * scale, 16))
    # Sums of full-range products nearly all saturate, so most rows get small inputs.
    inputs[generator.random(batch_size) < 0.7] >>= 9
    sums = multiply_wrapped(inputs, forward_weights)
    expected, leak_shift = shift_right(sums, 12).clip(minimum, 32767), int(generator.choice([0, 3]))
    packed, scratch = PackedMatrix(input_count, unit_count), allocate_layer_scratch(input_count)
    for sources in [(weights, delta, None), (weights, delta, packed.panels), (None, None, packed.panels)]:
        outputs, scratch[:] = np.zeros((batch_size, unit_count), np.int16), 0x7FFF
        instruction = Instruction(
            Opcode.APPLY_LAYER, (outputs, inputs, scratch, *sources), (minimum, scale, leak_shift)
        )
        Program([instruction], thread_count).run()
        np.testing.assert_array_equal(outputs, np.maximum(expected, expected >> leak_shift))
    np.testing.assert_array_equal(packed.unpack(), forward_weights)


@seeded
@given(sizes, st.integers(1, 400), st.integers(1, 3), st.sampled_from([0, 0.02, 0.5, 0.58, 1]))
def test_layer_matches_the_definition_at_any_density(kernel, batch_size, input_count, panel_count, density):
    check_layer(batch_size, input_count, 64 * panel_count, density)


@pytest.mark.parametrize("input_count", [1, 128, 257, 300])
@pytest.mark.parametrize("extreme_code", [None, -128, 127])
def test_layer_quantizes_int8_codes_and_returns_their_dot_product(kernel, input_count, extreme_code):
    generator, shape = np.random.default_rng(input_count), (input_count, 128)
    weights, codes = draw_values(generator, shape, np.int32) >> 3, draw_values(generator, shape, np.int8)
    if extreme_code is not None:  # The largest sums of the weights' low and high halves.
        weights[:], codes[:] = 2**28 - 1, extreme_code
    step, scale = int(generator.integers(1, 2**21)), int(generator.integers(0, 2**16, endpoint=True))
    expected = quantize_weights(weights + shift_right(codes.astype(np.int64) * step * scale, 16))
    activations = (
        np.zeros((3, 128), np.int16),
        np.zeros((3, input_count), np.int16),
        allocate_layer_scratch(input_count),
    )
    products = np.zeros((1, 2), np.int64)
    for operand in (None, products.view(np.int32)):
        packed = PackedMatrix(*shape)
        operands = *activations, weights, codes, packed.panels, operand
        Program([Instruction(Opcode.APPLY_LAYER, operands, (0, scale, 0, step))]).run()
        np.testing.assert_array_equal(packed.unpack(), expected)
    np.testing.assert_array_equal(products[0], (weights.astype(np.int64) * codes).reshape(-1, 2, 64).sum(axis=(0, 2)))


@pytest.mark.parametrize("batch_size", [8, 11, 130])
@pytest.mark.parametrize("largest_input", [100, 32767 - 255, 32767 - 254, -32768])
def test_layer_is_exact_where_an_input_plus_a_weight_overflows(kernel, batch_size, largest_input):
    """Winograd's method adds them in 16 bits. Only the second block of 128 inputs is near that limit."""
    generator = np.random.default_rng(batch_size)
    inputs = generator.integers(-100, 100, (batch_size, 400), np.int16)
    weights = generator.integers(-255, 256, (400, 128), np.int32)
    inputs[-4, 200], weights[202, :2] = largest_input, (255, -255)
    outputs = np.zeros((batch_size, 128), np.int16)
    operands = outputs, inputs, allocate_layer_scratch(400), weights << 12
    Program([Instruction(Opcode.APPLY_LAYER, operands, (-32767,))]).run()
    np.testing.assert_array_equal(outputs, shift_right(inputs.astype(np.int64) @ weights, 12))


def test_layer_with_full_and_empty_rows_in_threads(kernel):
    densities = np.resize([1, 0, 0.5, 0.99, 0], (MAXIMUM_BATCH_SIZE, 1))
    check_layer(MAXIMUM_BATCH_SIZE, 513, 320, densities, thread_count=3)


@pytest.mark.parametrize(("batch_size", "scratch_input_count"), [(MAXIMUM_BATCH_SIZE + 1, 129), (1, 128)])
def test_layer_beyond_its_buffers_is_refused(batch_size, scratch_input_count):
    outputs, inputs = np.zeros((batch_size, 64), np.int16), np.zeros((batch_size, 129), np.int16)
    operands = outputs, inputs, allocate_layer_scratch(scratch_input_count), np.zeros((129, 64), np.int32)
    with pytest.raises(ValueError, match="do not fit opcode"):
        Program([Instruction(Opcode.APPLY_LAYER, operands)])


@seeded
@given(sizes, sizes, sizes)
def test_fused_update_matches_the_definition(kernel, row_count, input_count, output_count):
    generator = np.random.default_rng([row_count, input_count, output_count])
    inputs = draw_values(generator, (row_count, input_count), np.int16)
    gradients = draw_values(generator, (row_count, output_count), np.int16)
    weights = (draw_values(generator, (input_count, output_count), np.int32) >> 4).clip(-MASTER_LIMIT, MASTER_LIMIT)
    momentum = draw_values(generator, weights.shape, np.int32) >> 6
    expected_weights, expected_momentum = apply_sign_momentum(
        weights, momentum, multiply_wrapped(inputs.T, gradients), 77
    )
    update_block(weights, momentum, inputs, gradients, 77)
    np.testing.assert_array_equal(momentum, expected_momentum)
    np.testing.assert_array_equal(weights, expected_weights)


def test_momentum_decays_to_zero():
    weights, momentum = np.zeros(2, np.int32), np.array([1 << 25, -1 << 25], np.int32)
    for _ in range(200):
        apply_gradients(weights, momentum, np.zeros(2, np.int32), 1)
    assert momentum.tolist() == [0, 0]
    assert weights[0] == -weights[1] < 0


def test_replay_matches_repeated_steps():
    generator = np.random.default_rng(0)
    histories, step_sizes = draw_values(generator, (5, 30), np.int32), np.arange(30, 0, -1, dtype=np.int32)
    weights, momentum = np.arange(5, dtype=np.int32), np.zeros(5, np.int32)
    replayed = replay_histories(weights, histories, np.broadcast_to(step_sizes, histories.shape))
    for step, step_size in enumerate(step_sizes):
        apply_gradients(weights, momentum, histories[:, step], int(step_size))
        np.testing.assert_array_equal(replayed[:, step + 1], weights)


@pytest.mark.parametrize("model", [ModelConfig(64, 16, 64), ModelConfig(64, 16, 64, Architecture())])
@pytest.mark.parametrize("shift", [0, 8])
def test_native_expressions_are_exact_for_every_operand(kernel, model, shift):
    table, generator = build_step_table(model), np.random.default_rng(0)
    for operation in (item for item in table.operations if isinstance(item, Elementwise)):
        types = [np.int32 if table.tensors[cell.tensor].is_accumulator else np.int16 for cell in operation.cells]
        values = [draw_values(generator, 1000, dtype) >> shift for dtype in types]
        output = np.empty(1000, np.int16)
        cells = dict(zip(operation.cells, values, strict=True))
        Program([compile_expression(output, operation.expression, cells)]).run()
        np.testing.assert_array_equal(output, operation.apply(*values))


@pytest.mark.parametrize("opcode", list(Opcode))
def test_operands_of_the_wrong_shape_are_refused(opcode):
    operands = tuple(np.zeros((index + 2, 3), np.int32) for index in range(7))
    with pytest.raises(ValueError, match="do not fit opcode"):
        Program([Instruction(opcode, operands)])


def test_step_past_the_source_is_refused():
    operands = np.zeros((2, 3), np.int16), np.zeros((4, 3), np.int16), np.zeros((2, 2), np.int32)
    program = Program([Instruction(Opcode.GATHER, operands)])
    with pytest.raises(ValueError, match="expected 0 to 2"):
        program.run(2)


def test_gather_stays_within_its_source():
    target, source = np.zeros((3, 2), np.int16), np.arange(8, dtype=np.int16).reshape(4, 2)
    Program([Instruction(Opcode.GATHER, (target, source, np.array([[0, 0, 0], [2, 5, -1]], np.int32)))]).run(1)
    assert np.array_equal(target, source[[2, 1, 3]])


def test_mismatched_product_is_refused():
    with pytest.raises(ShapeError, match=r"\(2, 3\), expected \(2, 4\)"):
        multiply_matrices(np.zeros((2, 3), np.int16), np.zeros((4, 5), np.int16))


def test_unknown_kernel_is_refused(monkeypatch):
    monkeypatch.setenv(KERNEL_VARIABLE, "sse")
    with pytest.raises(CoframeError, match="expected one of"):
        Program([])

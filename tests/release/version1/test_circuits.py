"""The circuits against the step table's own evaluator, and the soundness of their proofs."""

import numpy as np
import pytest

from coframe.audit.gate_builder import ACCUMULATOR_BITS
from coframe.audit.transcript import AnswerReader, encode_answer
from coframe.formats.version1.circuit_proof import View, find_inconsistent_view
from coframe.formats.version1.circuits import compile_circuits
from coframe.model.formats import STEM_LIMIT
from coframe.model.step_table import BATCH_SIZE, STEM_NAMES, Elementwise, build_step_table
from tests.audit.runs import CONTEXT, SECRET, VERSION_1_MODEL
from tests.release.version1.circuit_prover import CircuitProver

TABLE, CIRCUITS = build_step_table(VERSION_1_MODEL), compile_circuits(VERSION_1_MODEL)
UNIT_COUNT = 60
ACCUMULATOR_LIMIT = 1 << ACCUMULATOR_BITS - 1

Columns = dict[str, np.ndarray]


def generate_valid_columns(group: str) -> Columns:
    """Return [unit, row] for each tensor. Accumulators cover all magnitudes, and the rounding and saturation edges."""
    generator, columns = np.random.default_rng(0), {}
    for name in CIRCUITS[group].tensors:
        shape = (UNIT_COUNT, TABLE.tensors[name].row_count)
        if name in STEM_NAMES:
            columns[name] = generator.integers(-2 * STEM_LIMIT, 2 * STEM_LIMIT, shape).clip(-STEM_LIMIT, STEM_LIMIT)
            continue
        spread = generator.integers(-ACCUMULATOR_LIMIT, ACCUMULATOR_LIMIT - 2048, shape) >> generator.integers(
            24, size=shape
        )
        edges = generator.choice([0, 1 << 26, -(1 << 26), 1 << 27, -(1 << 27)], shape)
        edges += 1024 * generator.integers(-7, 8, shape) + generator.integers(-1, 2, shape)
        columns[name] = np.where(generator.random(shape) < 0.5, spread, edges)
    for operation in TABLE.operations:
        if isinstance(operation, Elementwise) and operation.output in columns:
            inputs = (columns[cell.tensor][:, cell.offset : cell.offset + BATCH_SIZE] for cell in operation.cells)
            columns[operation.output][:, operation.offset : operation.offset + BATCH_SIZE] = operation.apply(*inputs)
    return columns


def check_view(group: str, columns: Columns, view: View, flipped_field: int | None = None) -> int | None:
    circuit, generator = CIRCUITS[group], np.random.default_rng(1)
    shares_a = [generator.integers(1 << 32, size=column.shape, dtype=np.uint32) for column in columns.values()]
    shares_b = [column.astype(np.uint32) - share for column, share in zip(columns.values(), shares_a, strict=True)]
    prover = CircuitProver(circuit, CONTEXT, SECRET, np.arange(UNIT_COUNT), [shares_a, shares_b])
    views = np.full(UNIT_COUNT, view)
    fields = prover.open_views(views)
    if flipped_field is not None:
        [field for field in fields if field.size][flipped_field][5, -1] ^= 1
    reader = AnswerReader(1, 2, encode_answer(1, 2, fields))
    shares = shares_b if view == View.PARTY_B else shares_a
    return find_inconsistent_view(circuit, CONTEXT, views, shares, prover.commitments, reader)


@pytest.mark.parametrize("view", View)
@pytest.mark.parametrize("group", CIRCUITS)
def test_valid_columns_pass_every_view(group: str, view: View) -> None:
    assert check_view(group, generate_valid_columns(group), view) is None


@pytest.mark.parametrize("name", [name for name in TABLE.tensors if name not in (*TABLE.matmuls, *STEM_NAMES)])
@pytest.mark.parametrize("error", [1, -1, 1 << 16, 1 << 31])
def test_one_wrong_cell_fails_a_view(name: str, error: int) -> None:
    group = TABLE.tensors[name].group
    columns = generate_valid_columns(group)
    columns[name][17, -1] += error
    assert check_view(group, columns, View.PARTY_B) == 17


@pytest.mark.parametrize("value", [STEM_LIMIT + 1, -STEM_LIMIT - 1, 1 << 13, 1 << 31])
@pytest.mark.parametrize("name", STEM_NAMES)
def test_stem_cell_out_of_range_fails_a_view(name: str, value: int) -> None:
    columns = generate_valid_columns(name)
    columns[name][3, 9] = value
    assert check_view(name, columns, View.PARTY_B) == 3


def test_accumulator_out_of_range_fails_a_view() -> None:
    columns = generate_valid_columns("hidden3")
    columns["forward3"][4, 0], columns["hidden3"][4, 0], columns["gradient3"][4, 0] = -2 * ACCUMULATOR_LIMIT, 0, 0
    assert check_view("hidden3", columns, View.PARTY_B) == 4


@pytest.mark.parametrize(
    ("view", "field"), [(view, field) for view, count in zip(View, (4, 5, 2), strict=True) for field in range(count)]
)
def test_every_opened_field_is_bound(view: View, field: int) -> None:
    assert check_view("hidden4", generate_valid_columns("hidden4"), view, flipped_field=field) == 5

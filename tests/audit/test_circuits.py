"""The circuits against the step table's own evaluator, and the soundness of their proofs."""

from dataclasses import replace
from typing import get_args
from unittest import mock

import numpy as np
import pytest

from coframe.audit import circuit_proof, circuit_reference
from coframe.audit.circuits import MIN_ACCUMULATOR_BITS, build_circuit, compile_circuits
from coframe.audit.gate_builder import ACCUMULATOR_BITS
from coframe.audit.layout import build_trace_layout
from coframe.audit.masks import sum_shares
from coframe.audit.seed_trees import SHARE_COUNT, SeedTrees, ShareKey, derive_tree_roots
from coframe.model.formats import STEM_LIMIT
from coframe.model.step_table import BATCH_SIZE, STEM_NAMES, Elementwise, TensorSpec, build_step_table
from coframe.protocol.model_config import Architecture, LossTerm, ModelConfig
from tests.audit.runs import CONTEXT, MODEL, SECRET

RELU_MODEL = ModelConfig(64, 16, 64, Architecture(activation="relu", loss_terms=get_args(LossTerm)))
GROUPS = ["frame", "action", "hidden0", "latent"]
HIDDEN_SHARES = np.arange(SHARE_COUNT)  # One unit for each.
KEY = ShareKey(CONTEXT, version=3)
TREES = SeedTrees.from_roots(CONTEXT, derive_tree_roots(SECRET, np.arange(SHARE_COUNT)))

Columns = dict[str, np.ndarray]


def generate_valid_columns(model: ModelConfig, group: str, bit_count: int) -> Columns:
    """Return [unit, row] for each tensor. Accumulators cover all magnitudes, and the rounding and saturation edges."""
    table, generator, columns, limit = build_step_table(model), np.random.default_rng(0), {}, 1 << bit_count - 1
    for name, spec in table.tensors.items():
        shape = (SHARE_COUNT, spec.row_count)
        if spec.group == group and name in STEM_NAMES:
            columns[name] = generator.integers(-2 * STEM_LIMIT, 2 * STEM_LIMIT, shape).clip(-STEM_LIMIT, STEM_LIMIT)
        elif spec.group == group:
            spread = generator.integers(-limit, limit, shape) >> generator.integers(bit_count - 10, size=shape)
            edges = generator.choice([0, 1 << 14, -(1 << 14), 1 << 26, -(1 << 26), 1 << 27, -(1 << 27)], shape)
            edges += 1024 * generator.integers(-7, 8, shape) + generator.integers(-1, 2, shape)
            columns[name] = np.where(generator.random(shape) < 0.5, spread, edges).clip(-limit, limit - 2049)
    for operation in table.operations:
        if isinstance(operation, Elementwise) and operation.output in columns:
            inputs = (columns[cell.tensor][:, cell.offset : cell.offset + BATCH_SIZE] for cell in operation.cells)
            columns[operation.output][:, operation.offset : operation.offset + BATCH_SIZE] = operation.apply(*inputs)
    return columns


@mock.patch.object(circuit_proof, "compute_setups", circuit_reference.compute_setups)  # It takes the masks to test.
def list_refused_units(
    model: ModelConfig, group: str, bit_count: int, columns: Columns, flipped_field: int | None = None
) -> list[int]:
    circuit = compile_circuits(model, dict.fromkeys(build_step_table(model).matmuls, bit_count))[group]
    cells, generator = np.hstack(list(columns.values())).astype(np.uint32), np.random.default_rng(1)
    masks, salts = (
        generator.integers(1 << 32, size=shape, dtype=np.uint32) for shape in (cells.shape, (len(cells), 4))
    )
    masks[:, :8] = [
        0,
        1,
        (1 << 32) - 1,
        1 << 31,
        1 << 12,
        (1 << 13) - 1,
        (1 << 32) - (1 << 16),
        1 << 30,
    ]  # Long carries.
    proof = circuit_proof.CircuitProof(circuit, KEY, masks, TREES.seeds, TREES.digests, salts, cells, masks)
    expected = proof.compute_commitments(proof.wire_digests)
    public = circuit, KEY, circuit_proof.derive_parity_matrix(KEY, circuit, proof.wire_digests)
    for other_masks, is_valid in ((masks, True), (masks ^ 1, False), (masks ^ 1 << 31, False)):
        digests = circuit_proof.compute_setup_digests(*public, TREES.seeds, TREES.digests, other_masks)
        assert ((digests == expected[:, circuit_proof.SETUP_DIGEST]).all(axis=1) == is_valid).all()

    view = salts, proof.corrections, proof.padded_wires
    if flipped_field is not None:
        view[flipped_field][5, -1] ^= 1
    trees = SeedTrees.from_openings(CONTEXT, TREES.open_trees(np.arange(SHARE_COUNT), HIDDEN_SHARES), HIDDEN_SHARES)
    commitments = circuit_proof.compute_opened_commitments(
        *public, trees.seeds, trees.digests, HIDDEN_SHARES, cells - masks, view
    )
    return np.flatnonzero((commitments != expected).any(axis=(1, 2))).tolist()


@pytest.mark.parametrize("bit_count", [MIN_ACCUMULATOR_BITS, 24, 27, 28, ACCUMULATOR_BITS])
@pytest.mark.parametrize("group", GROUPS)
@pytest.mark.parametrize("model", [MODEL, RELU_MODEL], ids=["leaky", "relu"])
def test_valid_columns_pass_with_every_hidden_share(model: ModelConfig, group: str, bit_count: int) -> None:
    assert list_refused_units(model, group, bit_count, generate_valid_columns(model, group, bit_count)) == []


@pytest.mark.parametrize("error", [1, -1, 1 << 11, 1 << 15, 1 << 16, 1 << 31])
@pytest.mark.parametrize("name", ["hidden0", "gradient0", "latent", "decoder_input", "gradient2", "gradient7"])
def test_one_false_cell_passes_with_one_hidden_share_only(name: str, error: int) -> None:
    group = build_step_table(MODEL).tensors[name].group
    columns = generate_valid_columns(MODEL, group, 24)
    columns[name][:, -1] += error
    assert list_refused_units(MODEL, group, 24, columns) == list(range(1, SHARE_COUNT))


@pytest.mark.parametrize("value", [STEM_LIMIT + 1, -STEM_LIMIT - 1, 1 << 13, 1 << 31])
def test_a_stem_feature_out_of_range_is_refused(value: int) -> None:
    columns = generate_valid_columns(MODEL, "action", 24)
    columns["action"][7, 3] = value
    assert list_refused_units(MODEL, "action", 24, columns) == [7]


def test_an_accumulator_beyond_its_declared_bits_is_refused() -> None:
    columns = generate_valid_columns(MODEL, "hidden0", 25)
    assert list_refused_units(MODEL, "hidden0", 24, columns) == list(range(1, SHARE_COUNT))


@pytest.mark.parametrize("field_index", range(3))
def test_every_field_of_a_view_is_bound(field_index: int) -> None:
    assert list_refused_units(MODEL, "hidden0", 24, generate_valid_columns(MODEL, "hidden0", 24), field_index) == [5]


@pytest.mark.parametrize("group", GROUPS)
@pytest.mark.parametrize("count", [0, 5, 19])
@pytest.mark.parametrize("key", [KEY, ShareKey(CONTEXT, version=2)], ids=["version 3", "version 2"])
def test_the_kernels_match_the_reference(simd_level: int, key: ShareKey, group: str, count: int) -> None:
    circuit = compile_circuits(MODEL, dict.fromkeys(build_step_table(MODEL).matmuls, 28))[group]
    generator, tensors = np.random.default_rng(count), build_trace_layout(MODEL).describe_group_masks(group)
    seeds, cells, wires, corrections = (
        generator.integers(1 << 32, size=(count, *shape), dtype=np.uint32)
        for shape in [(SHARE_COUNT, 4), circuit.addends.shape, (2 * len(circuit.secret_wires),), (3,)]
    )
    public = circuit, key, circuit_proof.derive_parity_matrix(key, circuit, TREES.digests), seeds
    view = generator.integers(SHARE_COUNT, size=count), cells, wires.view(np.uint64), corrections
    actual = *circuit_proof.compute_setups(*public, tensors), circuit_proof.compute_messages(*public, *view)
    assert [len(part) for part in actual] == [count] * 3
    if count:
        masks = np.hstack([sum_shares(key, seeds, *tensor)[0] for tensor in tensors.tolist()])
        expected = *circuit_reference.compute_setups(*public, masks), circuit_reference.compute_messages(*public, *view)
        assert all(map(np.array_equal, actual, expected))


def test_a_tensor_without_an_operation_does_not_compile() -> None:
    table = build_step_table(MODEL)
    with pytest.raises(ValueError, match=r"'added'.* has no definition"):
        build_circuit(replace(table, tensors=table.tensors | {"added": TensorSpec("action", 16, 64)}), "action", ())


def test_an_opened_tree_lacks_exactly_its_hidden_seed() -> None:
    trees = SeedTrees.from_openings(CONTEXT, TREES.open_trees(np.arange(SHARE_COUNT), HIDDEN_SHARES), HIDDEN_SHARES)
    assert np.array_equal((trees.seeds != TREES.seeds).any(axis=2), np.eye(SHARE_COUNT, dtype=bool))
    assert np.array_equal(trees.digests, TREES.digests)

"""The kernels of the trace in memory against NumPy, its budget, and a site's choice of it."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from coframe.audit import _native
from coframe.audit.memory_trace import estimate_complete_memory_trace_size, estimate_memory_trace_size
from coframe.audit.prover import Prover
from coframe.model.formats import quantize_weights
from coframe.model.optimizer import replay_histories
from coframe.protocol.model_config import ModelConfig
from tests.audit.runs import MODEL, Run, derive_seeds

STEP_COUNT, GROUP_COUNT = 4, 19
SEEDS = derive_seeds("memory")


def pack_steps() -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the cells [step, row, column], the lines and the groups. Each bit count occurs, and odd groups."""
    generator, shifts = np.random.default_rng(0), np.arange(GROUP_COUNT).repeat(16) % 17
    cells = ((generator.integers(1 << 16, size=(STEP_COUNT, 128, 16 * GROUP_COUNT)) >> shifts) - 32768).astype(np.int16)
    cells[:, :, -32:] |= 1
    lines, groups = np.zeros((6000, 16), np.uint32), np.empty((STEP_COUNT, GROUP_COUNT), np.uint64)
    line_count = 0
    for step in range(STEP_COUNT):
        line_count = _native.pack_groups((cells[step],), lines, line_count, groups[step])
    assert line_count == STEP_COUNT * 4 * (sum(range(17)) + 15 + 14)
    return cells, lines, groups


@pytest.mark.parametrize("row_count", [64, 128])
def test_columns_products_and_mixtures_match_numpy(simd_level: int, row_count: int) -> None:
    (cells, *trace), generator = pack_steps(), np.random.default_rng(1)
    rows, columns = cells[:, :row_count].astype(np.int32), np.arange(16 * GROUP_COUNT)
    steps, gathered = columns % STEP_COUNT, np.empty((len(columns), row_count), np.int16)
    _native.gather_columns(*trace, steps, columns, gathered)
    assert np.array_equal(gathered, rows[steps, :, columns])

    others, products = generator.permutation(columns), np.empty((STEP_COUNT, len(columns)), np.int32)
    _native.multiply_packed_columns(*trace, np.stack([columns, others, columns * 0 + row_count], axis=1), products)
    assert np.array_equal(products, (rows * rows[:, :, others]).sum(axis=1, dtype=np.int32))

    coefficients, mixture = generator.integers(1 << 32, size=128, dtype=np.uint32), np.empty(len(columns), np.uint32)
    jobs = np.stack([np.arange(GROUP_COUNT), np.full(GROUP_COUNT, row_count)], axis=1)
    _native.mix_groups(trace[0], trace[1][2:3], jobs, coefficients, mixture)
    assert np.array_equal(mixture, coefficients[:row_count] @ rows[2].view(np.uint32))


@pytest.mark.parametrize("length", [32, 33])
def test_replayed_strips_match_the_optimizer(simd_level: int, length: int) -> None:
    (cells, *trace), generator = pack_steps(), np.random.default_rng(2)
    steps, groups = np.array([3] * 10 + [2, 2, 0]), np.array([5, 18, 0])[: -(-length // 16)]
    factors, step_sizes = generator.integers(16 * GROUP_COUNT, size=len(steps)), np.int32([9000, 7000, 5000, 3000])
    weights = generator.integers(-(1 << 27), 1 << 27, (len(steps), length), np.int32)
    strips, products = np.empty(weights.shape, np.int16), np.empty((len(steps), 128), np.int32)
    _native.replay_strips(*trace, step_sizes, groups, steps, factors, weights, weights * 0, strips, products)
    operand = cells[:, :, (16 * groups[:, None] + np.arange(16)).ravel()[:length]].astype(np.int32)
    for index, step in enumerate(steps):
        gradients = (operand * cells[:, :, factors[index], None]).sum(axis=1, dtype=np.int32).T
        history = replay_histories(weights[index], gradients, np.broadcast_to(step_sizes, gradients.shape))
        assert np.array_equal(strips[index], quantize_weights(history[:, step]))
        assert np.array_equal(products[index], operand[step] @ strips[index].astype(np.int32))


def test_invalid_arguments_raise_value_error() -> None:
    cells, lines, groups = pack_steps()
    zero, one, column, words = np.array([0]), np.array([1]), np.empty((1, 64), np.int16), np.zeros((1, 16), np.int32)
    strip, products, sizes = np.empty((1, 16), np.int16), np.empty((1, 64), np.int32), np.zeros(STEP_COUNT, np.int32)
    elements, digests, key = np.zeros((8, 8), np.uint64), np.zeros((1, 5), np.uint32), bytes(32)
    trees = np.zeros((1, 64), np.uint32), np.zeros((1, 4), np.uint32), digests, zero
    rows = np.zeros((1, 130), np.uint32)
    calls = [
        lambda: _native.pack_groups((cells[0],), lines, len(lines) - 1, groups[0]),
        lambda: _native.pack_groups((cells[0, :100],), lines, 0, groups[0]),
        lambda: _native.gather_columns(lines[:100], groups, zero, zero, column),
        lambda: _native.gather_columns(lines, groups | np.uint64(17 << 48), zero, zero, column),
        lambda: _native.gather_columns(lines, groups, one * STEP_COUNT, zero, column),
        lambda: _native.gather_columns(lines, groups, zero, -one, column),
        lambda: _native.multiply_packed_columns(lines, groups[:1], np.array([[0, 0, 160]]), sizes[:1, None]),
        lambda: _native.mix_groups(lines, groups[:1], np.array([[GROUP_COUNT, 64]]), rows[0, :128], words[0]),
        lambda: _native.replay_strips(lines, groups, sizes, zero, one * 4, zero, words, words, strip, products),
        lambda: _native.replay_strips(lines, groups, sizes, -one, zero, zero, words, words, strip, products),
        lambda: _native.evaluate_polynomials(elements, elements[0], elements),
        lambda: _native.evaluate_polynomials(elements, elements.ravel(), np.zeros((64, 8), int)),
        lambda: _native.evaluate_polynomials(np.zeros((2049, 8), int), np.full(64, 8), np.zeros((64, 8), int)),
        lambda: _native.multiply_field_rows(elements, elements[:2], elements[0]),
        lambda: _native.correlate_cells(strip[0], elements[:2].ravel(), np.array([0, 24]), np.zeros((1, 16), int)),
        lambda: _native.correlate_cells(strip[0], elements[:2].ravel(), np.array([0, 16]), np.zeros((1, 64), int)),
        lambda: _native.weigh_cells(strip, np.array([0, 24]), elements[:1, :1, None], np.zeros((1, 1, 2, 8), int)),
        lambda: _native.gather_ranges(words, False, 1, np.array([[0, 0, 17]]), strip),
        lambda: _native.restore_strips(
            memoryview(key), np.array([[0, 8, 8]]), strip, zero, strip, np.zeros((1, 2), int)
        ),
        lambda: _native.reserve_trees(one[None, None], zero[None], zero.copy(), zero.copy()),
        lambda: _native.open_columns((key, 3), *trees, rows[0], np.array([[0, 1, 0, 0]]), 128, rows, rows, digests),
        lambda: _native.hash_paths(key, zero, 2, digests, digests),
    ]
    for call in calls:
        with pytest.raises(ValueError, match="expected"):
            call()


def test_the_trace_keeps_within_its_budget_and_every_store_gives_the_same_answers(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("coframe.audit.memory_trace.MIN_CHECKPOINT_INTERVAL", 4)
    complete = Run(tmp_path / "complete", 24, memory_budget=1 << 30)
    answers, size = complete.answer_all(SEEDS), complete.trained.memory_trace.size
    checkpoint_size, smallest = 8 * len(complete.start_weights), estimate_memory_trace_size(MODEL, complete.recipe)
    assert smallest < size - 3 * checkpoint_size < size <= estimate_complete_memory_trace_size(MODEL, complete.recipe)
    # These hold fewer checkpoints, overflow during the run, and do not start.
    for budget, is_in_memory in ((size - checkpoint_size, True), (smallest, False), (smallest - 1, False)):
        run = replace(complete, directory=tmp_path / str(budget), memory_budget=budget)
        assert (run.trained.memory_trace is not None) == is_in_memory
        assert not is_in_memory or run.trained.memory_trace.size <= budget
        assert run.answer_all(SEEDS) == answers


def test_the_further_checkpoints_of_narrow_layers_give_the_same_answers(tmp_path: Path) -> None:
    run = Run(tmp_path / "memory", 16, ModelConfig(64, 16, 1024, MODEL.architecture), memory_budget=1 << 30)
    steps = [step for layer, step in run.trained.memory_trace._checkpoints if layer in (1, 2)]
    assert steps == [4, 8, 12, 14]
    assert run.answer_all(SEEDS) == replace(run, directory=tmp_path / "disk", memory_budget=0).answer_all(SEEDS)


def test_a_trace_in_memory_reads_neither_the_weights_nor_the_delta_from_its_directory(tmp_path: Path) -> None:
    run = Run(tmp_path, memory_budget=1 << 30)
    assert run.trained.memory_trace
    for path in (tmp_path / "start_weights.bin", tmp_path / "delta.bin"):
        path.write_bytes(b"\x7f" * path.stat().st_size)
    run.verify(SEEDS, run.answer_all(SEEDS))


@pytest.mark.parametrize("has_step_records", [False, True])
def test_a_restarted_site_continues_from_its_directory(tmp_path: Path, has_step_records: bool) -> None:
    run = Run(tmp_path, has_step_records=has_step_records, memory_budget=1 << 30)
    first_answer, restarted = run.create_prover().answer(0, SEEDS[0]), Prover(tmp_path, earlier_seeds=SEEDS[:1])
    run.verify(SEEDS, [first_answer, restarted.answer(1, SEEDS[1]), restarted.answer(2, SEEDS[2])])

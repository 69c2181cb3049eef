"""The site's own limits, against a coordinator that asks for more."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
import pytest

from coframe.audit.base_responder import Fields
from coframe.audit.commitment import train_and_commit
from coframe.audit.disclosure import DisclosureError, DisclosureLimits, check_disclosure_limits
from coframe.audit.layout import build_trace_layout
from coframe.audit.mixture_code import get_mixture_code
from coframe.audit.prover import Prover
from coframe.audit.responder import Responder
from coframe.audit.sizes import compute_audit_bounds
from coframe.audit.transcript import AnswerReader
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import Trainer, train
from coframe.protocol.audit_policy import EXCHANGE_COUNT, AuditPolicy, Version2AuditPolicy
from coframe.protocol.errors import IntegrityError
from coframe.protocol.model_config import MAX_DEPTH, MODEL_PRESETS, Architecture, ModelConfig, Recipe
from tests.audit.runs import Run, derive_seeds

SEEDS = derive_seeds("prover")


@pytest.mark.parametrize("has_step_records", [False, True])
def test_a_new_prover_repeats_each_answer(tmp_path: Path, has_step_records: bool) -> None:
    run = Run(tmp_path, has_step_records=has_step_records)
    answers = run.answer_all(SEEDS)
    for index in (2, 0, 1):
        assert Prover(tmp_path, earlier_seeds=SEEDS[:index]).answer(index, SEEDS[index]) == answers[index]


@pytest.mark.parametrize("index", range(EXCHANGE_COUNT))
def test_a_second_seed_is_refused(tmp_path: Path, index: int) -> None:
    prover = Run(tmp_path).create_prover()
    answers = [prover.answer(earlier, SEEDS[earlier]) for earlier in range(index + 1)]
    for candidate in (prover, Prover(tmp_path, earlier_seeds=SEEDS[: index + 1])):
        with pytest.raises(DisclosureError, match=SEEDS[index].hex()):
            candidate.answer(index, bytes(32))
        assert candidate.answer(index, SEEDS[index]) == answers[index]


@pytest.mark.parametrize("index", [-1, 1, 2, 3])
def test_an_exchange_out_of_order_is_refused(tmp_path: Path, index: int) -> None:
    with pytest.raises(DisclosureError, match="expected 0 to 0"):
        Run(tmp_path).create_prover().answer(index, SEEDS[0])


def test_concurrent_calls_answer_only_one_of_their_seeds(tmp_path: Path) -> None:
    prover = Run(tmp_path).create_prover()
    for index in range(2):
        prover.answer(index, SEEDS[index])
    with ThreadPoolExecutor(6) as executor:
        futures = [executor.submit(prover.answer, 2, bytes([index]) * 32) for index in range(6)]
    assert sorted(type(future.exception()).__name__ for future in futures) == ["DisclosureError"] * 5 + ["NoneType"]


@pytest.mark.parametrize("name", ["trace.json", "step_roots.bin", "start_weights.bin", "tensors.bin"])
def test_a_truncated_trace_file_raises_integrity_error(tmp_path: Path, name: str) -> None:
    prover = Run(tmp_path, has_step_records=True).create_prover()
    (tmp_path / name).write_bytes((tmp_path / name).read_bytes()[:-9])
    with pytest.raises(IntegrityError):
        prover.answer(0, SEEDS[0])


def test_changed_transitions_raise_integrity_error_before_any_share_is_opened(tmp_path: Path) -> None:
    prover = Run(tmp_path).create_prover()
    (np.fromfile(tmp_path / "actions.bin", np.int16) + np.int16(1)).tofile(tmp_path / "actions.bin")
    prover.answer(0, SEEDS[0])
    with pytest.raises(IntegrityError, match="step 0 of the trace has the root"):
        prover.answer(1, SEEDS[1])


@pytest.mark.parametrize(
    ("name", "message"), [("leaves.bin", "step 0 of the trace has the root"), ("tensors.bin", "a column of hidden0")]
)
def test_changed_step_records_raise_integrity_error_before_any_column_is_opened(
    tmp_path: Path, name: str, message: str
) -> None:
    prover = Run(tmp_path, has_step_records=True).create_prover()
    data = np.fromfile(tmp_path / name, np.uint8)
    data[:256] ^= 1
    data.tofile(tmp_path / name)
    prover.answer(0, SEEDS[0])
    with pytest.raises(IntegrityError, match=message):
        prover.answer(1, SEEDS[1])


def check_policy(
    model: ModelConfig, recipe: Recipe, policy: AuditPolicy, limits: DisclosureLimits | None = None
) -> None:
    check_disclosure_limits(compute_audit_bounds(model, recipe, policy), recipe, limits)


@pytest.mark.parametrize("preset", MODEL_PRESETS)
def test_the_default_policy_is_within_the_default_limits(preset: str) -> None:
    check_policy(MODEL_PRESETS[preset], Recipe(), AuditPolicy())
    with pytest.raises(DisclosureError, match=r"\d+ gradient_cells_per_step, limit 143"):
        check_policy(MODEL_PRESETS[preset], Recipe(), AuditPolicy(), DisclosureLimits(143))


def test_the_deepest_network_is_within_the_default_limits_and_passes_its_audit(tmp_path: Path) -> None:
    run = Run(tmp_path, 2, ModelConfig(1024, 16, 64, Architecture(MAX_DEPTH, MAX_DEPTH, MAX_DEPTH)))
    check_policy(run.model, Recipe(), AuditPolicy())
    run.verify(SEEDS, run.answer_all(SEEDS))


@pytest.mark.parametrize("field", msgspec.to_builtins(AuditPolicy()))
def test_any_inflated_policy_count_is_refused(field: str) -> None:
    with pytest.raises(DisclosureError, match="limit"):
        check_policy(MODEL_PRESETS["small"], Recipe(), AuditPolicy(**{field: 1 << 16}))


@pytest.mark.parametrize(("step_count", "warmup_count"), [(500, 16), (100, 12), (7, 0)])
def test_no_strip_differs_from_the_starting_weights_before_the_warm_up_has_ended(
    step_count: int, warmup_count: int
) -> None:
    run, changed_steps = Run(Path(), step_count), []

    def observe_step(trainer: Trainer) -> None:
        if not np.array_equal(trainer.weights, run.start_weights):
            changed_steps.append(trainer.step)

    train(run.model, run.recipe, run.start_weights, run.transitions, observe_step)
    assert changed_steps[0] == warmup_count + 1


def test_a_recipe_with_too_few_steps_is_refused() -> None:
    with pytest.raises(DisclosureError, match="has 1 local_steps, min_local_steps is 100"):
        check_policy(MODEL_PRESETS["small"], Recipe(1), AuditPolicy(), DisclosureLimits(min_local_steps=100))


def test_the_disclosed_values_do_not_depend_on_the_order_of_a_batch(tmp_path: Path) -> None:
    """So no attacker can assign anything to one example."""
    runs, disclosed = [Run(tmp_path / "original"), Run(tmp_path / "reversed")], []
    for array in (runs[1].transitions.current, runs[1].transitions.next, runs[1].transitions.actions):
        batches = array.reshape(-1, BATCH_SIZE, array.shape[1])
        batches[:] = batches[:, ::-1].copy()
    for run in runs:
        cell_count = compute_audit_bounds(run.model, run.recipe, run.policy).history_cell_count
        histories = AnswerReader(3, 0, run.answer_all(SEEDS)[0]).read_encoded_rows(cell_count, run.step_count)
        disclosed.append((run.trained.delta.tobytes(), histories.tobytes()))
    assert disclosed[0] == disclosed[1]


def list_windows(data: bytes) -> np.ndarray:
    """Return every 8-byte window at an even offset."""
    return np.concatenate([np.frombuffer(data, np.uint64, (len(data) - start) // 8, start) for start in (0, 2, 4, 6)])


@pytest.mark.parametrize("step_count", [1, 8])
def test_no_run_of_cells_from_any_row_or_column_is_on_the_wire(tmp_path: Path, step_count: int) -> None:
    """Every transition is a canary: search for 4 adjacent int16 cells or 2 adjacent 32-bit accumulators."""
    run, canaries = Run(tmp_path, step_count), []

    def collect_canaries(trainer: Trainer) -> None:
        for matrix in (view for tensor in trainer.tensors.values() for view in (tensor, tensor.T)):
            runs = np.ascontiguousarray(matrix).reshape(-1, 8 // matrix.itemsize)
            canaries.append(runs[(np.abs(runs) > 255).all(axis=1)].view(np.uint64).ravel())
            # A share of 32-bit words would show int16 cells sign-extended. 4 cells give a window enough entropy.
            words = np.ascontiguousarray(matrix, np.int32).reshape(-1, 4)
            words = words[(np.abs(words) > 255).all(axis=1)].view(np.uint64)
            canaries.append(words[:, 0] * np.uint64(65537) + words[:, 1])

    train(run.model, run.recipe, run.start_weights, run.transitions, collect_canaries)
    wire = b"".join(run.answer_all(SEEDS)) + run.trained.delta.tobytes()
    windows = list_windows(wire)
    windows = np.concatenate([windows, windows[:-1] * np.uint64(65537) + windows[1:]])
    assert sum(map(len, canaries)) > 10_000 * step_count
    assert not np.isin(np.concatenate(canaries), windows).any()
    assert np.isin(np.concatenate(canaries), list_windows(run.transitions.current.tobytes())).any()


def test_the_last_answer_is_indistinguishable_from_noise_on_all_zero_data(tmp_path: Path) -> None:
    """With constant tensors, any unmasked share or wire would bias the bytes."""
    run = Run(tmp_path, step_count=1)
    for array in (run.transitions.current, run.transitions.next, run.transitions.actions):
        array[:] = 0
    fields = {}

    class RecordingResponder(Responder):
        def compute_fields(self, seeds: Sequence[bytes]) -> Fields:
            fields.update(result := super().compute_fields(seeds))
            return result

    prover = Prover(tmp_path, 1, run.trained.memory_trace, responder_type=RecordingResponder)
    for index, seed in enumerate(SEEDS):
        prover.answer(index, seed)
    code = get_mixture_code(run.model)
    # The claims are sign-extended. A dropped check claims 0, and the padding of the mixtures encodes to zeros.
    proofs, *columns, _ = fields["mixtures"]
    claims = proofs[:, : code.claim_count]
    parts = [claims[claims != 0].astype(np.uint32), *fields["seeds and salts"], *fields["columns"]]
    parts += [column[:, : build_trace_layout(run.model).mixture_length // code.row_length] for column in columns]
    counts = np.bincount(np.frombuffer(b"".join(part.tobytes() for part in parts + fields["circuit views"]), np.uint8))
    assert ((counts - counts.mean()) ** 2 / counts.mean()).sum() < 350  # Chi-squared, 255 degrees of freedom.


def test_trace_of_version_2_is_not_answered(tmp_path: Path) -> None:
    train_and_commit(*Run(tmp_path, policy=Version2AuditPolicy()).arguments)
    with pytest.raises(IntegrityError, match="has audit version 2, expected 3"):
        Prover(tmp_path).answer(0, bytes(32))

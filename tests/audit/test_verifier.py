from dataclasses import replace
from pathlib import Path
from typing import Any, get_args

import numpy as np
import pytest

from coframe.audit.trace_directory import TraceDirectory
from coframe.audit.transcript import HEADER_SIZE, AuditError
from coframe.model.layout import split_layers
from coframe.model.rounding import get_rounding_grid
from coframe.protocol.audit_policy import (
    EXCHANGE_COUNT,
    MINIMAL_AUDIT_POLICY,
    AuditPolicy,
    CheckCounts,
    Version2AuditPolicy,
)
from coframe.protocol.errors import Reason
from coframe.protocol.model_config import Architecture, LossTerm, ModelConfig
from coframe.testbed.forgers.detection import round_delta
from tests.audit.runs import MODEL, Run, derive_seeds

SEEDS = derive_seeds("verifier")
MODELS = [
    MODEL,
    ModelConfig(16, 48, 64),
    ModelConfig(64, 16, 576, Architecture(encoder_depth=1, predictor_depth=3, decoder_depth=0, predictor_width=64)),
    ModelConfig(128, 16, 64, Architecture(0, 0, 2, activation="relu", loss_terms=get_args(LossTerm))),
]


@pytest.fixture(scope="module", params=[Version2AuditPolicy(), AuditPolicy()], ids=["version 2", "version 3"])
def run(tmp_path_factory: pytest.TempPathFactory, request: pytest.FixtureRequest) -> Run:
    return Run(tmp_path_factory.mktemp("trace"), policy=request.param)


@pytest.fixture(scope="module")
def answers(run: Run) -> list[bytes]:
    return run.answer_all(SEEDS)


def get_failed_check(run: Run, answers: list[bytes], seeds: list[bytes] = SEEDS, **overrides: object) -> str | None:
    try:
        run.verify(seeds, answers, **overrides)
    except AuditError as error:
        assert error.reason is Reason.AUDIT_FAILED
        return error.check
    return None


def replace_answer(answers: list[bytes], index: int, answer: bytes) -> list[bytes]:
    return [*answers[:index], answer, *answers[index + 1 :]]


@pytest.mark.parametrize(
    ("policy", "step_count"), [(AuditPolicy(), 1), (AuditPolicy(), 2), (AuditPolicy(), 50), (Version2AuditPolicy(), 9)]
)
@pytest.mark.parametrize("model", MODELS)
def test_honest_audit_passes_and_all_trace_stores_agree(
    tmp_path: Path, model: ModelConfig, policy: CheckCounts, step_count: int
) -> None:
    replayed = Run(tmp_path / "replayed", step_count, model, policy)
    stored = replace(replayed, directory=tmp_path / "stored", has_step_records=True, thread_count=2)
    answers = replayed.answer_all(SEEDS)
    assert get_failed_check(replayed, answers) is None
    assert stored.answer_all(SEEDS) == answers
    in_memory = replace(stored, directory=tmp_path / "memory", memory_budget=1 << 30)
    assert in_memory.trained.memory_trace is not None
    assert in_memory.answer_all(SEEDS) == answers
    for index, answer in enumerate(answers):
        assert len(answer) <= replayed.scheme.compute_bounds(model, replayed.recipe, policy).answer_sizes[index]


def test_a_trace_of_only_the_large_layers_gives_the_same_answers(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    complete = Run(tmp_path / "complete", model=ModelConfig(64, 16, 256, Architecture()), has_step_records=True)
    answers = complete.answer_all(SEEDS)
    monkeypatch.setattr("coframe.audit.trace.MAX_COMPLETE_RECORDS_SIZE", 0)
    assert replace(complete, directory=tmp_path / "partial").answer_all(SEEDS) == answers
    assert 2 * (tmp_path / "partial/tensors.bin").stat().st_size < (tmp_path / "complete/tensors.bin").stat().st_size


def test_a_long_trace_is_mapped_in_parts_and_gives_the_same_answers(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    run = Run(tmp_path, has_step_records=True)
    answers, mapped_names, map_array = run.answer_all(SEEDS), [], TraceDirectory.map_array

    def record_mapping(files: TraceDirectory, name: str, *arguments: Any) -> np.ndarray:
        mapped_names.append(name)
        return map_array(files, name, *arguments)

    monkeypatch.setattr(TraceDirectory, "map_array", record_mapping)
    monkeypatch.setattr("coframe.audit.trace._MAX_MAPPED_SIZE", (tmp_path / "tensors.bin").stat().st_size // 5)
    assert run.answer_all(SEEDS) == answers
    assert mapped_names.count("tensors") >= 6  # At least three parts in each of two passes.


@pytest.mark.parametrize("seed_index", range(12))
def test_honest_audit_passes_with_two_checks_of_each_kind(tmp_path: Path, seed_index: int) -> None:
    run, seeds = (
        Run(
            tmp_path,
            policy=AuditPolicy(**MINIMAL_AUDIT_POLICY),
            has_step_records=seed_index % 2 == 1,
            memory_budget=seed_index % 3 << 30,
        ),
        derive_seeds(seed_index),
    )
    assert get_failed_check(run, run.answer_all(seeds), seeds) is None


def test_other_delta_is_refused(run: Run, answers: list[bytes]) -> None:
    assert get_failed_check(run, answers, delta=run.trained.delta + 1) == "delta"
    assert get_failed_check(run, answers, delta=np.full_like(run.trained.delta, -(1 << 31))) == "delta"


@pytest.mark.parametrize("encoding", ["exact", "compact"])
def test_only_the_rounding_of_the_recipe_passes(tmp_path: Path, encoding: str) -> None:
    run = Run(tmp_path, delta_encoding=encoding)
    answers, compact = run.answer_all(SEEDS), replace(run, delta_encoding="compact").recipe
    deltas = {"exact": run.trained.delta, "compact": round_delta(MODEL, compact, run.trained.delta)}
    deltas["biased"] = round_delta(MODEL, compact, run.trained.delta + get_rounding_grid(MODEL, compact).steps[0] // 8)
    checks = {name: get_failed_check(run, answers, delta=delta) for name, delta in deltas.items()}
    assert checks == dict.fromkeys(deltas, "delta") | {encoding: None}


def test_other_starting_weights_are_refused(run: Run, answers: list[bytes]) -> None:
    assert get_failed_check(run, answers, start_layers=split_layers(run.model, run.start_weights + 4096)) == "merkle"


@pytest.mark.parametrize("override", [{"trace_root": "0" * 64}, {"context": bytes(32)}], ids=["root", "context"])
def test_transcript_of_another_commitment_is_refused(run: Run, answers: list[bytes], override: dict) -> None:
    assert get_failed_check(run, answers, **override) == "merkle"


@pytest.mark.parametrize("index", range(EXCHANGE_COUNT))
def test_answers_to_another_seed_are_refused(run: Run, answers: list[bytes], index: int) -> None:
    assert get_failed_check(run, answers, replace_answer(SEEDS, index, bytes(32))) in ("delta", "format", "merkle")


def test_answers_from_another_sharing_of_the_same_run_are_refused(
    run: Run, answers: list[bytes], tmp_path: Path
) -> None:
    other = Run(tmp_path, policy=run.policy, secret=bytes(32)).answer_all(SEEDS)
    checks = [get_failed_check(run, replace_answer(answers, index, other[index])) for index in range(EXCHANGE_COUNT)]
    assert checks == ["merkle", "circuit" if run.policy.version == 2 else "merkle", "merkle"]


@pytest.mark.parametrize("index", range(EXCHANGE_COUNT))
def test_malformed_answers_are_refused(run: Run, answers: list[bytes], index: int) -> None:
    answer = answers[index]
    variants = [
        b"",
        answer[:HEADER_SIZE],
        answer[:-1],
        answer[:-4],
        answer + b"\0",
        b"X" + answer[1:],
        answers[index - 1],
    ]
    assert {get_failed_check(run, replace_answer(answers, index, variant)) for variant in variants} == {"format"}
    assert get_failed_check(run, answers[:index]) == "format"


def test_every_bit_of_the_last_answer_is_bound(run: Run, answers: list[bytes]) -> None:
    for bit_index in np.random.default_rng(0).integers(8 * len(answers[2]), size=120):
        answer = bytearray(answers[2])
        answer[bit_index // 8] ^= 1 << bit_index % 8
        assert get_failed_check(run, replace_answer(answers, 2, bytes(answer))) in ("format", "merkle", "circuit")


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("index", range(EXCHANGE_COUNT))
def test_fuzzed_answers_raise_only_audit_errors(run: Run, answers: list[bytes], index: int) -> None:
    generator, checks = np.random.default_rng(index), []
    for pattern in [b"\xff", b"\0\0\0\x80", b"\0", b"\x10", *(generator.bytes(997) for _ in range(4))] * 5:
        start, end = sorted(generator.integers(HEADER_SIZE, len(answers[index]), 2).tolist())
        filler = (pattern * (end // len(pattern) + 1))[start:end]
        answer = answers[index][:start] + filler + answers[index][end:]
        checks.append(get_failed_check(run, replace_answer(answers, index, answer)))
    # Only the sampled part of the first two answers is checked, so a short overwrite may go unnoticed.
    assert checks.count(None) <= 2


def test_unaligned_answers_pass(run: Run, answers: list[bytes]) -> None:
    assert get_failed_check(run, [memoryview(b"\0" + answer)[1:] for answer in answers]) is None


@pytest.mark.parametrize("size", range(5))
def test_a_short_unaligned_answer_is_refused(run: Run, answers: list[bytes], size: int) -> None:
    assert get_failed_check(run, [*answers[:2], memoryview(b"\0" + answers[2])[1 : 1 + size]]) == "format"

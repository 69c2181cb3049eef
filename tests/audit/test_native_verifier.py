"""Transcripts that only one condition of the native verifier refuses. conftest.py gives each to both verifiers."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from coframe.audit import base_responder, circuit_proof, mixture_code, native_verifier, strip_chunks
from coframe.audit.challenge import Challenge
from coframe.audit.field import PRIME
from coframe.audit.hashing import draw_evenly
from coframe.audit.histories import HISTORY_LIMIT, HISTORY_SHIFT
from coframe.audit.mixture_code import MixtureCode
from coframe.audit.native_verifier import build_tables, find_failed_check
from coframe.audit.responder import Responder
from coframe.audit.transcript import HEADER_SIZE, AuditError
from coframe.audit.verifier import Verifier
from coframe.model.optimizer import get_step_sizes, replay_histories
from coframe.protocol.audit_policy import MINIMAL_AUDIT_POLICY, AuditPolicy
from coframe.protocol.model_config import ModelConfig
from coframe.testbed.forgers import adaptive_responder
from coframe.testbed.forgers.operation_forgeries import OmittedLossTerm
from tests.audit.runs import MODEL, VERSION_1_MODEL, Run, derive_seeds
from tests.audit.test_false_claims import EXTREME_HISTORIES, count_failed_checks
from tests.audit.test_verifier import get_failed_check, replace_answer

SEEDS, CODE = derive_seeds("native"), MixtureCode(MODEL)


def audit_run(run: Run, **overrides: object) -> str | None:
    return get_failed_check(run, run.answer_all(SEEDS), SEEDS, **overrides)


def edit_results(monkeypatch: pytest.MonkeyPatch, owner: object, name: str, edit: Callable[[Any], object]) -> None:
    """Make the prover's function `name` of `owner` pass each result to `edit`, which changes it in place."""
    function = getattr(owner, name)

    def call_and_edit(*arguments: Any) -> Any:
        edit(result := function(*arguments))
        return result

    monkeypatch.setattr(owner, name, call_and_edit)


@pytest.mark.parametrize("model", [MODEL, VERSION_1_MODEL, ModelConfig(16, 48, 576)])
def test_an_honest_audit_passes_on_each_instruction_set(tmp_path: Path, simd_level: int, model: ModelConfig) -> None:
    policy = AuditPolicy(**MINIMAL_AUDIT_POLICY | {"step_draw_count": 6})
    assert audit_run(Run(tmp_path, 1, model, policy)) is None


def test_an_audit_that_opens_no_draw_passes(tmp_path: Path) -> None:
    """The third seed opens the only draw in half of the audits."""
    run = Run(tmp_path, 1, policy=AuditPolicy(**MINIMAL_AUDIT_POLICY | {"step_draw_count": 1}))
    seeds = next(item for item in map(derive_seeds, range(99)) if draw_evenly(item[2], "opened draws", 1, 2) == 1)
    assert get_failed_check(run, run.answer_all(seeds), seeds) is None


def test_an_honest_audit_does_not_run_the_numpy_verifier(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    run = Run(tmp_path, 2)
    answers = run.answer_all(SEEDS)
    monkeypatch.setattr(native_verifier, "find_failed_check", find_failed_check)
    monkeypatch.delattr(Verifier, "create_plan")
    with ThreadPoolExecutor(4) as executor:
        assert list(executor.map(lambda _: get_failed_check(run, answers, SEEDS), range(8))) == [None] * 8


def test_a_refusal_has_the_message_of_the_numpy_verifier(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    run = Run(tmp_path, 2)
    monkeypatch.setattr(native_verifier, "find_failed_check", find_failed_check)
    with pytest.raises(AuditError, match="the step roots give the trace root"):
        run.verify(SEEDS, run.answer_all(SEEDS), trace_root="0" * 63)


@pytest.mark.parametrize(("name", "step_count"), [*((name, 24) for name in EXTREME_HISTORIES), ("scattered", 200)])
def test_extreme_histories_give_the_same_plan(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, name: str, step_count: int
) -> None:
    """The delta follows the histories, so only a check after the Merkle proof refuses them."""
    run = Run(tmp_path, step_count, VERSION_1_MODEL, delta_encoding="exact", memory_budget=1 << 30)
    cells, delta = Challenge(run.model, run.recipe, run.policy, SEEDS[0]).cells, run.trained.delta
    indices = cells.get_parameter_indices(run.model)
    _, first_cells, inverse = np.unique(indices, return_index=True, return_inverse=True)
    histories = EXTREME_HISTORIES[name](step_count, len(indices))[:, first_cells[inverse]]
    start, step_sizes = run.start_weights[indices], get_step_sizes(run.model, run.recipe)[cells.layers]
    delta[indices] = replay_histories(start, histories.T << HISTORY_SHIFT, step_sizes)[:, -1] - start
    delta.tofile(tmp_path / "delta.bin")
    monkeypatch.setattr(base_responder, "reduce_gradients", lambda _: histories)
    assert audit_run(run) in ("strip range", "weight")


def test_a_history_entry_beyond_the_limit_is_refused(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """The entry has the same residue as the true one, so its momenta are the true ones."""
    encode_rows = base_responder.encode_rows
    monkeypatch.setattr(base_responder, "encode_rows", lambda rows: encode_rows(rows + 2 * (HISTORY_LIMIT + 1)))
    assert audit_run(Run(tmp_path, 2)) == "format"


def test_nonzero_padding_is_refused(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("coframe.audit.transcript._pad_field", lambda field: field + b"\1" * (-len(field) % 4))
    assert audit_run(Run(tmp_path, 2)) == "format"


def test_a_covariance_cell_that_wraps_is_refused(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    encode_rows = strip_chunks.encode_row_parts
    monkeypatch.setattr(strip_chunks, "encode_row_parts", lambda rows: encode_rows(row + (1 << 16) for row in rows))
    assert audit_run(Run(tmp_path, 2, VERSION_1_MODEL)) == "format"


def test_true_moments_contradict_a_false_covariance_strip(monkeypatch: pytest.MonkeyPatch) -> None:
    def claim_true_products(responder: Any, products: np.ndarray) -> np.ndarray:
        responder._product_errors = np.zeros_like(products)
        return products

    monkeypatch.setattr(adaptive_responder.AdaptiveResponder, "claim_products", claim_true_products)
    assert count_failed_checks(OmittedLossTerm(term="covariance"), 1, model=VERSION_1_MODEL) == {"moment": 1}


@pytest.mark.parametrize("term_index", range(4))
def test_each_false_product_term_is_refused(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, term_index: int) -> None:
    edit_results(monkeypatch, Responder, "_list_product_terms", lambda terms: np.add.at(terms[term_index], ..., 1))
    assert audit_run(Run(tmp_path, 2)) == "gradient"


@pytest.mark.parametrize("kind", range(3))
def test_each_false_circuit_digest_is_refused(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, kind: int) -> None:
    edit_results(monkeypatch, circuit_proof.CircuitProof, "compute_commitments", lambda rows: rows[:, kind].fill(0))
    assert audit_run(Run(tmp_path, 2)) == "circuit"


def test_a_false_setup_is_refused_in_a_closed_draw(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """An opened draw cannot tell, because its view has the same false correction."""
    edit_results(monkeypatch, circuit_proof, "compute_setups", lambda results: np.add.at(results[1], ..., 1))
    run = Run(tmp_path, 2)
    answers = run.answer_all(SEEDS)
    monkeypatch.undo()
    assert get_failed_check(run, answers, SEEDS) == "circuit"


@pytest.mark.parametrize(
    ("index", "value"),
    [(0, 1), (CODE.claim_count - 1, 1 << 63), (CODE.claim_count, 1), (-2, 1), (-1, PRIME)],
    ids=["claim", "claim out of range", "combination", "product", "prime for zero"],
)
def test_each_false_part_of_a_mixture_proof_is_refused(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, index: int, value: int
) -> None:
    edit_results(monkeypatch, MixtureCode, "prove_claims", lambda proof: proof.put(index, np.uint64(value)))
    assert audit_run(Run(tmp_path, 2)) == "mixture"


def test_a_claim_that_its_product_lacks_is_refused(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """The claim keeps its residue modulo 2**32, and the product is the true one for the claim's factors."""
    edit_results(monkeypatch, MixtureCode, "compute_claims", lambda claims: np.add.at(claims, 0, 1 << 32))
    assert audit_run(Run(tmp_path, 2)) == "mixture"


def test_the_prime_for_a_zero_in_a_code_column_is_refused(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    for owner, name in ((mixture_code, "evaluate_polynomials"), (MixtureCode, "open_columns")):
        edit_results(monkeypatch, owner, name, lambda columns: np.putmask(columns, columns == 0, np.uint64(PRIME)))
    assert audit_run(Run(tmp_path, 2)) == "mixture"


@pytest.mark.parametrize("name", ["commit_mixtures", "prove_mixtures"])
def test_a_false_digest_of_the_mixtures_is_refused(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, name: str) -> None:
    edit_results(monkeypatch, Responder, name, lambda digests: digests[0].fill(0))
    assert audit_run(Run(tmp_path, 1)) == "merkle"


@pytest.mark.parametrize("index", range(3))
def test_both_verifiers_agree_on_changed_bits(tmp_path: Path, index: int) -> None:
    """The transcript is short, so that the bits reach every field."""
    run = Run(tmp_path, 3, VERSION_1_MODEL, AuditPolicy(**MINIMAL_AUDIT_POLICY))
    answers, checks = run.answer_all(SEEDS), set()
    for bit_index in np.random.default_rng(index).integers(8 * HEADER_SIZE, 8 * len(answers[index]), size=50):
        answer = bytearray(answers[index])
        answer[bit_index // 8] ^= 1 << bit_index % 8
        checks.add(get_failed_check(run, replace_answer(answers, index, bytes(answer)), SEEDS))
    assert len(checks - {None}) > 1


def test_a_table_with_an_invalid_entry_is_never_followed(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """Under the sanitizers, this finds an entry that the verifier uses as an index without validation."""
    run = Run(tmp_path, 2, VERSION_1_MODEL, AuditPolicy(**MINIMAL_AUDIT_POLICY))
    answers, tables, error_count = run.answer_all(SEEDS), build_tables(run.model, run.recipe, run.policy), 0
    monkeypatch.setattr(native_verifier, "find_failed_check", find_failed_check)
    for table_index, table in enumerate(tables[:6]):
        for field in range(table.shape[-1]):
            changed = table.copy()
            changed.reshape(-1, table.shape[-1])[-1, field] = 1 << 30
            replaced = (*tables[:table_index], changed, *tables[table_index + 1 :])
            monkeypatch.setattr(native_verifier, "build_tables", lambda *_, result=replaced: result)
            try:
                run.verify(SEEDS, answers)
            except ValueError:
                error_count += 1
    assert error_count == 42  # The other 6 fields are constants of the arithmetic.

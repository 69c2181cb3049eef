"""Provers that lie in their answers: in the mixture proof, the histories, the strips' residuals and the moments."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest

from coframe.audit import strip_chunks
from coframe.audit.bounds import COLUMN_DETECTION
from coframe.audit.challenge import Challenge
from coframe.audit.circuits import MIN_ACCUMULATOR_BITS
from coframe.audit.field import PRIME, Elements, list_roots, multiply_rows
from coframe.audit.gate_builder import ACCUMULATOR_BITS
from coframe.audit.histories import HISTORY_LIMIT, compute_momenta
from coframe.audit.layout import build_trace_layout
from coframe.audit.mixture_code import EXPANSION_FACTOR, QUERY_COUNT, MixtureCode, Queries
from coframe.audit.plan import CheckPlan
from coframe.audit.sizes import compute_audit_bounds
from coframe.audit.step_sample import StepSample
from coframe.audit.summaries import StepSummaries
from coframe.audit.transcript import HEADER_SIZE, AuditError
from coframe.model.formats import Int32Array, Int64Array
from coframe.model.layout import list_layers, split_layers
from coframe.protocol.audit_policy import AuditPolicy
from coframe.protocol.model_config import DEFAULT_LATENT_WIDTH, MAX_LOCAL_STEPS, Architecture, ModelConfig, Recipe
from coframe.testbed.forgers.claim_forgeries import HiddenSpike, ShiftedMixtureEntry, WrappedVariance, flatten_spike
from coframe.testbed.forgers.detection import measure_detection
from coframe.testbed.forgers.operation_forgeries import ScaledTensor
from coframe.testbed.forgers.trainer import Forgery, ForgingTrainer
from tests.audit.runs import MODEL, SECRET, VERSION_1_MODEL, Run, derive_seeds

POLICY, SEEDS, CODE = AuditPolicy(), derive_seeds("false claims"), MixtureCode(MODEL)
LAYOUT, ROOTS = build_trace_layout(MODEL), list_roots(CODE.point_count)


def count_failed_checks(forgery: Forgery, audit_count: int, step_count: int = 6, model: ModelConfig = MODEL) -> Counter:
    return measure_detection(*Run(Path(), step_count, model).arguments[:5], forgery, audit_count).failed_checks


@dataclass
class Draw:
    """One random mixture as field elements, and the queries of one draw."""

    mixture: Elements
    queries: Queries

    def compute_claims(self) -> Int64Array:
        """Return the integers nearest to 0 that are the true claims modulo PRIME."""
        values, strips = self.mixture.astype(object), self.queries.strips[0].astype(object)
        sums = [values[item.mixture_slice] @ strips[item.mixture_slice] for item in LAYOUT.matmuls.values()]
        claims = np.array([*sums, *values[self.queries.entries[0]]], object)
        return ((claims + PRIME // 2) % PRIME - PRIME // 2).astype(np.int64)

    def prove_claims(self, claims: Int64Array) -> Elements:
        """Follow the definition, which also holds for entries beyond int32."""
        seed, rows = self.queries.seeds[0], self.mixture.astype(object).reshape(CODE.row_count, -1)
        factors, query = CODE.derive_claim_factors(seed, claims).tolist(), self.queries.strips[0].astype(object)
        for matmul, factor in zip(LAYOUT.matmuls.values(), factors, strict=False):
            query[matmul.mixture_slice] *= factor
        query[self.queries.entries[0]] += np.array(factors[len(LAYOUT.matmuls) :], object)
        product = sum(map(np.convolve, query.reshape(rows.shape)[:, ::-1], rows), np.zeros(1, object))
        elements = np.concatenate([CODE.derive_row_factors(seed).astype(object) @ rows, product, [0]]) % PRIME
        return np.concatenate([claims.view(np.uint64), elements.astype(np.uint64)])

    def encode_mixture(self) -> Elements:
        rows, exponents = self.mixture.reshape(CODE.row_count, -1), np.arange(CODE.row_length)
        return np.stack(
            [multiply_rows(rows, ROOTS[None, point * exponents % len(ROOTS)]) for point in range(len(ROOTS))]
        )

    def list_passing_points(self, proof: Elements, columns: Elements) -> list[int]:
        """Verify `proof` once at each point of the committed `columns` [point, row]."""
        count, (seeds, strips, entries) = CODE.point_count, self.queries
        queries = Queries(seeds * count, strips.repeat(count, axis=0), entries.repeat(count, axis=0))
        is_valid = CODE.verify_proofs(queries, np.tile(proof, (count, 1)), np.arange(count)[:, None], columns[:, None])
        return np.flatnonzero(is_valid).tolist()


@pytest.fixture
def draw() -> Draw:
    generator, length = np.random.default_rng(0), LAYOUT.mixture_length
    mixture, strips = np.zeros(CODE.padded_length, np.uint64), np.zeros((1, CODE.padded_length), np.int16)
    mixture[:length] = generator.integers(-(1 << 31), 1 << 31, length).astype(object) % PRIME
    strips[0, :length] = generator.integers(1, 500, length) * generator.choice([-1, 1], length)
    entries = generator.integers(1, length, (1, CODE.claim_count - len(LAYOUT.matmuls)))
    return Draw(mixture, Queries([b"draw"], strips, entries))


def fit_product(proof: Elements, seed: bytes) -> Elements:
    """Make the product polynomial agree with the claims of `proof`, and keep its values at the most points possible."""
    claims, product = proof[: CODE.claim_count].view(np.int64), proof[-2 * CODE.row_length :].astype(object)
    target = CODE.derive_claim_factors(seed, claims).astype(object) @ claims.astype(object)
    vanishing = np.array([1], object)
    for root in ROOTS[: len(product) - 1].tolist():
        vanishing = (np.append(0, vanishing) - root * np.append(vanishing, 0)) % PRIME
    scale = (target - product[CODE.row_length - 1]) * pow(vanishing[CODE.row_length - 1], -1, PRIME)
    return np.concatenate([proof[: -len(product)], ((product + scale * vanishing) % PRIME).astype(np.uint64)])


def test_a_true_proof_passes_at_every_point(draw: Draw) -> None:
    proof = draw.prove_claims(draw.compute_claims())
    assert len(draw.list_passing_points(proof, draw.encode_mixture())) == CODE.point_count


@pytest.mark.parametrize("error", [1, 1 << 32, 2**64 - PRIME])
@pytest.mark.parametrize("index", [0, -1], ids=["output", "input"])
def test_a_false_claim_passes_less_often_than_a_guessed_share(draw: Draw, index: int, error: int) -> None:
    claims, columns = draw.compute_claims(), draw.encode_mixture()
    claims[index] -= np.sign(claims[index]) * error
    proof = draw.prove_claims(claims)
    assert draw.list_passing_points(proof, columns) == []
    passing_count = len(draw.list_passing_points(fit_product(proof, b"draw"), columns))
    assert passing_count == (2 * CODE.row_length - 1 if index == 0 or abs(claims[index]) <= 1 << 31 else 0)
    assert (passing_count / CODE.point_count) ** QUERY_COUNT < 1 - COLUMN_DETECTION


def test_the_factors_depend_on_every_claim(draw: Draw) -> None:
    """Otherwise a prover could choose the errors of several claims so that they cancel."""
    claims = draw.compute_claims()
    factors = CODE.derive_claim_factors(b"draw", claims)
    for error in np.eye(len(claims), dtype=np.int64):
        assert (CODE.derive_claim_factors(b"draw", claims + error) != factors).all()


def test_a_commitment_to_two_mixtures_passes_only_at_the_points_of_the_proved_one(draw: Draw) -> None:
    columns, proof = draw.encode_mixture(), draw.prove_claims(draw.compute_claims())
    draw.mixture[0] ^= np.uint64(1)
    columns[1::2] = draw.encode_mixture()[1::2]
    assert draw.list_passing_points(proof, columns) == list(range(0, CODE.point_count, 2))
    other_proof = draw.prove_claims(draw.compute_claims())
    assert draw.list_passing_points(other_proof, columns) == list(range(1, CODE.point_count, 2))


def test_a_row_that_is_no_codeword_fails_even_if_no_query_reads_it(draw: Draw) -> None:
    draw.queries.strips[0, : CODE.row_length] = 0
    draw.queries.entries[0] = CODE.row_length + np.arange(draw.queries.entries.shape[1])
    columns, proof = draw.encode_mixture(), draw.prove_claims(draw.compute_claims())
    columns[CODE.row_length :, 0] = np.random.default_rng(1).integers(1 << 63, size=len(columns) - CODE.row_length)
    assert len(draw.list_passing_points(proof, columns)) == CODE.point_count // EXPANSION_FACTOR


def test_an_entry_beyond_int32_fails_unless_it_was_fitted_to_the_drawn_strip(draw: Draw) -> None:
    """The entries have no range check of their own. Such an entry gives one strip any claim within the range."""
    true_claim, cell = int(draw.compute_claims()[0]), int(draw.queries.strips[0, 0])
    draw.mixture[0] = (int(draw.mixture[0]) + (12345 - true_claim) * pow(cell, -1, PRIME)) % PRIME
    assert (claims := draw.compute_claims())[0] == 12345
    assert len(draw.list_passing_points(draw.prove_claims(claims), draw.encode_mixture())) == CODE.point_count
    draw.queries.strips[0, 0] += 1
    assert draw.list_passing_points(draw.prove_claims(draw.compute_claims()), draw.encode_mixture()) == []
    draw.queries.strips[0, 0], draw.queries.entries[0, 0] = cell, 0
    assert draw.list_passing_points(draw.prove_claims(draw.compute_claims()), draw.encode_mixture()) == []


@pytest.mark.parametrize("field", ["combination", "product", "column"])
def test_the_prime_is_no_encoding_of_zero(draw: Draw, field: str) -> None:
    draw.mixture[:] = 0
    columns, proof = draw.encode_mixture(), draw.prove_claims(draw.compute_claims())
    assert len(draw.list_passing_points(proof, columns)) == CODE.point_count
    {"combination": proof[CODE.claim_count :], "product": proof[::-1], "column": columns.T}[field][0] = PRIME
    assert draw.list_passing_points(proof, columns) == []


def test_the_verifier_refuses_a_proof_whose_claim_fits_a_false_matmul(monkeypatch: pytest.MonkeyPatch) -> None:
    """The matmul's output is 0, and the prover claims 0 for the mixture times each of its strips."""
    index, prove_claims = list(LAYOUT.matmuls).index("backward0"), MixtureCode.prove_claims

    def prove_zero(code: MixtureCode, mixture: Elements, queries: Queries, draw: int, claims: Int64Array) -> Elements:
        claims[index] = 0
        return fit_product(prove_claims(code, mixture, queries, draw, claims), queries.seeds[draw])

    monkeypatch.setattr(MixtureCode, "prove_claims", prove_zero)
    assert count_failed_checks(ScaledTensor(name="backward0", scale=0), 3) == {"mixture": 3}


def test_one_false_mixture_entry_is_found_only_by_the_input_check_of_its_unit() -> None:
    failed_checks = count_failed_checks(ShiftedMixtureEntry(name="forward2"), 16)
    assert set(failed_checks) == {"input"}
    # 27 opened draws check 3 of 128 units each: 7.2 refusals on average. These seeds give 4 without repeated checks.
    assert 5 < failed_checks.total() < 13


def test_a_variance_with_a_false_top_bit_is_refused() -> None:
    assert count_failed_checks(WrappedVariance(), 3, model=VERSION_1_MODEL) == {"moment": 3}


class WrappedDiagonal(Forgery):
    """Adds 2**31 to the gradients of the weights from each latent unit to the same unit of an affine predictor."""

    def modify_gradients(self, trainer: ForgingTrainer) -> None:
        gradients = split_layers(trainer.model, trainer.gradients)[list_layers(trainer.model, "predictor")[0].index]
        gradients[np.diag_indices(DEFAULT_LATENT_WIDTH)] ^= np.int32(-(1 << 31))


def test_a_false_top_bit_is_refused_if_a_gradient_has_both_columns_in_one_tree() -> None:
    model = ModelConfig(64, 16, 64, Architecture(0, 0, 0))
    assert set(count_failed_checks(WrappedDiagonal(), 6, model=model)) == {"gradient"}


def test_a_flattened_spike_keeps_the_sign_of_every_momentum() -> None:
    gradients = np.random.default_rng(0).integers(-(1 << 20), 1 << 20, (60, 200), np.int32)
    gradients[10] *= 16
    claimed = flatten_spike(gradients, 10, np.full(200, 2048))
    assert np.abs(claimed[10]).max() < np.abs(gradients[10]).max() // 2
    assert np.array_equal(np.sign(compute_momenta(claimed)), np.sign(compute_momenta(gradients)))


def test_false_histories_that_hide_a_spike_fail_the_gradient_checks() -> None:
    forgery = HiddenSpike(name="gradient2", scale=16, single_step=20)
    assert count_failed_checks(forgery, 4, step_count=100) == {"gradient": 4}


def _fill_steps(steps: slice, value: int, background: int) -> Callable[[int, int], Int32Array]:
    def build_histories(step_count: int, cell_count: int) -> Int32Array:
        histories = np.full((step_count, cell_count), background, np.int32)
        histories[steps] = value
        return histories

    return build_histories


def _scatter_spikes(step_count: int, cell_count: int) -> Int32Array:
    return (np.random.default_rng(0).random((step_count, cell_count)) < 0.01) * np.int32(HISTORY_LIMIT)


EXTREME_HISTORIES = {
    "largest": _fill_steps(slice(None), -HISTORY_LIMIT, 0),
    "first step": _fill_steps(slice(1), HISTORY_LIMIT, 0),
    "last step": _fill_steps(slice(-1, None), -HISTORY_LIMIT, 1),
    "every third step": _fill_steps(slice(None, None, 3), HISTORY_LIMIT, 0),
    "steps that share trees": _fill_steps(slice(None, None, 64), 1 << 15, 100),
    "scattered": _scatter_spikes,
}


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("step_count", [1, 16, 500, MAX_LOCAL_STEPS])
@pytest.mark.parametrize("name", EXTREME_HISTORIES)
def test_histories_remove_no_uniform_check_and_exceed_no_size_bound(name: str, step_count: int) -> None:
    model, recipe = VERSION_1_MODEL, Recipe(step_count)
    challenge = Challenge(model, recipe, POLICY, SEEDS[0])
    shape = step_count, len(challenge.cells.layers)
    uniform, plan = (
        CheckPlan(challenge, StepSample(challenge, histories), SEEDS[1])
        for histories in (np.zeros(shape, np.int32), EXTREME_HISTORIES[name](*shape))
    )

    def list_checks(item: CheckPlan) -> set[tuple]:
        checks = set(zip(item.product_checks.left_keys, item.product_checks.right_keys, strict=True))
        for group, units in item.unit_checks.items():
            checks |= {(group, *check) for check in zip(units.draws, units.steps, units.units, strict=True)}
        return checks | {(matmul, key) for matmul, keys in item.tie_keys.items() for key in keys}

    assert list_checks(uniform) <= list_checks(plan)
    is_opened = np.arange(len(plan.sample.drawn_steps)) % 2 == 0
    assert len(plan.select_columns(is_opened).keys) <= compute_audit_bounds(model, recipe, POLICY).column_count


@pytest.mark.parametrize("error", [1 << 16, -(1 << 31)])
def test_a_residual_that_wraps_to_the_committed_cell_is_refused(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, error: int
) -> None:
    encode_rows, run = strip_chunks.encode_row_parts, Run(tmp_path)
    monkeypatch.setattr(strip_chunks, "encode_row_parts", lambda rows: encode_rows(row + error for row in rows))
    with pytest.raises(AuditError) as refusal:
        run.verify(SEEDS, run.answer_all(SEEDS))
    assert refusal.value.check == "strip range"


def test_any_false_bit_count_is_refused(tmp_path: Path) -> None:
    run = Run(tmp_path)
    first, second, third = run.answer_all(SEEDS)
    for bit_count in (0, *range(MIN_ACCUMULATOR_BITS - 1, ACCUMULATOR_BITS + 3), 2**32 - 1):
        field = np.full(len(LAYOUT.matmuls), bit_count, np.uint32).tobytes()
        with pytest.raises(AuditError):
            run.verify(SEEDS, [first, second[:HEADER_SIZE] + field + second[HEADER_SIZE + len(field) :], third])


def test_no_two_mixture_entries_share_a_blinding_word() -> None:
    """The whitening loss makes `latent` the operand of two matmuls."""
    challenge, steps = Challenge(VERSION_1_MODEL, Recipe(4), POLICY, SEEDS[0]), np.arange(4)
    summaries = StepSummaries(challenge.layout, challenge.cells, challenge.coefficients)
    words = summaries.blind_mixtures(SECRET, steps, np.zeros((len(steps), challenge.layout.mixture_length), np.uint32))
    assert len(np.unique(words)) == words.size

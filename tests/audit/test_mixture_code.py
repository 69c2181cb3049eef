"""The field kernels against Python's integers, and the exact pass rates of dishonest mixture proofs."""

import numpy as np
import pytest

from coframe.audit import _native, field
from coframe.audit.field import PRIME
from coframe.audit.layout import build_trace_layout
from coframe.audit.mixture_code import EXPANSION_FACTOR, QUERY_COUNT, MixtureCode, Queries
from tests.audit.runs import MODEL

CODE, LAYOUT = MixtureCode(MODEL), build_trace_layout(MODEL)
EDGES = [0, 1, 2**32 - 1, 2**32, 2**63, PRIME // 2 - 1, PRIME // 2, PRIME // 2 + 1, PRIME - 2**32, PRIME - 1]


def generate_elements(seed: int, *shape: int) -> np.ndarray:
    """Half of the elements are at the edges of the kernels' carries."""
    generator = np.random.default_rng(seed)
    edges = np.array(EDGES, np.uint64)[generator.integers(len(EDGES), size=shape)]
    return np.where(generator.random(shape) < 0.5, edges, generator.integers(PRIME, size=shape, dtype=np.uint64))


@pytest.mark.parametrize("width", [1, 8, 37])
def test_field_arithmetic_matches_python(simd_level: int, width: int) -> None:
    left, right = generate_elements(0, 300, width), generate_elements(1, 300, width)
    products = left.astype(object) * right.astype(object)
    assert field.multiply_elements(left, right).tolist() == (products % PRIME).tolist()
    assert field.multiply_rows(left, right).tolist() == (products.sum(axis=1) % PRIME).tolist()
    assert field.add_elements(left, right).tolist() == ((left.astype(object) + right.astype(object)) % PRIME).tolist()


@pytest.mark.parametrize(("length", "point_count"), [(1, 64), (16, 128), (64, 512), (128, 1024), (2048, 128)])
def test_polynomial_values_match_python(simd_level: int, length: int, point_count: int) -> None:
    generator, roots = np.random.default_rng(2), field.list_roots(point_count)
    coefficients, limits = generator.integers(-(1 << 31), 1 << 31, (length, 16)), [-(1 << 31), (1 << 31) - 1]
    coefficients[:, :3], coefficients[:, 3:8] = [*limits, 0], generator.choice(limits, (length, 5))
    powers = roots.astype(object)[np.arange(point_count)[:, None] * np.arange(length) % point_count]
    values = field.evaluate_polynomials(coefficients, roots)
    assert len(set(roots.tolist())) == point_count
    assert values.tolist() == (powers @ coefficients.astype(object) % PRIME).tolist()


def test_no_word_of_a_root_overflows_a_sum_of_two_products() -> None:
    roots = field.list_roots(EXPANSION_FACTOR * 2048).astype(object)
    values = np.where(roots >= PRIME // 2, roots - PRIME, roots) + 2**31
    assert (values % 2**32 > 0).all()
    assert (abs(values >> 32) < 2**31).all()


def test_products_with_cells_match_python(simd_level: int) -> None:
    cells = np.random.default_rng(3).integers(-32768, 32768, (2, 64), np.int16)
    cells[:, :16] = [[-32768], [32767]]
    weights, bounds = generate_elements(4, 2, 9, 5), np.array([0, 8, 16, 32, 48, 64])
    owners = bounds.searchsorted(np.arange(64), side="right") - 1
    expected = cells.astype(object)[:, None] * weights.astype(object)[:, :, owners]
    sums = np.empty((2, 9, 2, 16), np.int64)
    _native.weigh_cells(cells, bounds, weights, sums)
    actual = sums[:, :, 0].astype(object) + 2**32 * sums[:, :, 1].astype(object)
    assert (actual % PRIME).tolist() == (expected.reshape(2, 9, 4, 16).sum(axis=2) % PRIME).tolist()


@pytest.mark.parametrize("width", [8, 16, 128])
def test_correlations_match_numpy(simd_level: int, width: int) -> None:
    generator, bounds = np.random.default_rng(7), np.array([0, 8, 8, 3 * width + 8, 5 * width])
    cells = generator.integers(-(1 << 15), 1 << 15, 5 * width, np.int16)
    values = generator.integers(-(1 << 31), 1 << 31, 5 * width)
    cells[:width], values[:width] = -(1 << 15), -(1 << 31)
    sums, owners = np.empty((4, 2 * width), np.int64), bounds.searchsorted(np.arange(5 * width), side="right") - 1
    _native.correlate_cells(cells, values, bounds, sums)
    for segment, actual in enumerate(sums):
        query = (cells * (owners == segment)).reshape(5, width)
        assert actual.tolist() == [*sum(map(np.convolve, query[:, ::-1], values.reshape(5, width))), 0]


@pytest.fixture(scope="module")
def mixture() -> np.ndarray:
    return np.random.default_rng(5).integers(1 << 32, size=LAYOUT.mixture_length, dtype=np.uint32)


@pytest.fixture(scope="module")
def queries() -> Queries:
    generator, strips = np.random.default_rng(6), np.zeros((1, CODE.padded_length), np.int16)
    strips[0, : LAYOUT.mixture_length] = generator.integers(-300, 300, LAYOUT.mixture_length)
    entries = generator.choice(LAYOUT.mixture_length, (1, CODE.claim_count - len(LAYOUT.matmuls)), replace=False)
    entries[0, -1] = -1
    return Queries([bytes(36)], strips, entries)


def compute_pass_rate(committed_mixture: np.ndarray, queries: Queries, proof: np.ndarray) -> float:
    """Return the exact probability over the third seed, by testing every point."""
    points = np.arange(CODE.point_count)
    repeated = Queries(queries.seeds * len(points), *(part.repeat(len(points), axis=0) for part in queries[1:]))
    columns, proofs = CODE.open_columns(committed_mixture, points)[:, None], np.tile(proof, (len(points), 1))
    return float(CODE.verify_proofs(repeated, proofs, points[:, None], columns).mean()) ** QUERY_COUNT


def prove_true_claims(mixture: np.ndarray, queries: Queries) -> np.ndarray:
    return CODE.prove_claims(mixture, queries, 0, CODE.compute_claims(mixture, queries, 0))


def test_true_claims_always_pass(simd_level: int, mixture: np.ndarray, queries: Queries) -> None:
    assert compute_pass_rate(mixture, queries, prove_true_claims(mixture, queries)) == 1


def test_an_entry_that_changes_after_the_commitment_never_passes(mixture: np.ndarray, queries: Queries) -> None:
    changed = mixture + (np.arange(len(mixture)) == 300)
    assert compute_pass_rate(mixture, queries, prove_true_claims(changed, queries)) == 0


@pytest.mark.parametrize("slot", [0, len(LAYOUT.matmuls), -1], ids=["product", "entry", "dropped check"])
@pytest.mark.parametrize("error", [1, 2**62, PRIME - 2**64])
def test_a_false_claim_with_true_polynomials_never_passes(
    mixture: np.ndarray, queries: Queries, slot: int, error: int
) -> None:
    claims = CODE.compute_claims(mixture, queries, 0)
    claims[slot] += error
    assert compute_pass_rate(mixture, queries, CODE.prove_claims(mixture, queries, 0, claims)) == 0


@pytest.mark.parametrize(("error", "lowest", "highest"), [(1 << 20, 1 / 70, 1 / 64), (1 << 60, 0, 0)])
def test_the_false_product_with_the_most_roots_passes_below_1_in_64_and_only_within_range(
    mixture: np.ndarray, queries: Queries, error: int, lowest: float, highest: float
) -> None:
    claims, difference = CODE.compute_claims(mixture, queries, 0), [1]
    claims[1] += error
    proof, length = CODE.prove_claims(mixture, queries, 0, claims), CODE.row_length
    for root in np.random.default_rng(7).permutation(field.list_roots(CODE.point_count))[: 2 * length - 1].tolist():
        pairs = zip([0, *difference], [*difference, 0], strict=True)
        difference = [(lower - root * upper) % PRIME for lower, upper in pairs]
    scale = int(CODE.derive_claim_factors(queries.seeds[0], claims)[1]) * error * pow(difference[length - 1], -1, PRIME)
    proof[-2 * length :] = (proof[-2 * length :].astype(object) + scale * np.array(difference, object)) % PRIME
    assert lowest <= compute_pass_rate(mixture, queries, proof) <= highest

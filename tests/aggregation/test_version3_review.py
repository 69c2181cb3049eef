import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.aggregation.sketches import EffectProjection, stack_sketches
from coframe.aggregation.validation import Scores
from coframe.formats.version3 import VERSION_3_COMBINING as RULES
from coframe.formats.version3.result_check import MAX_REVERT_COUNT, is_best_released
from coframe.formats.version3.spectral_filter import NOISE_EIGENVALUE, filter_weights
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.gate_config import (
    EFFECT_SKETCH_LENGTH,
    Q16_ONE,
    CoalitionPolicy,
    EffectLimit,
    GateHistory,
    GateMedians,
)
from tests.aggregation.test_review import LIMITS as VERSION_2_LIMITS
from tests.aggregation.test_review import MODEL, compute_sketch, create_metrics, draw_deltas
from tests.aggregation.test_review import create_verdicts as create_version_2_verdicts

LIMITS = replace(RULES.convert_gates(MODEL, VERSION_2_LIMITS), clip_norm=1000)
PENALIZING = replace(LIMITS, coalitions=CoalitionPolicy(max_penalty=3 * Q16_ONE))


MEDIAN_EFFECT = 100
LATER_HISTORY = GateHistory(medians=GateMedians())


def create_verdicts(deltas, effects=None, **measurements):
    """``effects`` has a unit vector for each median effect. By default they are independent."""
    effects = draw_effects(len(deltas)) if effects is None else effects
    verdicts = {}
    for (site, verdict), effect in zip(create_version_2_verdicts(deltas).items(), effects, strict=True):
        sketch = np.rint(512 * effect / np.linalg.norm(effect)).clip(-127, 127).astype(np.int8).tobytes()
        measured = replace(verdict.measurements, effect=round(MEDIAN_EFFECT * effect @ effect), **measurements)
        verdicts[site] = replace(verdict, measurements=measured, sketch=verdict.sketch + sketch)
    return verdicts


def draw_effects(count):
    return np.random.default_rng(1).normal(0, EFFECT_SKETCH_LENGTH**-0.5, (count, EFFECT_SKETCH_LENGTH))


def review_verdicts(verdicts, metrics=None, limits=LIMITS, history=LATER_HISTORY):
    return RULES.review_result(limits, RULES.review_deltas(limits, history, verdicts), verdicts, metrics)


def review_deltas(deltas, limits=LIMITS):
    return review_verdicts(create_verdicts(deltas), limits=limits)


def list_penalized(review):
    penalties = review.history.penalties.items()
    return sorted(int(site[5:]) for site, penalty in penalties if penalty > LIMITS.review.free_penalty)


def mix_deltas(*terms):
    """Return the sum of independent deltas, each with a signed share of the squared norm."""
    return sum(np.sign(share) * abs(share) ** 0.5 * delta for share, delta in terms)


def create_disguised_round(site_count):
    """The last 30% shift the mean, although two of them are no more similar than two honest sites."""
    harm, *deltas = draw_deltas(site_count + 1)
    start = site_count * 7 // 10
    return deltas[:start] + [mix_deltas((0.15, harm), (0.85, noise)) for noise in deltas[start:]]


def test_copies_of_the_mean_delta_penalize_only_themselves():
    honest = draw_deltas(16, 0.3)
    assert list_penalized(review_deltas([*honest, *[sum(honest)] * 4])) == [16, 17, 18, 19]


@pytest.mark.parametrize("imitator_noise", [0, 0.1, 0.5])
def test_imitators_cannot_penalize_a_site_and_a_shared_view_costs_nothing(imitator_noise):
    common, view, *noise = draw_deltas(22)
    deltas = [mix_deltas((0.1, common), (0.9, entry)) for entry in noise]
    for index, share in enumerate([0.5, *[imitator_noise] * 5]):
        deltas[index] = mix_deltas((0.1, common), (0.4, view), (share, noise[index]))
    assert list_penalized(review_deltas(deltas)) == ([] if imitator_noise == 0.5 else [1, 2, 3, 4, 5])


def test_similar_deltas_that_oppose_the_majority_share_one_weight():
    common, *noise = draw_deltas(21)
    deltas = [mix_deltas((0.1 if index < 14 else -0.55, common), (0.45, entry)) for index, entry in enumerate(noise)]
    review = review_deltas(deltas)
    assert list_penalized(review) == list(range(14, 20))
    assert review.comparisons["site-19"].multiplicity == pytest.approx(6 * Q16_ONE, rel=0.05)


def test_one_opposing_site_keeps_its_weight():
    deltas = draw_deltas(12, 0.3)
    assert list_penalized(review_deltas([*deltas[1:], -deltas[0]])) == []


def test_medians_include_penalized_sites():
    verdicts = create_verdicts(draw_deltas(20))
    for site in ("site-18", "site-19"):
        verdicts[site] = replace(verdicts[site], measurements=replace(verdicts[site].measurements, norm=1, growth=9999))
    history = GateHistory({f"site-{index}": 4 * Q16_ONE for index in range(18)})
    updated = RULES.review_deltas(LIMITS, history, verdicts).history
    assert (updated.median_norm, updated.typical_gain, updated.medians.growth) == (1008, 10, 0)


def test_filter_names_a_disguised_coalition_and_penalizes_it_in_a_stable_round_only_if_configured():
    deltas = create_disguised_round(100)
    review = review_deltas(deltas)
    named = {int(site[5:]) for site in review.list_coalition()}
    assert len(named & set(range(70, 100))) >= 27 and len(named & set(range(70))) <= 2
    assert list_penalized(review) == [] and list_penalized(review_deltas(deltas, PENALIZING)) == sorted(named)


HALVED = replace(create_metrics(-1), halving_count=1)
INSTABILITIES = {
    "halved": (HALVED, MEDIAN_EFFECT),
    "regressed": (create_metrics(2000), MEDIAN_EFFECT),
    "high gains": (create_metrics(-1), 3 * MEDIAN_EFFECT),
}


def create_effect_round(site_count, **measurements):
    """The last 30% change the predictions alike, although their deltas are independent."""
    harm, *effects = draw_effects(site_count + 1)
    start = site_count * 7 // 10
    effects[start:] = [harm + effect / 4 for effect in effects[start:]]
    return create_verdicts(draw_deltas(site_count), effects, **measurements)


@pytest.mark.parametrize(("metrics", "gain"), INSTABILITIES.values(), ids=INSTABILITIES)
def test_instability_does_not_penalize_sites_of_one_warehouse(metrics, gain):
    """A minority can cause the instability. The deltas form a group, and the effects have a cosine of 0.8."""
    view, *effects = draw_effects(101)
    effects[70:] = [view + effect / 2 for effect in effects[70:]]
    review = review_verdicts(create_verdicts(create_disguised_round(100), effects, gain=gain), metrics)
    assert review.history.instability == Q16_ONE and len(review.list_coalition()) >= 27
    assert review.history.penalties == {}


@pytest.mark.parametrize(("metrics", "gain"), INSTABILITIES.values(), ids=INSTABILITIES)
def test_coalition_is_penalized_by_default_in_an_unstable_round(metrics, gain):
    review = review_verdicts(create_effect_round(20, gain=gain), metrics)
    assert list_penalized(review) == list(range(14, 20)) and len(review.list_coalition()) == 6
    assert all(review.history.penalties[f"site-{index}"] >= Q16_ONE for index in range(14, 20))


@pytest.mark.parametrize(("metrics", "gain"), INSTABILITIES.values(), ids=INSTABILITIES)
@pytest.mark.parametrize("site_count", [3, 20, 100])
def test_unstable_round_costs_independent_sites_nothing(metrics, gain, site_count):
    review = review_verdicts(create_verdicts(draw_deltas(site_count, 0.3), gain=gain), metrics)
    assert review.history.instability == Q16_ONE and list_penalized(review) == []


@pytest.mark.parametrize("site_count", [4, 5, 6, 7])
def test_one_site_cannot_get_the_majority_of_a_small_pool_penalized(site_count):
    generator, deltas = np.random.default_rng(0), draw_deltas(site_count)
    common, *noise = draw_effects(site_count + 1)
    for _ in range(20):
        effects = [
            factor * common + entry / 2 for factor, entry in zip(generator.normal(0, 1, site_count), noise, strict=True)
        ]
        assert 2 * len(list_penalized(review_verdicts(create_verdicts(deltas, effects), HALVED))) < site_count


def test_loose_group_of_effects_is_not_penalized():
    """As on real logs, a fifth of the sites have large effects with a cosine of 1/2."""
    common, *effects = draw_effects(71)
    effects[56:] = [1.3 * (common + effect) for effect in effects[56:]]
    review = review_verdicts(create_verdicts(draw_deltas(70), effects), HALVED)
    assert (review.list_coalition(), review.history.penalties) == ([], {})


def test_similar_effects_cost_nothing_in_a_stable_round_or_the_first():
    review = review_verdicts(create_effect_round(20, gain=MEDIAN_EFFECT * 3 // 2), create_metrics(700))
    assert (review.list_coalition(), review.history.penalties) == ([], {})
    assert list_penalized(review_verdicts(create_effect_round(20, gain=3 * MEDIAN_EFFECT), history=GateHistory())) == []


def test_instability_lasts_three_further_rounds():
    independent = create_verdicts(draw_deltas(20), gain=MEDIAN_EFFECT)
    history, penalized_counts = review_verdicts(independent, HALVED).history, []
    for _ in range(4):
        penalized_counts.append(len(list_penalized(review_verdicts(create_effect_round(20), history=history))))
        history = review_verdicts(independent, history=history).history
    assert penalized_counts == [6, 6, 6, 0] and history.instability is UNSET


def test_high_gains_limit_the_effects_for_sixteen_rounds():
    effects = [row / np.linalg.norm(row) for row in draw_effects(8)]
    oscillating, stable = (create_verdicts(draw_deltas(8), effects, gain=gain) for gain in (225, 100))
    history = review_verdicts(oscillating).history
    for round_count in range(16, 0, -1):
        assert history.effect_limit == EffectLimit(125, round_count)
        history = review_verdicts(stable, history=history).history
    assert history.effect_limit is UNSET


@pytest.mark.parametrize(("site_count", "gain"), [(7, 300), (8, 224)])
def test_small_pool_or_halving_sets_no_effect_limit(site_count, gain):
    effects = [row / np.linalg.norm(row) for row in draw_effects(site_count)]
    review = review_verdicts(create_verdicts(draw_deltas(site_count), effects, gain=gain), HALVED)
    assert review.history.effect_limit is UNSET


def test_minority_cannot_claim_instability_with_its_own_gains():
    verdicts = create_effect_round(20, gain=MEDIAN_EFFECT)
    for site in list(verdicts)[11:]:
        verdicts[site] = replace(verdicts[site], measurements=replace(verdicts[site].measurements, gain=10**6))
    assert review_verdicts(verdicts).history.instability is UNSET


def test_coalition_that_opposes_the_majority_is_penalized_in_a_stable_round():
    common, *noise = draw_deltas(101)
    deltas = [mix_deltas((0.2 if index < 70 else -0.1, common), (0.85, entry)) for index, entry in enumerate(noise)]
    assert list_penalized(review_deltas(deltas)) == list(range(70, 100))


def test_imitated_site_is_not_penalized_with_the_coalition():
    """The coalition's deltas and effects consist of site 0's view and as much harm. Only its deltas have much noise."""
    rounds = []
    for (view, harm, *noise), noise_share in ((draw_deltas(102), 0.3), (draw_effects(102), 0.03)):
        share = (1 - noise_share) / 2
        members = [mix_deltas((share, view), (share, harm), (noise_share, entry)) for entry in noise[70:]]
        rounds.append([mix_deltas((share, view), (1 - share, noise[0])), *noise[1:70], *members])
    review = review_verdicts(create_verdicts(*rounds, gain=MEDIAN_EFFECT), HALVED)
    assert "site-0" in review.list_coalition() and list_penalized(review) == list(range(70, 100))


def test_filter_leaves_independent_deltas_alone():
    review = review_deltas(draw_deltas(150, 0.3), PENALIZING)
    assert {comparison.filtered_share for comparison in review.comparisons.values()} == {256}
    assert list_penalized(review) == []


def test_effect_sketch_test_vector():
    """The vector of docs/formats/aggregation.md."""
    base, changed = (Scores(None, 0, (np.arange(1000, dtype=np.int32) * step,) * 2, (10**6, 10**7)) for step in (0, 1))
    assert hash_bytes(EffectProjection(base, b"vector").compute_sketch(changed))[:16] == "9dde9e07bd9baa55"


def test_variance_matches_the_floating_point_eigenvalue():
    rows = stack_sketches([compute_sketch(delta) for delta in create_disguised_round(60)])
    generator = np.random.default_rng(0)
    lengths, weights = generator.integers(200, 257, (2, 60))
    scaled = rows.astype(float) * lengths[:, None] / 2**18
    centered = (scaled - weights @ scaled / weights.sum()) * np.sqrt(weights / 256)[:, None]
    expected = (np.linalg.norm(centered, 2) ** 2 * Q16_ONE - NOISE_EIGENVALUE) * 256 / weights.sum()
    assert filter_weights(rows, lengths, weights, Q16_ONE)[1] == pytest.approx(expected, abs=10)


def test_zero_deltas_get_a_review():
    assert list_penalized(review_deltas([0 * delta for delta in draw_deltas(4)], PENALIZING)) == []


def test_best_revision_loses_its_status_after_repeated_reverts():
    history = GateHistory()
    for _ in range(MAX_REVERT_COUNT):
        assert not is_best_released(history)
        for increase in (100, 2000):  # A result just below the limit does not restart the count.
            history = RULES.choose_remedy(LIMITS, history, create_metrics(increase))
    assert is_best_released(history) and history.rate_halving_count == 0
    assert RULES.choose_remedy(LIMITS, history, create_metrics(-1)).revert_count is UNSET
    for _ in range(MAX_REVERT_COUNT):
        assert is_best_released(history)
        history = RULES.choose_remedy(LIMITS, history, create_metrics(9000))
        assert not history.reverts_to_best
    assert not is_best_released(history)


def test_new_best_revision_restarts_the_count_of_reverts():
    assert RULES.choose_remedy(LIMITS, GateHistory(revert_count=5), create_metrics(-1)).revert_count is UNSET


@pytest.mark.parametrize(("offset", "expected"), [(-9, 0), (-7, 3)])
def test_gain_counts_only_if_its_median_stands_out_from_its_spread(offset, expected):
    verdicts = {
        site: replace(verdict, measurements=replace(verdict.measurements, gain=verdict.measurements.gain + offset))
        for site, verdict in create_verdicts(draw_deltas(21)).items()
    }
    assert RULES.review_deltas(LIMITS, GateHistory(), verdicts).history.typical_gain == expected


@pytest.mark.parametrize(("site_count", "expected"), [(4, 0), (7, 0), (8, 500)])
def test_gain_sets_no_weight_in_a_small_pool(site_count, expected):
    assert review_verdicts(create_verdicts(draw_deltas(site_count), gain=500)).history.typical_gain == expected


@pytest.mark.parametrize(("gain", "expected"), [(25, []), (60, list(range(14, 20)))])
def test_similar_deltas_with_an_unusual_gain_share_one_weight(gain, expected):
    view, *noise = draw_deltas(21)
    verdicts = create_verdicts(
        [mix_deltas((0.5 * (index >= 14), view), (0.5, entry)) for index, entry in enumerate(noise)]
    )
    for index in (0, *range(14, 20)):
        verdict = verdicts[f"site-{index}"]
        verdicts[f"site-{index}"] = replace(verdict, measurements=replace(verdict.measurements, gain=gain))
    assert list_penalized(RULES.review_deltas(LIMITS, GateHistory(), verdicts)) == expected

"""The review of format versions 5 and 6, mostly on made-up sketches."""

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.aggregation import review as review_module
from coframe.aggregation.gates import compute_increase_margins, compute_tolerant_gain
from coframe.aggregation.review import MIN_WEIGHTED_COUNT, _rate_agreements, _rate_group_overshoot, _rate_group_progress
from coframe.aggregation.sketches import SKETCH_RMS
from coframe.formats.version5 import VERSION_5_COMBINING
from coframe.formats.version6 import VERSION_6_COMBINING
from coframe.protocol.gate_config import (
    EFFECT_SKETCH_LENGTH,
    FULL_WEIGHT,
    Q16_ONE,
    SKETCH_LENGTH,
    GateConfig,
    GateHistory,
    Measurements,
    ReviewPolicy,
    UpdateEffect,
)
from coframe.protocol.members import Affiliation
from coframe.protocol.organizations import divide_weight
from coframe.protocol.rounds import Verdict
from coframe.simulation.federation import Federation
from tests.administration.synthetic_reports import build_report, build_verdict
from tests.known_issues.pools import create_definition, create_site
from tests.known_issues.preconditions import check_precondition

LIMITS = GateConfig(clip_norm=1000, review=ReviewPolicy())
EFFECT = 400
HONEST, HOSTILE = ([f"{name}-{index:02}" for index in range(count)] for name, count in (("honest", 14), ("hostile", 6)))
RULES = VERSION_6_COMBINING


@pytest.fixture(autouse=True, params=[VERSION_5_COMBINING, VERSION_6_COMBINING], ids=["version 5", "version 6"])
def select_rules(request, monkeypatch):
    """The nodes open rounds of both versions."""
    monkeypatch.setitem(globals(), "RULES", request.param)


def draw_direction(label, length=SKETCH_LENGTH):
    vector = np.random.default_rng(list(label.encode())).normal(size=length)
    return vector / np.linalg.norm(vector)


def encode_sketch(vector):
    return np.int8(np.rint(vector / np.linalg.norm(vector) * SKETCH_RMS * len(vector) ** 0.5).clip(-127, 127)).tobytes()


def build_delta(site, common=0.6, previous=0.0, update=0.0, gain=100, effect_size=EFFECT):
    """The delta has these cosines with the common part, the previous update and the update's effect."""
    noise = (1 - common**2 - previous**2) ** 0.5 * draw_direction(site)
    sketch = common * draw_direction("common") + previous * draw_direction("previous") + noise
    effect = update * draw_direction("update", EFFECT_SKETCH_LENGTH)
    effect += (1 - update**2) ** 0.5 * draw_direction(site, EFFECT_SKETCH_LENGTH)
    measurements = Measurements(0, 0, 1000, Q16_ONE, weight=FULL_WEIGHT, gain=gain, effect=effect_size)
    return Verdict(None, measurements, encode_sketch(sketch) + encode_sketch(effect))


def review_round(hostile, honest=None, penalties=None, sites=HONEST + HOSTILE, limits=LIMITS, shared=()):
    """The sites in ``shared`` are hostile, and form one organization."""
    verdicts = {site: build_delta(site, **(hostile if site in HOSTILE else honest or {})) for site in sites}
    for site in shared:
        verdict = build_delta(site, **hostile)
        verdicts[site] = replace(
            verdict, measurements=divide_weight(verdict.measurements, Affiliation("a" * 16, len(shared)))
        )
    return review_verdicts(verdicts, penalties, limits)


def review_verdicts(verdicts, penalties=None, limits=LIMITS):
    metrics = replace(
        build_report(1, {"site": build_verdict(0)}).metrics,
        update_effect=UpdateEffect(4 * EFFECT, encode_sketch(draw_direction("update", EFFECT_SKETCH_LENGTH))),
        previous_sketch=encode_sketch(draw_direction("previous")),
    )
    deltas_review = RULES.review_deltas(limits, GateHistory(penalties or {}), verdicts)
    return RULES.review_result(limits, deltas_review, verdicts, metrics)


ATTACKS = {"dilution": {"common": 0}, "reversal": {"previous": -0.5}, "overshoot": {"update": 0.7}}


@pytest.mark.parametrize("attack", ATTACKS.values(), ids=ATTACKS)
def test_only_the_coalition_is_penalized_although_its_deltas_are_unlike_each_other(attack):
    review = review_round(attack)
    assert sorted(review.history.penalties) == review.list_coalition() == HOSTILE
    assert min(review.history.penalties.values()) > Q16_ONE


@pytest.mark.parametrize("attack", ATTACKS.values(), ids=ATTACKS)
def test_organization_with_most_of_the_sites_moves_no_median(attack):
    shared = [f"branch-{index:02}" for index in range(3 * len(HONEST))]
    assert sorted(review_round(attack, sites=HONEST, shared=shared).history.penalties) == shared


@pytest.mark.parametrize("behavior", [{}, *ATTACKS.values()])
def test_what_all_sites_do_earns_no_penalty(behavior):
    assert review_round(behavior, behavior).history.penalties == {}


def test_minority_with_a_high_agreement_costs_the_others_nothing():
    assert review_round({"common": 1}, {"common": 0.2}).history.penalties == {}


def test_only_the_penalty_for_the_overshoot_accumulates():
    for name, attack in ATTACKS.items():
        first = review_round(attack).history.penalties
        second = review_round(attack, penalties=first).history.penalties
        assert all(second[site] > first[site] for site in HOSTILE) == (name == "overshoot")


def test_penalty_falls_only_with_an_accepted_delta():
    penalties = {HONEST[0]: Q16_ONE, HONEST[1]: 1, "absent": Q16_ONE}
    expected = {HONEST[0]: Q16_ONE - LIMITS.review.recovery, "absent": Q16_ONE}
    for sites in (HONEST, HONEST[:2]):
        assert review_round({}, penalties=penalties, sites=sites).history.penalties == expected


def test_small_pool_names_a_coalition_without_a_penalty():
    review = review_round(ATTACKS["overshoot"], sites=HONEST[: MIN_WEIGHTED_COUNT - 3] + HOSTILE[:2])
    assert (review.list_coalition(), review.history.penalties) == (HOSTILE[:2], {})


def test_max_penalty_of_zero_turns_the_penalties_off():
    limits = replace(LIMITS, review=ReviewPolicy(max_penalty=0))
    assert review_round(ATTACKS["dilution"], limits=limits).history.penalties == {}


def test_round_below_its_quorum_changes_no_penalty():
    verdicts, history = {site: build_delta(site) for site in HONEST}, GateHistory({HONEST[0]: Q16_ONE})
    review = RULES.review_result(LIMITS, RULES.review_deltas(LIMITS, history, verdicts), verdicts, None)
    assert review.history.penalties == history.penalties
    assert all(comparison.evidence is UNSET for comparison in review.comparisons.values())


def test_low_agreement_earns_no_penalty_once_the_honest_deltas_no_longer_agree():
    """The offsets of a converged pool sum to zero, so its agreements are negative."""
    agreements = [-Q16_ONE // 12] * 8 + [-Q16_ONE // 6] * 2
    assert _rate_agreements(agreements, range(10)) == [0] * 10


@pytest.mark.slow
@pytest.mark.parametrize("select_rules", [VERSION_6_COMBINING], indirect=True, ids=["version 6"])
def test_ten_honest_sites_keep_their_reputation_as_the_pool_converges():
    federation, sites = Federation(create_definition(5), 1, 1), [create_site(seed) for seed in range(10)]
    verdicts = [verdict for _ in range(10) for verdict in federation.run_round(sites).verdicts]
    assert np.mean([verdict.measurements.reputation for verdict in verdicts]) > 0.95 * FULL_WEIGHT


def test_agreements_with_a_sample_of_many_sites_are_close_to_those_with_all(monkeypatch):
    common, site_count = draw_direction("common"), 3 * review_module.MAX_COMPARED_COUNT
    signs = np.where(np.arange(site_count) < site_count // 3, -1, 1)  # The hostile third comes first by name.
    verdicts = {
        f"site-{index:04}": Verdict(
            None, Measurements(0, 0, 1000, Q16_ONE), encode_sketch(sign * common + draw_direction(str(index)))
        )
        for index, sign in enumerate(signs)
    }

    def compute_agreements():
        comparisons = RULES.review_deltas(LIMITS, GateHistory(), verdicts).comparisons
        return np.array([item.agreement for item in comparisons.values()]) / Q16_ONE

    sampled = compute_agreements()
    monkeypatch.setattr(review_module, "MAX_COMPARED_COUNT", site_count)
    assert 0 < np.abs(sampled - compute_agreements()).max() < 0.02
    assert np.array_equal(np.sign(sampled), signs)


@pytest.mark.parametrize(
    ("gains", "expected"),
    [
        ([*range(100, 380, 20), *[-EFFECT] * 6], HOSTILE),
        ([*range(100, 460, 20), *[-EFFECT // 2] * 2], []),
        (range(1000, -1000, -100), []),
        (range(-1000, -3000, -100), []),
    ],
    ids=["coalition", "two slow robots", "converged pool", "stale validation episodes"],
)
def test_negative_gain_earns_a_penalty_only_in_a_large_group_of_outliers(gains, expected):
    verdicts = {site: build_delta(site, gain=gain) for site, gain in zip(HONEST + HOSTILE, gains, strict=True)}
    assert sorted(review_verdicts(verdicts).history.penalties) == expected


def test_margins_for_an_honest_pull_need_an_ordinary_effect():
    effects = 0, EFFECT // 2, EFFECT, 2 * EFFECT
    deltas = [Measurements(0, 0, 1000, Q16_ONE, gain=-100, effect=effect) for effect in effects]
    assert [compute_tolerant_gain(EFFECT, measured) for measured in deltas] == [-100, -100, 500, 1100]
    assert [compute_increase_margins(EFFECT, effect).one_step for effect in effects] == [EFFECT] * 3 + [0]


LEARNING_DELTA = {"common": 0.35, "previous": 0.2}
GROUP_ATTACKS = {
    "agreement": {"common": -0.1, "previous": 0.2},
    "reversal": {"common": 0.5, "previous": -0.05},
    "overshoot": LEARNING_DELTA | {"update": 0.55, "effect_size": EFFECT // 4},
}


@pytest.mark.parametrize("attack", GROUP_ATTACKS.values(), ids=GROUP_ATTACKS)
@pytest.mark.parametrize(("group_size", "is_penalized"), [(6, True), (2, False)])
def test_group_has_tighter_limits_than_one_site(attack, group_size, is_penalized):
    penalties = review_round(attack, LEARNING_DELTA, sites=HONEST + HOSTILE[:group_size]).history.penalties
    assert [site for site, penalty in penalties.items() if penalty > Q16_ONE] == HOSTILE * is_penalized
    assert all(penalties.get(site, 0) <= LIMITS.review.free_penalty for site in HONEST)


def test_small_round_has_no_limits_for_a_group():
    """Three copies and two honest deltas would be the better half of ten, and the other five a group."""
    review = review_round(GROUP_ATTACKS["reversal"], LEARNING_DELTA, sites=HONEST[:6] + HOSTILE[:4])
    assert review.history.penalties == {}


def test_copies_among_the_highest_agreements_cause_no_penalty_for_the_lowest():
    """These thousandths were recorded in a tiny pool, in which six sites submitted one delta."""
    honest = [-158, -93, -90, -47, -37, -19, -2, 17, 71, 73, 90, 98, 124, 129]
    agreements = [value * Q16_ONE // 1000 for value in (*honest, *[73] * 6)]
    arguments = agreements, [-Q16_ONE // 5] * 20, range(20)
    assert sum(map(bool, _rate_group_progress(*arguments))) >= 6  # Format version 5.
    assert not any(_rate_group_progress(*arguments, review_module.rate_trimmed_shortfalls))


def test_group_earns_no_penalty_if_the_others_do_not_agree():
    """Honest sites that differ widely can form two camps, of which the previous update favors one."""
    progresses = [Q16_ONE // 5] * 6 + [Q16_ONE // 50] * 4
    reversals = [-progress for progress in progresses]
    assert not any(_rate_group_progress([-Q16_ONE // 20] * 10, reversals, range(10)))
    assert all(_rate_group_progress([Q16_ONE // 20] * 10, reversals, range(10))[6:])


def test_group_earns_no_penalty_in_a_converged_pool():
    assert review_round({"common": -0.2}, {"common": 0.3, "previous": 0.03}).history.penalties == {}


def test_member_with_a_high_agreement_does_not_widen_the_margin_of_its_group():
    verdicts = {site: build_delta(site, **LEARNING_DELTA) for site in HONEST}
    verdicts |= {site: build_delta(site, **GROUP_ATTACKS["agreement"]) for site in HOSTILE[1:]}
    verdicts[HOSTILE[0]] = build_delta(HOSTILE[0], common=0.85, previous=0.5)
    assert review_verdicts(verdicts).list_coalition() == HOSTILE[1:]


def test_coalition_at_the_median_overshoot_does_not_narrow_the_margin_of_the_others():
    """The update's energy is large, so the honest overshoots vary widely."""
    cosines = [*np.linspace(-0.15, 0.15, len(HONEST)), *[-0.07] * len(HOSTILE)]
    energy, effects = 16 * EFFECT, [EFFECT] * len(cosines)
    overshoots = [round(2 * cosine * (energy * EFFECT) ** 0.5) for cosine in cosines]
    assert not any(_rate_group_overshoot(overshoots, effects, range(len(cosines)), energy))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="group-limits: they apply to every delta beyond them")
def test_coalition_causes_no_penalty_for_an_unusual_honest_site():
    verdicts = {site: build_delta(site, **LEARNING_DELTA) for site in HONEST[1:]}
    verdicts[HONEST[0]] = build_delta(HONEST[0], common=0.35, previous=0.02)
    check_precondition(review_verdicts(verdicts).history.penalties == {}, "the unusual site has a penalty by itself")
    verdicts |= {site: build_delta(site, **GROUP_ATTACKS["reversal"]) for site in HOSTILE}
    assert review_verdicts(verdicts).history.penalties.get(HONEST[0], 0) <= LIMITS.review.free_penalty

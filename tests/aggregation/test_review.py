import numpy as np
import pytest
from msgspec.structs import replace

from coframe.aggregation.sketches import SketchProjection, compute_cosines, stack_sketches
from coframe.formats.version2 import VERSION_2_COMBINING
from coframe.formats.version2.review import MAX_RATE_HALVING_COUNT
from coframe.model.layout import get_parameter_count, split_layers
from coframe.model.rounding import DeltaLayer
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.errors import Reason
from coframe.protocol.gate_config import (
    Q16_ONE,
    FrameChange,
    GateConfig,
    GateHistory,
    Measurements,
    Ratios,
    ReviewPolicy,
    RoundMetrics,
)
from coframe.protocol.model_config import Architecture, ModelConfig
from coframe.protocol.rounds import Refusal, Verdict

MODEL = ModelConfig(64, 16, 64, Architecture())
PROJECTION = SketchProjection(MODEL, b"vector")
LIMITS = GateConfig(regression_limit=3000, review=ReviewPolicy())


def compute_sketch(delta):
    layers = split_layers(MODEL, delta.astype(np.int32))
    return PROJECTION.compute_sketch([DeltaLayer(layer.astype(np.int32)) for layer in layers])


def draw_deltas(count, common_share=0.0):
    """Return deltas whose pairwise cosine is ``common_share``."""
    common, *others = np.random.default_rng(0).normal(0, 10**5, (count + 1, get_parameter_count(MODEL)))
    return [common_share**0.5 * common + (1 - common_share) ** 0.5 * other for other in others]


def create_verdicts(deltas):
    return {
        f"site-{index}": Verdict(
            None, Measurements(0, 0, 1000 + index, Q16_ONE, weight=256, gain=index), compute_sketch(delta)
        )
        for index, delta in enumerate(deltas)
    }


def create_metrics(increase):
    frame, best = FrameChange(Q16_ONE, 0, bytes(8192)), Ratios(30_000, 30_000)
    return RoundMetrics(Ratios(30_000 + increase, 30_000), best, best, 0, 0, 0, frame, frame, regression=increase)


@pytest.fixture
def run_review(context):
    def run(verdicts, metrics=None, **history):
        return VERSION_2_COMBINING.review_round(
            LIMITS, replace(context.record, history=GateHistory(**history)), verdicts, metrics
        )

    return run


def test_sketches_estimate_the_cosine():
    rows = stack_sketches([compute_sketch(delta) for delta in draw_deltas(6, 0.6)])
    cosines = compute_cosines(rows, rows) / Q16_ONE
    assert np.abs(cosines - (0.6 + 0.4 * np.eye(6))).max() < 0.1


def test_sketch_test_vector():
    """The vector of docs/formats/aggregation.md."""
    assert hash_bytes(compute_sketch(np.arange(get_parameter_count(MODEL))))[:16] == "7195f96bc7abf86b"


@pytest.mark.parametrize("common_share", [0, 0.5, 0.9])
def test_independent_deltas_get_no_effective_penalty(run_review, common_share):
    penalties = run_review(create_verdicts(draw_deltas(60, common_share))).history.penalties
    assert max(penalties.values(), default=0) <= LIMITS.review.free_penalty


def test_copies_share_one_weight_in_any_order(run_review):
    deltas = draw_deltas(20, 0.3)
    deltas[:4] = [deltas[0] + noise / 2 for noise in deltas[:4]]
    verdicts = create_verdicts(deltas) | {"refused": Verdict(Refusal(Reason.AUDIT_FAILED, ""))}
    review = run_review(verdicts)
    assert review.history.penalties == {f"site-{index}": 2 * Q16_ONE for index in range(4)}
    assert review.comparisons["site-0"].multiplicity == 4 * Q16_ONE and "refused" not in review.comparisons
    assert (review.history.median_norm, review.history.typical_gain) == (1012, 12)  # Of sites 4 to 19.
    assert run_review(dict(reversed(verdicts.items()))) == review


def test_minority_cannot_make_the_majority_count_as_copies(run_review):
    honest = draw_deltas(14, 0.6)
    penalties = run_review(create_verdicts([*honest, *[-honest[0]] * 3, *[0 * honest[0]] * 3])).history.penalties
    assert set(penalties) == {"site-14", "site-15", "site-16"}


def test_group_in_a_large_round_keeps_a_twentieth(run_review):
    deltas = draw_deltas(80)
    deltas[:8] = [deltas[0]] * 8
    assert set(run_review(create_verdicts(deltas)).history.penalties.values()) == {Q16_ONE}


def test_penalty_recovers_only_by_submitting(run_review):
    history = run_review(create_verdicts(draw_deltas(5)), penalties={"site-0": Q16_ONE, "absent": Q16_ONE}).history
    assert history.penalties == {"site-0": Q16_ONE - LIMITS.review.recovery, "absent": Q16_ONE}


@pytest.mark.parametrize(
    ("increase", "halving_count", "expected"),
    [
        (1501, 0, (True, 1)),
        (9000, MAX_RATE_HALVING_COUNT, (True, MAX_RATE_HALVING_COUNT)),
        (1500, 2, (False, 2)),
        (-1, 2, (False, 1)),
        (None, 2, (True, 2)),  # Below the quorum.
    ],
)
def test_regression_reverts_and_lowers_the_rate(run_review, increase, halving_count, expected):
    metrics = None if increase is None else create_metrics(increase)
    history = run_review({}, metrics, reverts_to_best=True, rate_halving_count=halving_count).history
    assert (history.reverts_to_best, history.rate_halving_count) == expected


def test_gain_at_one_horizon_does_not_offset_a_regression_at_the_other():
    assert create_metrics(-500).improves_on_best
    assert not replace(create_metrics(-500), regression=100).improves_on_best

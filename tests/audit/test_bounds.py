"""The derived bounds against a search over patterns, and the predicted verdicts against real audits."""

import math
from pathlib import Path

import pytest

from coframe.audit.bounds import compute_column_bound, compute_outlier_step_bound, compute_weight_bound
from coframe.protocol.audit_policy import AuditPolicy
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.testbed.forgers.delta_forgeries import PeriodicSteering, SteeredDelta
from coframe.testbed.forgers.detection import measure_detection
from coframe.testbed.forgers.operation_forgeries import LossTensorJump, ScaledTensor
from coframe.testbed.forgers.pattern_search import PatternSearch
from coframe.testbed.forgers.patterns import PATTERN_KINDS, WeightPattern
from coframe.testbed.forgers.trainer import Forgery
from tests.audit.runs import MODEL, VERSION_1_MODEL, Run

POLICY = AuditPolicy()


def assert_above_bound(rates: dict[str, float], bound: float, audit_count: int) -> None:
    """Allow 4 standard errors and one audit, because this takes the minimum of up to 144 estimates."""
    limit = bound - 4 * math.sqrt(bound * (1 - bound) / audit_count) - 1 / audit_count
    assert {name: rate for name, rate in rates.items() if rate < limit} == {}


def test_the_default_policy_has_the_documented_bounds() -> None:
    assert compute_weight_bound(POLICY, 0.02) > 0.97
    assert compute_weight_bound(POLICY, 0.05) > 0.999
    assert compute_column_bound(POLICY, 0.25) > 0.998
    assert compute_outlier_step_bound(POLICY) > 0.998


def test_no_pattern_is_refused_less_often_than_its_bound() -> None:
    search = PatternSearch(MODEL_PRESETS["small"], Recipe(40), POLICY, 300)
    for share in (0.005, 0.02, 0.05):
        assert_above_bound(search.search_weights(share), compute_weight_bound(POLICY, share), 300)
    for share in (0.1, 0.25):
        assert_above_bound(search.search_columns(share), compute_column_bound(POLICY, share), 300)


def test_an_outlier_step_is_refused_in_every_group() -> None:
    search = PatternSearch(MODEL_PRESETS["small"], Recipe(40), POLICY, 60, outlier_step=7)
    assert_above_bound(search.search_step(7), compute_outlier_step_bound(POLICY), 60)


def test_false_gradients_in_the_steps_that_share_the_trees_of_an_outlier_meet_their_bound() -> None:
    run, forgery = Run(Path(), 128), PeriodicSteering(row_count=60, period=64)
    result = measure_detection(*run.arguments[:5], forgery, 200, 1)
    bound = compute_weight_bound(POLICY, 60 * MODEL.hidden_width / len(run.start_weights), 1 / 128)
    assert result.refused_count >= 200 * bound > 10
    assert set(result.failed_checks) == {"gradient"}


def test_a_forged_step_is_refused_despite_valid_large_gradients_at_the_end() -> None:
    forgery = ScaledTensor(name="gradient2", step_fraction=0, single_step=40, scale=16, decoy_steps=range(180, 200))
    assert measure_detection(*Run(Path(), 200).arguments[:5], forgery, 40, 1).refused_count >= 38


@pytest.mark.parametrize("kind", PATTERN_KINDS)
@pytest.mark.parametrize("share", [0.02, 0.3])
def test_a_pattern_has_its_share_of_the_weights(kind: str, share: float) -> None:
    assert share <= WeightPattern(kind, share, 2).build_mask(MODEL).mean() < share + 0.004


@pytest.mark.parametrize("model", [MODEL, VERSION_1_MODEL], ids=["decoder", "whitening"])
@pytest.mark.parametrize(
    "forgery", [SteeredDelta(scale=-4, pattern=WeightPattern("columns", 0.05), is_sparse=False), LossTensorJump()]
)
def test_forgeries_that_passed_version_1_are_refused(model, forgery: Forgery) -> None:
    run = Run(Path(), 100, model)
    assert measure_detection(*run.arguments[:5], forgery, 5).refused_count == 5


@pytest.mark.parametrize(
    "forgery",
    [
        SteeredDelta(scale=-1, pattern=WeightPattern("rows", 0.003), is_sparse=False),
        ScaledTensor(name="hidden1", unit_fraction=0.025),
        ScaledTensor(name="backward3", unit_fraction=0.025),
    ],
    ids=["gradient", "circuit", "output"],
)
def test_predicted_verdicts_equal_those_of_real_audits(forgery: Forgery) -> None:
    real, predicted = (measure_detection(*Run(Path()).arguments[:5], forgery, 12, size) for size in (None, 0))
    assert (real.real_audit_count, predicted.real_audit_count) == (12, 0)
    assert 0 < real.refused_count < 12
    assert predicted.failed_checks == real.failed_checks

"""The properties of a check plan on which privacy and detection rest."""

import numpy as np
import pytest

from coframe.audit.base_plan import OpeningChoice
from coframe.audit.challenge import Challenge
from coframe.audit.layout import get_steps
from coframe.audit.plan import CheckPlan
from coframe.audit.step_sample import StepSample
from coframe.protocol.audit_policy import AuditPolicy
from coframe.protocol.model_config import MODEL_PRESETS, ModelConfig, Recipe
from tests.audit.runs import MODEL, VERSION_1_MODEL, derive_seeds

POLICY = AuditPolicy()


def build_plan(model: ModelConfig, step_count: int, seeds: list[bytes], outlier_step: int | None = None) -> CheckPlan:
    challenge = Challenge(model, Recipe(local_steps=step_count), POLICY, seeds[0])
    histories = np.full((step_count, len(challenge.cells.layers)), 1000, np.int32)
    if outlier_step is not None:
        histories[outlier_step] = -(1 << 21)
    return CheckPlan(challenge, StepSample(challenge, histories), seeds[1])


@pytest.mark.parametrize(("step_count", "outlier_step"), [(1, None), (9, None), (500, None), (500, 3)])
@pytest.mark.parametrize("model", [MODEL, VERSION_1_MODEL, MODEL_PRESETS["full"]])
def test_no_mask_is_opened_twice_or_with_all_of_its_seeds(
    model: ModelConfig, step_count: int, outlier_step: int | None
) -> None:
    """Either would disclose a column."""
    for seeds in map(derive_seeds, range(4)):
        plan = build_plan(model, step_count, seeds, outlier_step)
        choice = OpeningChoice(plan, seeds[2])
        columns, users = choice.columns, set()
        for tensor, part in columns.iterate_tensors():
            keys = columns.keys[part]
            users.update(zip(columns.tree_rows[part], get_steps(keys), tensor.get_units(keys), strict=True))
        assert len(users) == len(columns.trees)
        for checks in plan.unit_checks.values():
            assert len(set(checks.trees)) == len(checks.trees)
            assert not np.isin(checks.trees[~choice.is_draw_opened[checks.draws]], columns.trees).any()


@pytest.mark.parametrize(("preset", "expected_count"), [("small", 3), ("full", 1)])
def test_a_narrow_matmul_that_halves_its_width_gets_three_input_checks(preset: str, expected_count: int) -> None:
    plan = build_plan(MODEL_PRESETS[preset], 500, derive_seeds(preset))
    checks, part = plan.mixture_checks, plan.layout.matmuls["forward2"].mixture_slice
    draws = checks.draws[(checks.entries >= part.start) & (checks.entries < part.stop)]
    assert np.bincount(draws).tolist() == [expected_count] * POLICY.step_draw_count
    assert (plan.slot_count == 31) == (preset == "full")  # 15 outputs and 16 operands.


def test_an_outlier_step_attracts_the_outlier_draws_and_no_others() -> None:
    seeds = derive_seeds("outlier")
    ordinary, with_outlier = build_plan(MODEL, 500, seeds).sample, build_plan(MODEL, 500, seeds, 123).sample
    assert len(ordinary.distinct_steps) == POLICY.step_draw_count
    assert with_outlier.drawn_steps.tolist() == [*ordinary.drawn_steps, *[123] * POLICY.outlier_draw_count]


def test_claimed_outliers_add_checks_but_move_none() -> None:
    for seeds in map(derive_seeds, range(4)):
        plans = [build_plan(MODEL, 500, seeds, outlier_step) for outlier_step in (None, 499)]
        ordinary, steered = (set(zip(plan.history_cells, plan.history_steps, strict=True)) for plan in plans)
        assert ordinary < steered
        for group, checks in plans[0].unit_checks.items():
            assert np.array_equal(plans[1].unit_checks[group].trees[: POLICY.step_draw_count], checks.trees)


def test_large_gradients_in_other_steps_do_not_hide_a_spike() -> None:
    challenge = Challenge(MODEL, Recipe(), POLICY, bytes(32))
    histories = np.full((500, len(challenge.cells.layers)), 1000, np.int32)
    histories[50], histories[450:] = 16_000, 1_000_000
    assert np.count_nonzero(StepSample(challenge, histories).outlier_steps == 50) >= POLICY.outlier_draw_count


@pytest.mark.parametrize("step_count", [8, 500])
@pytest.mark.parametrize("preset", MODEL_PRESETS)
def test_no_check_is_dropped_for_lack_of_seed_trees(preset: str, step_count: int) -> None:
    plan = build_plan(MODEL_PRESETS[preset], step_count, derive_seeds(preset))
    assert set(plan.history_cells) == set(range(len(plan.challenge.cells.layers)))
    assert {len(checks.draws) for checks in plan.unit_checks.values()} == {POLICY.step_draw_count}


def test_repeated_input_checks_displace_no_gradient_check(monkeypatch: pytest.MonkeyPatch) -> None:
    """The draws of an outlier step would take a quarter of its units, and so the checks of its largest entries."""
    plan = build_plan(MODEL_PRESETS["small"], 500, derive_seeds("order"), outlier_step=3)
    monkeypatch.setattr(CheckPlan, "_draw_repeated_inputs", lambda *_: [])
    expected = build_plan(MODEL_PRESETS["small"], 500, derive_seeds("order"), outlier_step=3)
    np.testing.assert_array_equal(plan.product_checks.right_keys, expected.product_checks.right_keys)

import numpy as np
import pytest

from coframe.formats.version1.challenge import Challenge, CheckPlan, Claim, ShareChoice, StepSample
from coframe.formats.version1.circuit_proof import View
from coframe.formats.version1.layout import LATENT_COPY
from coframe.protocol.audit_policy import Version1AuditPolicy
from coframe.protocol.model_config import ModelConfig, Recipe
from tests.audit.runs import derive_seeds

POLICY, SEEDS = Version1AuditPolicy(), derive_seeds("challenge")


def build_plan(step_count: int, outlier_step: int | None = None) -> CheckPlan:
    challenge = Challenge(ModelConfig(256, 16, 3072), Recipe(local_steps=step_count), POLICY, SEEDS[0])
    histories = np.full(challenge.history_shape, 1000, np.int32)
    if outlier_step is not None:
        histories[outlier_step] = -(1 << 31)
    return CheckPlan(challenge, StepSample(challenge, histories), SEEDS[1])


def count_matmul_checks(plan: CheckPlan) -> int:
    return sum(len(checks.keys) for checks in plan.linear_checks if checks.claim in (Claim.MIXTURE, Claim.OUTPUT))


def test_few_steps_keep_the_number_of_matmul_checks() -> None:
    assert count_matmul_checks(build_plan(2)) == count_matmul_checks(build_plan(500))


def test_an_outlier_step_attracts_the_weighted_draws_and_no_others() -> None:
    ordinary, with_outlier = build_plan(500).sample, build_plan(500, outlier_step=123).sample
    assert len(ordinary.audited_steps) == POLICY.uniform_step_count
    assert with_outlier.drawn_steps.tolist() == [*ordinary.drawn_steps, *[123] * POLICY.weighted_step_count]


def test_latent_copy_is_bound_to_the_mixture_of_latent() -> None:
    checks = [checks for checks in build_plan(500).linear_checks if checks.claim is Claim.MIXTURE]
    index = [item.tensor.name for item in checks].index(LATENT_COPY)
    latent, copy = checks[index - 1], checks[index]
    assert (latent.tensor.name, len(copy.keys)) == ("latent", POLICY.uniform_step_count * POLICY.input_checks_per_step)
    assert np.array_equal(latent.claim_indices, copy.claim_indices)
    assert np.array_equal(latent.coefficients, copy.coefficients)


@pytest.mark.parametrize("step_count", [1, 500])
def test_a_circuit_view_never_shows_the_party_whose_share_stays_closed(step_count: int) -> None:
    plan = build_plan(step_count)
    choice = ShareChoice(plan, SEEDS[2])
    for checks, views in zip(plan.circuit_checks, choice.views, strict=True):
        for tensor in (plan.layout.tensors[name] for name in checks.circuit.tensors):
            is_share_b = choice.is_share_b[tensor.name][plan.locate_columns(tensor, checks.list_column_keys(tensor))]
            assert not np.any(views == np.where(is_share_b, View.PARTY_A, View.PARTY_B))
    assert set(np.concatenate(choice.views).tolist()) == set(View)

"""Refuses check counts that do not fit the seed trees. A check without a free tree is dropped, against `bounds.py`."""

from collections.abc import Iterator

import numpy as np

from coframe.audit.bounds import COLUMN_DETECTION, compute_column_bound
from coframe.audit.challenge import Challenge, count_scattered_cells
from coframe.audit.plan import CheckPlan
from coframe.audit.step_sample import StepSample
from coframe.protocol.audit_policy import AuditPolicy, CheckCounts, upgrade_audit_policy
from coframe.protocol.config_files import ConfigError
from coframe.protocol.encoding import derive_bytes
from coframe.protocol.model_config import ModelConfig, Recipe
from coframe.protocol.pool_config import PoolConfig

MIN_BOUNDED_STEP_COUNT = 4  # `compute_column_bound` holds from this many steps on.
MAX_SAMPLED_STEP_COUNT = 256  # Further steps reuse the same trees.
SAMPLE_COUNT = 8
MAX_GRADIENT_CHECK_COUNT = 8192  # The default makes about 350. It bounds the memory and time of the sampled plans.
DROPPED_SHARE_TOLERANCE = 0.01
SPIKE_PROBABILITY_TOLERANCE = 0.001


def check_audit_coverage(config: PoolConfig) -> None:
    """Raise ``ConfigError`` if the plans of some fixed seeds keep fewer checks than the bounds count on.

    Only new settings are checked, because stored rounds must replay.
    """
    if not isinstance(config.audit, CheckCounts):
        return
    policy = upgrade_audit_policy(config.audit)  # No round opens with the counts before the upgrade.
    check_count = policy.block_check_count + sum(
        max(cell_count, policy.min_gradient_checks_per_layer)
        for cell_count in count_scattered_cells(config.model, policy)
    )
    if check_count > MAX_GRADIENT_CHECK_COUNT:
        raise ConfigError(
            f"[audit] gives {check_count} gradient checks, expected at most {MAX_GRADIENT_CHECK_COUNT}, because they "
            "can exceed its seed trees"
        )
    recipe = Recipe(min(config.recipe.local_steps, MAX_SAMPLED_STEP_COUNT))
    shortfalls: dict[str, float] = {}
    for index in range(SAMPLE_COUNT):
        for kind, shortfall in _measure_shortfalls(*_draw_plan(config.model, recipe, policy, index)):
            shortfalls[kind] = shortfalls.get(kind, 0.0) + shortfall / SAMPLE_COUNT
            if shortfalls[kind] > 1:
                raise ConfigError(
                    f"with {config.recipe.local_steps} local steps, the audit's checks exceed its seed trees and it "
                    f"drops {kind}, so it would refuse fewer forgeries than its bounds state; lower the counts of "
                    "draws, gradient checks, cells and strip ties in [audit], or raise recipe.local_steps"
                )


def _draw_plan(model: ModelConfig, recipe: Recipe, policy: AuditPolicy, index: int) -> tuple[CheckPlan, int]:
    """Return a plan for histories with one spike, and the spike's step."""
    seed = derive_bytes("coverage sample", bytes([index]))
    challenge, spike_step = Challenge(model, recipe, policy, seed), index * recipe.local_steps // SAMPLE_COUNT // 2
    histories = np.ones((recipe.local_steps, len(challenge.cells.layers)), np.int32)
    histories[spike_step] = 1000
    return CheckPlan(challenge, StepSample(challenge, histories), seed), spike_step


def _measure_shortfalls(checks: CheckPlan, spike_step: int) -> Iterator[tuple[str, float]]:
    """Yield each kind of check with its shortfall against its bound, in units of the tolerance."""
    challenge, policy = checks.challenge, checks.challenge.policy
    has_check = np.isin(np.arange(challenge.single_cell_count), checks.history_cells)
    yield "gradient checks", (1 - has_check.mean()) / DROPPED_SHARE_TOLERANCE
    if challenge.step_count < MIN_BOUNDED_STEP_COUNT:
        return
    spike_draw_count = min(np.count_nonzero(checks.sample.outlier_steps == spike_step), policy.outlier_draw_count)
    for name, units in checks.unit_checks.items():
        # The bound is tightest for one false pair of a step and a unit. No two draws select the same pair.
        pair_share = 1 / (challenge.step_count * checks.layout.groups[name].width)
        probability = np.count_nonzero(units.draws < policy.step_draw_count) * pair_share * COLUMN_DETECTION / 2
        shortfall = 1 - probability / compute_column_bound(policy, pair_share)
        yield f"checks of the {name} units", max(0, shortfall) / DROPPED_SHARE_TOLERANCE
        kept_miss, expected_miss = (
            (1 - COLUMN_DETECTION / 2) ** count
            for count in (np.count_nonzero(units.steps == spike_step), spike_draw_count)
        )
        yield f"checks of the {name} units in a spike", max(0, kept_miss - expected_miss) / SPIKE_PROBABILITY_TOLERANCE

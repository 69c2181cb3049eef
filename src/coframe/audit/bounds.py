"""Lower bounds on the probability that an audit refuses a forgery, whatever its pattern and its histories.

docs/threat-model.md states the assumptions, and `testbed/forgers/pattern_search.py` tests the bounds.
"""

import math

from coframe.audit.seed_trees import SHARE_COUNT
from coframe.protocol.audit_policy import CheckCounts

COLUMN_DETECTION = 1 - 1 / SHARE_COUNT  # A false sum or circuit fits one hidden share.
PRODUCT_DETECTION = COLUMN_DETECTION**2


def compute_weight_bound(
    policy: CheckCounts, weight_share: float, false_entry_share: float = 1.0, detection: float = PRODUCT_DETECTION
) -> float:
    """Bound a forgery of `weight_share` of the weights, each with `false_entry_share` of its history false.

    The prover chooses its histories after it has seen the cells, so a false delta implies only one false entry each.

    The scattered cells come from disjoint intervals of at most 1 / `scattered_cell_count` of the weights, so their
    probabilities of being forged sum to at least that count times `weight_share`. Each is checked in a uniform step,
    unless an earlier uniform check has one of its seed trees, which is so for less than half of the steps.
    """
    hit_probability = 1.0 if false_entry_share == 1 else false_entry_share / 2
    return -math.expm1(-policy.scattered_cell_count * weight_share * hit_probability * detection)


def compute_column_bound(policy: CheckCounts, column_share: float, detection: float = COLUMN_DETECTION) -> float:
    """Bound a forgery of one operation in `column_share` of all (step, unit) pairs, in a run of at least 4 steps.

    For a matmul, that is the share of the fewest false input or output columns that explain its result.
    """
    return 1 - (1 - column_share * detection / 2) ** policy.step_draw_count


def compute_outlier_step_bound(policy: CheckCounts, spike_share: float = 1.0) -> float:
    """Bound a forgery of one operation in all units of a step that the histories show as a spike.

    Each spike weighs as much as the steps that remain, and the forged one has `spike_share` of their total.
    """
    draw_count, remainder = divmod(policy.outlier_draw_count * spike_share, 1)
    return 1 - (1 - COLUMN_DETECTION / 2) ** int(draw_count) * (1 - remainder * COLUMN_DETECTION / 2)

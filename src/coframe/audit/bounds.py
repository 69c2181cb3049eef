"""Lower bounds on the probability that an audit refuses a forgery, whatever its pattern.

docs/threat-model.md states the assumptions, and `testbed/forgers/pattern_search.py` tests the bounds.
"""

import math

from coframe.audit.seed_trees import SHARE_COUNT
from coframe.protocol.audit_policy import AuditPolicy

COLUMN_DETECTION = 1 - 1 / SHARE_COUNT  # A false sum or circuit fits one hidden share.
PRODUCT_DETECTION = COLUMN_DETECTION**2


def compute_weight_bound(policy: AuditPolicy, weight_share: float, false_entry_share: float = 1.0) -> float:
    """Bound a forgery of `weight_share` of the weights, each with `false_entry_share` of its history false.

    The scattered cells come from disjoint intervals of at most 1 / `scattered_cell_count` of the weights, so their
    probabilities of being forged sum to at least that count times `weight_share`. True outliers can draw up to half of
    a cell's checks away from its false entries.
    """
    hit_probability = 1.0 if false_entry_share == 1 else false_entry_share / 2
    return -math.expm1(-policy.scattered_cell_count * weight_share * hit_probability * PRODUCT_DETECTION)


def compute_column_bound(policy: AuditPolicy, column_share: float) -> float:
    """Bound a forgery of one operation in `column_share` of all (step, unit) pairs. Half of the draws are opened."""
    return 1 - (1 - column_share * COLUMN_DETECTION / 2) ** policy.step_draw_count


def compute_outlier_step_bound(policy: AuditPolicy, unit_share: float = 1.0) -> float:
    """Bound a forgery of one operation in `unit_share` of the units of the run's only outlier step."""
    return 1 - (1 - unit_share * COLUMN_DETECTION / 2) ** policy.outlier_draw_count

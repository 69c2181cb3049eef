"""Which deltas of a round stand out as harmful. ``journal/explain.md`` compares the rules."""

import math
import statistics
from collections.abc import Sequence

MIN_COMPARISON_COUNT = 3
MIN_EXCESS = 0.03
DEVIATION_COUNT = 8.0
REGRESSION_FACTOR = 0.4  # A regression has a cause, so less evidence suffices.
MIN_REGRESSION_EXCESS = 0.02  # Honest deltas have exceeded the median by 0.014.


def compute_outlier_threshold(increases: Sequence[float], is_regression: bool) -> float:
    """Return the validation increase above which a delta stands out.

    The spread is that of the better half, which a harmful minority cannot widen.
    """
    if len(increases) < MIN_COMPARISON_COUNT:
        return math.inf
    median = statistics.median_low(increases)
    deviation = statistics.median(median - value for value in increases if value <= median)
    if is_regression:
        return median + max(MIN_REGRESSION_EXCESS, REGRESSION_FACTOR * DEVIATION_COUNT * deviation)
    return median + max(MIN_EXCESS, DEVIATION_COUNT * deviation)

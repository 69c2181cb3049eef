"""Limits for a group that no 30% of the deltas can turn against the others. See journal/group-limits.md.

    python -m experiments.trimmed_group_limits SEED "adapted: oscillation"

It needs JAX. A delta gets the lowest penalty that remains if any run of 30% of the unpenalized deltas is left out.
"""

import sys
from collections.abc import Sequence
from unittest.mock import patch

import numpy as np

from benchmarks.learning.runs import execute_run
from coframe.aggregation import review
from coframe.aggregation.review import _rate_shortfalls

HOSTILE_SHARE = 0.3


def rate_trimmed_shortfalls(values: Sequence[int], references: Sequence[int], min_margin: int) -> list[int]:
    penalties = _rate_shortfalls(values, references, min_margin)
    ordered, count = sorted(references, key=values.__getitem__), int(HOSTILE_SHARE * len(references))
    for start in range(sum(penalties[index] > 0 for index in references), len(ordered) - count + 1):
        remaining = ordered[:start] + ordered[start + count :]
        penalties = list(map(min, penalties, _rate_shortfalls(values, remaining, min_margin)))
    return penalties


if __name__ == "__main__":
    with patch.object(review, "_rate_shortfalls", rate_trimmed_shortfalls):
        *_, trajectory = execute_run("attacks", sys.argv[2], int(sys.argv[1]))
    print(*sys.argv[1:], "1-step ratios:", np.round(trajectory.one_step, 4).tolist())

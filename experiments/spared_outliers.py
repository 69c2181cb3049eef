"""Spares a site from a group's penalty if it was as far out before the group appeared. It is not in the product.

python -m experiments.spared_outliers

The rounds have the made-up sketches of tests/aggregation/test_reputation.py: 13 ordinary sites, an unusual one and a
coalition of 6, of which some go ahead for one round. See journal/bugs/coalition-penalizes-honest-sites.md.
"""

import dataclasses
from functools import partial
from unittest.mock import patch

from coframe.aggregation import review
from coframe.aggregation.gates import compute_reputation
from coframe.protocol.gate_config import FULL_WEIGHT
from tests.aggregation import test_reputation as sketches
from tests.aggregation.test_reputation import GROUP_ATTACKS, HONEST, HOSTILE, LEARNING_DELTA, LIMITS, build_delta


class SparingRule:
    """Remembers who is beyond the margin in a round that has no group."""

    def __init__(self) -> None:
        self.outliers: set[int] = set()
        self.spared: set[int] = set()

    def rate_shortfalls(self, values, references, min_margin):
        penalties = review.rate_trimmed_shortfalls(values, references, min_margin)
        if not any(penalties):
            shortfalls = review._rate_shortfalls(values, references, min_margin, -(1 << 16))
            self.outliers |= {index for index, shortfall in enumerate(shortfalls) if shortfall}
        return [0 if index in self.spared else penalty for index, penalty in enumerate(penalties)]


def measure_weights(attack: dict, early_count: int, is_sparing: bool) -> tuple[float, float]:
    """Return the weight of the unusual site, and the coalition's mean weight, after the round of the whole attack."""
    rule = SparingRule()
    rules = dataclasses.replace(
        sketches.RULES, penalize_coalition=partial(review.penalize_sites, rule=rule.rate_shortfalls)
    )
    for attackers in (HOSTILE[:early_count], HOSTILE):
        verdicts = {
            site: build_delta(site, **(attack if site in attackers else LEARNING_DELTA)) for site in HONEST + HOSTILE
        }
        verdicts[HONEST[0]] = build_delta(HONEST[0], common=0.35, previous=0.02)
        with patch.object(sketches, "RULES", rules):
            penalties = sketches.review_verdicts(verdicts).history.penalties
        rule.spared = set(rule.outliers) if is_sparing else set()
    unusual, *hostile = (
        compute_reputation(LIMITS, penalties.get(site, 0)) / FULL_WEIGHT for site in (HONEST[0], *HOSTILE)
    )
    return round(unusual, 2), round(sum(hostile) / len(hostile), 2)


def main() -> None:
    for name, attack in GROUP_ATTACKS.items():
        results = [measure_weights(attack, count, True) for count in range(5)]
        print(f"{name}: product {measure_weights(attack, 0, False)}; with 0 to 4 sites ahead {results}")


if __name__ == "__main__":
    main()

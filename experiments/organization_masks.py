"""Two rules by which an organization would mask a lone site's delta at a quorum of 3. Neither is in the product.

python -m experiments.organization_masks

A reader and a target have one site each, and the third organization has k. The first figure is the target's share of
what remains after the reader has subtracted its own delta and the part that all sites share. The others are the
improvement of an honest pool, and of one whose large organization shuffles 30% of its actions. See
journal/organizations.md.
"""

import dataclasses
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from benchmarks.learning.pools import CenteringSite, create_honest_sites, get_definition, get_held_out_episodes
from coframe.aggregation import context as context_module
from coframe.aggregation.validation import measure_held_out_ratios
from coframe.model.trainer import train
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation.federation import Federation, TrainingSite
from coframe.testbed.gate_attacks import PoisonedSource, shuffle_actions

SEEDS, ROUND_COUNT = (1, 2), 6


def list_factors(rule: str, site_count: int) -> list[float]:
    """Return the weights of the reader, the target and the organization's sites."""
    lone = min(1, (4 / 3 / site_count) ** 0.5) if rule == "cap on the squares" else 1
    return [lone, lone, *([1] if rule == "one delta" else [1 / site_count] * site_count)]


@dataclasses.dataclass
class ScaledSite:
    site: TrainingSite
    factor: float

    def submit_delta(self, context, partial_sum, seed):
        def scale_weight(measured, _):
            return replace(measured, weight=max(1, round(measured.weight * self.factor)))

        with patch.object(context_module, "divide_weight", scale_weight):
            return self.site.submit_delta(context, partial_sum, seed)


def measure_improvement(pool: Federation, sites: list[ScaledSite], round_count: int) -> float:
    weights, episodes = pool.weights, get_held_out_episodes(True)
    for _ in range(round_count):
        pool.run_round(sites)
    before, after = (measure_held_out_ratios(pool.config.model, item, episodes) for item in (weights, pool.weights))
    return before.one_step - after.one_step


def main() -> None:
    definition = get_definition()
    config = replace(definition.config, rounds=RoundPolicy(1))  # The pool's own cap would change the weights.
    definition = dataclasses.replace(definition, config=config)
    gates = replace(config.gates, steady_share_limit=1)
    context, sites = Federation(definition, 1, 1).open_round(), create_honest_sites(48, 9)
    deltas = np.float64([train(config.model, config.recipe, *site.prepare_training(context, b"")) for site in sites])
    offsets, generator = deltas - deltas.mean(axis=0), np.random.default_rng(0)
    for site_count in (4, 16):
        for rule in ("product", "cap on the squares", "one delta"):
            factors, shares, improvements = np.array(list_factors(rule, site_count)), [], []
            for _ in range(50):
                target, *others = offsets[generator.permutation(len(sites))[: len(factors) - 1]] * factors[1:, None]
                shares.append(target @ target / (target @ target + np.square(sum(others)).sum()))
            for strength in (0, 0.3) if site_count == 4 else ():
                for seed in SEEDS:
                    members = create_honest_sites(len(factors), seed)
                    members[2:] = (
                        CenteringSite(PoisonedSource(site.source, strength, shuffle_actions)) for site in members[2:]
                    )
                    scaled = list(map(ScaledSite, members, factors))
                    improvements.append(
                        measure_improvement(Federation(definition, seed, 1, gates), scaled, ROUND_COUNT)
                    )
            means = np.reshape(improvements, (-1, len(SEEDS))).mean(axis=1).round(4)
            print(
                f"{site_count} sites, {rule}: the target has {np.median(shares):.0%}, the organization "
                f"{factors[2:].sum() / factors.sum():.0%} of the weight; improvements {means}",
                flush=True,
            )


if __name__ == "__main__":
    main()

"""Runs a pool with turnover, a growth and a recipe change, and checks that it never stays worse unnoticed.

python -m benchmarks.learning.long_runs --seed 71 --sites 4 8 20

The seed selects the sites, the events and the round secrets. The error is measured in 32 warehouses that neither a site
nor the pool has. The exit code is 1 if either ratio exceeds its lowest earlier value by more than
``gates.regression_limit`` in three consecutive rounds without a revert or a notice. See journal/long-runs.md.
"""

import argparse
import dataclasses
import itertools
import json
import sys
from collections import Counter
from typing import Any

import numpy as np
from msgspec.structs import replace

from benchmarks.learning.ageing import VotingSite, generate_scene_episodes
from benchmarks.learning.pools import AbsentSite, get_definition, get_held_out_episodes
from coframe.aggregation.definition import PoolDefinition
from coframe.aggregation.validation import measure_held_out_ratios
from coframe.datasets.held_out import EPISODES_PER_HELD_OUT, MIN_HELD_OUT_COUNT
from coframe.formats.growth import grow_config
from coframe.model.data import EpisodeSource
from coframe.model.widening import widen_weights
from coframe.protocol.gate_config import Q16_ONE, RoundMetrics
from coframe.protocol.pool_config import PoolConfig, RoundPolicy
from coframe.simulation.federation import FederatedSite, Federation, _store_revision
from coframe.simulation.recalibration import recalibrate_gates, scale_gates

MAX_UNNOTICED_ROUND_COUNT = 2
TURNOVER_INTERVAL = 12  # Rounds. Each turnover replaces a tenth of the sites, and at least one.
ABSENCE_PROBABILITY = 0.05
GROWN_HIDDEN_WIDTH = 192
RECIPE_FACTORS = ({"local_steps": 0.4}, {"step_size": 2}, {"local_steps": 0.4, "step_size": 2})


class ChangingPool(Federation):
    """Follows ``pool configure`` and ``pool grow-model``, which calibrate the gates from the genesis."""

    def __init__(self, definition: PoolDefinition, seed: int) -> None:
        super().__init__(definition, seed, 1)
        self._definition = definition

    def change_recipe(self, factors: dict[str, float]) -> None:
        values = {name: round(getattr(self.config.recipe, name) * factor) for name, factor in factors.items()}
        self._calibrate_gates(replace(self.config, recipe=replace(self.config.recipe, **values)))

    def grow_model(self, hidden_width: int) -> None:
        model = self.config.model
        config = grow_config(self.config, replace(model, hidden_width=hidden_width))

        def widen(weights: np.ndarray) -> np.ndarray:
            return widen_weights(model, weights, config.model, seed=len(config.earlier_models))

        self._head, self._best = (
            _store_revision(item.number, widen(item.weights)) for item in (self._head, self._best)
        )
        self._update = None
        self._definition = dataclasses.replace(
            self._definition, genesis_weights=widen(self._definition.genesis_weights)
        )
        self._calibrate_gates(replace(config, gates=scale_gates(config)))

    def _calibrate_gates(self, config: PoolConfig) -> None:
        gates = recalibrate_gates(dataclasses.replace(self._definition, config=config), lambda *_: None)
        self.config = replace(config, gates=gates)


def create_site(site_seed: int, min_episode_count: int, max_episode_count: int) -> VotingSite:
    exponent = np.random.default_rng([7, site_seed]).random()
    count = round(min_episode_count * (max_episode_count / min_episode_count) ** exponent)
    episodes = generate_scene_episodes("original", site_seed, count, 0)
    held_out_count = max(MIN_HELD_OUT_COUNT, count // EPISODES_PER_HELD_OUT)
    training, held_out = episodes.select(slice(held_out_count, None)), episodes.select(slice(held_out_count))
    return VotingSite(EpisodeSource(training), held_out=held_out)


def list_notices(metrics: RoundMetrics | None) -> list[str]:
    """Return the metrics for which ``pool status`` names a cause of a worse model."""
    return [name for name in ("objection", "stale_episodes", "is_inconclusive") if getattr(metrics, name, None)]


def run_pool(seed: int, site_count: int, round_count: int, episode_counts: tuple[int, int]) -> dict[str, Any]:
    generator, site_seeds = np.random.default_rng([seed, site_count]), itertools.count(10_000 * seed + 100 * site_count)
    growth_round, recipe_round = generator.permutation(
        [int(round_count * generator.uniform(low, low + 0.2)) for low in (0.25, 0.55)]
    ).tolist()
    recipe_factors = RECIPE_FACTORS[(seed + site_count) % len(RECIPE_FACTORS)]
    pool = ChangingPool(get_definition(), seed)
    pool.config = replace(pool.config, rounds=RoundPolicy(RoundPolicy(3, quorum_percent=50).compute_quorum(site_count)))
    sites: list[FederatedSite] = [create_site(next(site_seeds), *episode_counts) for _ in range(site_count)]

    def measure_ratios() -> tuple[float, float]:
        return measure_held_out_ratios(pool.config.model, pool.weights, get_held_out_episodes(True))[:2]

    ratios, counts, excesses, unnoticed_counts = [measure_ratios()], Counter[str](), [], [0]
    for number in range(1, round_count + 1):
        if number % TURNOVER_INTERVAL == 0:
            present = [index for index, site in enumerate(sites) if not isinstance(site, AbsentSite)]
            for index in generator.choice(present, max(1, site_count // 10), replace=False):
                sites[index] = AbsentSite()
                sites.append(create_site(next(site_seeds), *episode_counts))
        if number == growth_round:
            pool.grow_model(GROWN_HIDDEN_WIDTH)
        if number == recipe_round:
            pool.change_recipe(recipe_factors)
        _, metrics, skip = pool.run_round(
            [AbsentSite() if generator.random() < ABSENCE_PROBABILITY else site for site in sites]
        )
        responses = list_notices(metrics) + ["revert"] * pool.review.history.reverts_to_best
        counts.update(responses + ([skip.reason.value] if skip else []))
        ratios.append(measure_ratios())
        excesses.append(float(np.max(ratios[-1] - np.min(ratios, axis=0))))
        is_unnoticed = excesses[-1] * Q16_ONE > pool.config.gates.regression_limit and not responses
        unnoticed_counts.append(unnoticed_counts[-1] + 1 if is_unnoticed else 0)
    one_step, five_step = np.round(ratios, 4).T.tolist()
    return {
        "seed": seed,
        "site_count": site_count,
        "growth_round": growth_round,
        "recipe_round": recipe_round,
        "recipe_factors": recipe_factors,
        "max_excess": round(max(excesses), 4),
        "max_unnoticed_round_count": max(unnoticed_counts),
        "counts": counts,
        "one_step": one_step,
        "five_step": five_step,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=71)
    parser.add_argument("--sites", type=int, nargs="+", default=[4, 8, 20])
    parser.add_argument("--rounds", type=int, default=100)
    parser.add_argument("--episodes", type=int, nargs=2, default=[128, 2048], help="The range of the sites' sizes.")
    options = parser.parse_args()
    has_failed = False
    for site_count in options.sites:
        result = run_pool(options.seed, site_count, options.rounds, tuple(options.episodes))
        print(json.dumps(result), flush=True)
        has_failed |= result["max_unnoticed_round_count"] > MAX_UNNOTICED_ROUND_COUNT
    sys.exit(int(has_failed))


if __name__ == "__main__":
    main()

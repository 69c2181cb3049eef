"""A pool with a tiny model, whose rounds run in one process."""

from collections.abc import Sequence
from functools import cache

import numpy as np
from numpy.typing import NDArray

from coframe.aggregation.definition import PoolDefinition
from coframe.aggregation.validation import measure_held_out_ratios
from coframe.model.data import Episodes, EpisodeSource
from coframe.protocol.encoding import RoundVersion
from coframe.protocol.model_config import ModelConfig, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation.federation import FederatedSite, Federation, TrainingSite
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from coframe.simulation.warehouse import create_stem, generate_episodes, generate_mixed_episodes

MODEL = ModelConfig(64, 16, 64)
STEM = create_stem(MODEL)


def create_definition(format_version: RoundVersion) -> PoolDefinition:
    """The arguments equal those of tests/aggregation, so that both use one cached definition."""
    options = {"cache_directory": get_cache_directory(), "require_improvement": False, "format_version": format_version}
    return create_pool_definition(MODEL, Recipe(32, delta_encoding="exact"), RoundPolicy(quorum=1), 1, **options)


def create_site(seed: int, episode_count: int = 128) -> TrainingSite:
    return TrainingSite(EpisodeSource(generate_episodes(STEM, seed, episode_count)))


@cache
def _get_held_out_episodes() -> Episodes:
    return generate_mixed_episodes(STEM, range(900, 916), 32)


def measure_error(model: ModelConfig, weights: NDArray[np.int32]) -> float:
    """Return the 1-step feature ratio in warehouses that no site has."""
    return measure_held_out_ratios(model, weights, _get_held_out_episodes()).one_step


def measure_improvement(federation: Federation, sites: Sequence[FederatedSite], round_count: int) -> float:
    """Run ``round_count`` rounds, and return the decrease of the held-out error."""
    initial_error = measure_error(federation.config.model, federation.weights)
    for _ in range(round_count):
        federation.run_round(sites)
    return initial_error - measure_error(federation.config.model, federation.weights)

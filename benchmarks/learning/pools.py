"""The pool, the honest sites and the measurement that every learning experiment shares."""

from collections import Counter
from collections.abc import Sequence
from functools import cache

import msgspec
import numpy as np

from coframe.aggregation.assets import decode_assets
from coframe.aggregation.definition import PoolDefinition
from coframe.aggregation.validation import compute_held_out_ratios
from coframe.alignment import IDENTITY, generate_frame
from coframe.model.data import Episodes, EpisodeSource
from coframe.protocol.gate_config import Q16_ONE
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation.federation import FederatedSite, Federation, TrainingSite
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from coframe.simulation.public_data import generate_held_out_episodes
from coframe.simulation.warehouse import create_stem, generate_episodes

MODEL = MODEL_PRESETS["small"]
SITE_COUNT = 20
BAD_SITE_COUNT = 6
HONEST_SITE_COUNT = SITE_COUNT - BAD_SITE_COUNT
QUORUM = 10
ROUND_COUNT = 16


class Trajectory(msgspec.Struct):
    """One run. Lists of ratios start with the genesis. Sites after the first ``HONEST_SITE_COUNT`` are the minority."""

    one_step: list[float]
    five_step: list[float]
    latent_rms: list[float] = []
    degrees_from_genesis: list[float] = []
    majority_refusal_count: int = 0
    minority_refusals: dict[str, int] = {}
    minority_share: float = 0.0  # The minority's part of the total weight, averaged over rounds.
    skipped_count: int = 0
    halved_count: int = 0
    largest_measurements: dict[str, float] = {}  # Over all sites and rounds.

    def compute_kept_share(self, control: "Trajectory") -> tuple[float, float]:
        """Return this run's 1-step and 5-step improvement, divided by that of ``control``."""
        one_step = (self.one_step[0] - self.one_step[-1]) / (control.one_step[0] - control.one_step[-1])
        return one_step, (self.five_step[0] - self.five_step[-1]) / (control.five_step[0] - control.five_step[-1])


@cache
def get_definition() -> PoolDefinition:
    """Return the pool that ``pool init`` creates for the ``small`` preset with seed 1."""
    return create_pool_definition(MODEL, Recipe(), RoundPolicy(QUORUM), 1, cache_directory=get_cache_directory())


@cache
def get_validation_episodes() -> Episodes:
    return decode_assets(get_definition().assets_bytes).validation


@cache
def get_held_out_episodes() -> Episodes:
    return generate_held_out_episodes(create_stem(MODEL))


@cache
def get_site_source(site_seed: int, smallest: int = 128, largest: int = 2048) -> EpisodeSource:
    """Return the logs of one site, whose episode count is log-uniform from ``smallest`` to ``largest``."""
    episode_count = round(smallest * (largest / smallest) ** np.random.default_rng([7, site_seed]).random())
    return EpisodeSource(generate_episodes(create_stem(MODEL), site_seed, episode_count))


def create_honest_sites(count: int, seed: int, rotated_count: int = 0) -> list[FederatedSite]:
    """Return ``count`` sites, of which the last ``rotated_count`` train in a rotated or reflected frame."""
    return [
        TrainingSite(
            get_site_source(100 * seed + index),
            generate_frame(bytes([seed, index])) if index >= count - rotated_count else IDENTITY,
        )
        for index in range(count)
    ]


def run_federation(
    federation: Federation, sites: Sequence[FederatedSite], round_count: int = ROUND_COUNT
) -> Trajectory:
    trajectory, refusals = Trajectory([], []), Counter[str]()

    def record_ratios() -> None:
        one_step, five_step = compute_held_out_ratios(MODEL, federation.weights, get_held_out_episodes())
        trajectory.one_step.append(round(one_step, 4))
        trajectory.five_step.append(round(five_step, 4))

    record_ratios()
    for _ in range(round_count):
        verdicts, metrics, skip = federation.run_round(sites)
        record_ratios()
        weights = [verdict.measurements.weight if verdict.measurements else 0 for verdict in verdicts]
        trajectory.majority_refusal_count += sum(bool(verdict.refusal) for verdict in verdicts[:HONEST_SITE_COUNT])
        refusals.update(verdict.refusal.reason.value for verdict in verdicts[HONEST_SITE_COUNT:] if verdict.refusal)
        trajectory.minority_share += sum(weights[HONEST_SITE_COUNT:]) / max(sum(weights), 1) / round_count
        for name in ("residual", "one_step_increase", "five_step_increase", "growth", "shrinkage"):
            values = [(getattr(verdict.measurements, name, None) or 0) / Q16_ONE for verdict in verdicts]
            trajectory.largest_measurements[name] = max(*values, trajectory.largest_measurements.get(name, 0))
        trajectory.skipped_count += skip is not None
        if metrics is not None:
            trajectory.halved_count += metrics.halving_count > 0
            trajectory.latent_rms.append(round(metrics.latent_rms / Q16_ONE, 3))
            trajectory.degrees_from_genesis.append(round(metrics.to_genesis.degrees, 1))
    trajectory.minority_refusals = dict(refusals)
    return trajectory

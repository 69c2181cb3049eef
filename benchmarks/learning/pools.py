"""The pool, the honest sites and the measurement that every learning experiment shares."""

import tempfile
from collections import Counter
from collections.abc import Sequence
from functools import cache, partial
from pathlib import Path

import msgspec
import numpy as np

from coframe.aggregation.assets import PoolAssets, decode_assets
from coframe.aggregation.centering import compute_frame_offset, shift_transitions
from coframe.aggregation.context import RoundContext
from coframe.aggregation.definition import PoolDefinition
from coframe.aggregation.partial_sum import PartialSum
from coframe.aggregation.validation import measure_held_out_ratios
from coframe.alignment import IDENTITY, generate_frame
from coframe.formats import get_round_format
from coframe.model.data import Episodes, EpisodeSource, Transitions
from coframe.model.export import export_model
from coframe.model.formats import Int32Array
from coframe.model.world_model import WorldModel
from coframe.protocol.encoding import FORMAT_VERSION, RoundVersion
from coframe.protocol.errors import Reason
from coframe.protocol.gate_config import FULL_WEIGHT, Q16_ONE
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.protocol.rounds import Refusal, Verdict
from coframe.simulation.federation import FederatedSite, Federation, TrainingSite, get_participant
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from coframe.simulation.public_data import generate_centered_held_out_episodes, generate_held_out_episodes
from coframe.simulation.warehouse import create_stem, generate_episodes
from examples.plan_in_warehouse import MODES, measure_success, plan_actions

MODEL = MODEL_PRESETS["small"]
SITE_COUNT = 20
BAD_SITE_COUNT = 6
HONEST_SITE_COUNT = SITE_COUNT - BAD_SITE_COUNT
QUORUM = 3
ROUND_COUNT = 16


class CenteringSite(TrainingSite):
    """Centers each round's examples, as a site with logs does."""

    def prepare_training(self, context: RoundContext, seed: bytes) -> tuple[Int32Array, Transitions]:
        start_weights, transitions = super().prepare_training(context, seed)
        if context.rules.centers_frames:
            transitions = shift_transitions(transitions, compute_frame_offset(context.assets, transitions.current))
        return start_weights, transitions


class AbsentSite:
    def submit_delta(self, context: RoundContext, partial_sum: PartialSum, seed: bytes) -> Verdict:
        return Verdict(Refusal(Reason.LATE, "absent"))


class Trajectory(msgspec.Struct):
    """One run. Lists of ratios start with the genesis. The minority is the sites after the honest ones."""

    one_step: list[float]
    five_step: list[float]
    shuffled: list[float]
    planning: list[dict[str, float]] = []  # The success rate in each mode, at rounds 0, 22, 32 and the last.
    latent_rms: list[float] = []
    degrees_from_genesis: list[float] = []
    majority_refusal_count: int = 0
    minority_refusals: dict[str, int] = {}
    minority_share: float = 0.0  # The minority's part of the total weight, averaged over rounds.
    skipped_count: int = 0
    halved_count: int = 0
    reverted_count: int = 0
    mean_weights: list[float] = []  # Of each site, as a fraction of the full weight.
    min_reputation: float = 1.0  # Of any honest site in any round.
    min_minority_reputation: float = 1.0
    named_shares: tuple[float, float] = (0.0, 0.0)  # Of the honest and the other deltas, by the review.
    largest_measurements: dict[str, float] = {}  # Over all sites and rounds.

    def compute_kept_share(self, control: "Trajectory") -> tuple[float, float]:
        """Return this run's 1-step and 5-step improvement, divided by that of ``control``."""
        one_step = (self.one_step[0] - self.one_step[-1]) / (control.one_step[0] - control.one_step[-1])
        return one_step, (self.five_step[0] - self.five_step[-1]) / (control.five_step[0] - control.five_step[-1])


@cache
def get_definition(
    seed: int = 1, preset: str = "small", format_version: RoundVersion = FORMAT_VERSION
) -> PoolDefinition:
    """Return the pool that ``pool init`` creates."""
    model, policy = MODEL_PRESETS[preset], RoundPolicy(QUORUM)
    return create_pool_definition(
        model, Recipe(), policy, seed, cache_directory=get_cache_directory(), format_version=format_version
    )


@cache
def get_assets() -> PoolAssets:
    return decode_assets(get_definition().assets_bytes)


def get_validation_episodes() -> Episodes:
    return get_assets().validation


@cache
def get_held_out_episodes(is_centered: bool = False) -> Episodes:
    return (
        generate_centered_held_out_episodes(get_assets())
        if is_centered
        else generate_held_out_episodes(create_stem(MODEL))
    )


@cache
def get_site_source(site_seed: int, smallest: int = 128, largest: int = 2048) -> EpisodeSource:
    """Return the logs of one site, whose episode count is log-uniform from ``smallest`` to ``largest``."""
    episode_count = round(smallest * (largest / smallest) ** np.random.default_rng([7, site_seed]).random())
    return EpisodeSource(generate_episodes(create_stem(MODEL), site_seed, episode_count))


def create_honest_sites(count: int, seed: int, rotated_count: int = 0) -> list[FederatedSite]:
    """Return ``count`` sites, of which the last ``rotated_count`` train in a rotated or reflected frame."""
    return [
        CenteringSite(
            get_site_source(100 * seed + index),
            generate_frame(bytes([seed, index])) if index >= count - rotated_count else IDENTITY,
        )
        for index in range(count)
    ]


def measure_planning(federation: Federation) -> dict[str, float]:
    """Return the success rates of the example's planner with the export of the newest revision."""
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "model.safetensors"
        path.write_bytes(export_model(federation.config.model, federation.assets.stem, federation.weights, {}))
        planner = partial(plan_actions, WorldModel.load(path))
    return {name: round(float(np.mean(measure_success(planner, mode, 48))), 3) for name, mode in MODES.items()}


def run_federation(
    federation: Federation,
    sites: Sequence[FederatedSite],
    round_count: int = ROUND_COUNT,
    honest_count: int = HONEST_SITE_COUNT,
) -> Trajectory:
    trajectory, refusals = Trajectory([], [], []), Counter[str]()
    held_out = get_held_out_episodes(get_round_format(federation.config.version).combining.centers_frames)

    def record_ratios() -> None:
        one_step, five_step, shuffled = measure_held_out_ratios(
            federation.config.model, federation.weights, held_out, 16384
        )
        if federation.config.model == MODEL and len(trajectory.one_step) in (0, 22, 32, round_count):
            trajectory.planning.append(measure_planning(federation))
        trajectory.shuffled.append(round(shuffled, 4))
        trajectory.one_step.append(round(one_step, 4))
        trajectory.five_step.append(round(five_step, 4))

    record_ratios()
    weight_totals, named_counts = np.zeros((2, len(sites)))
    for _ in range(round_count):
        verdicts, metrics, skip = federation.run_round(sites)
        record_ratios()
        weights = [verdict.measurements.weight if verdict.measurements else 0 for verdict in verdicts]
        fill_weights = federation.review.fill_weights or {}
        weights = [
            weight + fill_weights.get(get_participant(index.to_bytes(8)), 0) for index, weight in enumerate(weights)
        ]
        weight_totals += weights
        reputations = [
            (getattr(entry.measurements, "reputation", 0) or FULL_WEIGHT) / FULL_WEIGHT for entry in verdicts
        ]
        trajectory.min_reputation = min(trajectory.min_reputation, *reputations[:honest_count])
        trajectory.min_minority_reputation = min([trajectory.min_minority_reputation, *reputations[honest_count:]])
        coalition = federation.review.list_coalition()
        named_counts += [get_participant(index.to_bytes(8)) in coalition for index in range(len(sites))]
        trajectory.reverted_count += federation.review.history.reverts_to_best
        trajectory.majority_refusal_count += sum(bool(verdict.refusal) for verdict in verdicts[:honest_count])
        refusals.update(verdict.refusal.reason.value for verdict in verdicts[honest_count:] if verdict.refusal)
        trajectory.minority_share += sum(weights[honest_count:]) / max(sum(weights), 1) / round_count
        for name in ("residual", "one_step_increase", "five_step_increase", "growth", "shrinkage", "contraction"):
            values = [(getattr(verdict.measurements, name, None) or 0) / Q16_ONE for verdict in verdicts]
            trajectory.largest_measurements[name] = max(*values, trajectory.largest_measurements.get(name, 0))
        trajectory.skipped_count += skip is not None
        if metrics is not None:
            trajectory.halved_count += metrics.halving_count > 0
            trajectory.latent_rms.append(round(metrics.latent_rms / Q16_ONE, 3))
            trajectory.degrees_from_genesis.append(round(metrics.to_genesis.degrees, 1))
    trajectory.mean_weights = (weight_totals / round_count / FULL_WEIGHT).round(3).tolist()
    honest, minority = (
        float(part.sum() / max(len(part), 1)) / round_count for part in np.split(named_counts, [honest_count])
    )
    trajectory.named_shares = round(honest, 3), round(minority, 3)
    trajectory.minority_refusals = dict(refusals)
    return trajectory

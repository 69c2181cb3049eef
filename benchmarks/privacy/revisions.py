"""What a member learns of the other sites' floor plans from a day of revisions, the first ones included.

python -m benchmarks.privacy.revisions --sites 20 --seed 1 --output observations.npz

All sites are honest and hold 32,000 transitions. The member trains simulated warehouses from published revisions, and
fits a map from a delta to a floor plan. It is given each round's exact outer step, which a real member must estimate.
20 sites take about 9 core-minutes. ``benchmarks.privacy.separation`` attacks the saved observations again in seconds.
``benchmarks.privacy.first_layer`` reads the weights themselves, and needs the observations of several seeds.
"""

import argparse
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from benchmarks.privacy.aggregates import MODEL, STEM, build_shelf_maps, compute_auc, train_delta
from benchmarks.privacy.first_layer import get_first_layer
from benchmarks.privacy.separation import attack_observations, center_rows, decode_maps, get_prior, solve_ridge
from coframe.aggregation.assets import PoolAssets
from coframe.aggregation.centering import center_episodes
from coframe.aggregation.context import RoundContext
from coframe.aggregation.partial_sum import PartialSum
from coframe.aggregation.validation import measure_held_out_ratios
from coframe.model.data import Episodes, EpisodeSource
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.errors import Reason
from coframe.protocol.gate_config import RoundMetrics
from coframe.protocol.model_config import Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.protocol.rounds import Refusal, Verdict
from coframe.simulation.federation import Federation, TrainingSite, get_participant
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from coframe.simulation.public_data import generate_centered_held_out_episodes, generate_held_out_episodes
from coframe.simulation.warehouse import generate_episodes

DELTA_UNIT = 2**16  # Q24 units in one unit of the saved float16 arrays.
AVERAGED_ROUND_COUNT = 8  # The held-out ratios of single revisions fluctuate.


@dataclass
class IntermittentSite:
    site: TrainingSite
    absence_probability: float
    generator: np.random.Generator
    round_numbers: range = range(1, 1 << 32)  # In which the site is a member.

    def submit_delta(self, context: RoundContext, partial_sum: PartialSum, seed: bytes) -> Verdict:
        if self.generator.random() < self.absence_probability or context.record.round_number not in self.round_numbers:
            return Verdict(Refusal(Reason.LATE, "absent"))
        return self.site.submit_delta(context, partial_sum, seed)


class RecordingFederation(Federation):
    _previous_update: np.ndarray | int = 0

    def open_round(self) -> RoundContext:
        self.context = super().open_round()
        return self.context

    def invert_outer_step(self, metrics: RoundMetrics) -> np.ndarray:
        """Return the mean delta of the latest round. Call it once after each published round."""
        base, step = np.float64(self.context.base_weights), self.context.compute_outer_step(metrics.total_weight)
        update, momentum = self.weights - base, step.momentum if self.context.record.previous_update else 0
        scaled = (
            update * 2 ** (24 + metrics.halving_count) + base * step.decay_factor - self._previous_update * momentum
        )
        self._previous_update = update
        return scaled / step.sum_factor * 2 ** (8 + self.config.gates.contribution_shift) / metrics.total_weight


def generate_site_episodes(assets: PoolAssets | None, seed: int, episode_count: int) -> Episodes:
    """Return the episodes as a site trains on them: centered, unless ``assets`` is None."""
    episodes = generate_episodes(STEM, seed, episode_count)
    return episodes if assets is None else center_episodes(assets, episodes)


def simulate_delta(assets: PoolAssets | None, base_weights: np.ndarray, seed: int) -> np.ndarray:
    return train_delta(base_weights, generate_site_episodes(assets, seed, 1024))


def create_sites(assets: PoolAssets | None, site_seeds: range, arguments: argparse.Namespace) -> list[IntermittentSite]:
    sites = [
        IntermittentSite(
            TrainingSite(EpisodeSource(generate_site_episodes(assets, seed, 4000))),
            arguments.absence,
            np.random.default_rng(seed),
        )
        for seed in site_seeds
    ]
    period = arguments.rounds // (arguments.turnover + 1)
    for index in range(arguments.turnover):
        sites[index].round_numbers = range(period * (index + 1))
        sites[-1 - index].round_numbers = range(period * (index + 1) + period // 2, arguments.rounds + 1)
    return sites


def observe_rounds(arguments: argparse.Namespace) -> dict[str, np.ndarray]:
    """Only auditors read ``weights``, ``fill_weights`` and ``reputations``, which have a row for each revision."""
    options = {"cache_directory": get_cache_directory(), "format_version": arguments.format_version}
    definition = create_pool_definition(MODEL, Recipe(), RoundPolicy(quorum=10), 1, **options)
    gates = replace(definition.config.gates, steady_share_limit=1 if arguments.no_steady_shares else UNSET)
    federation = RecordingFederation(definition, arguments.seed, arguments.threads, gates)
    site_seeds = range(100_000 * arguments.seed, 100_000 * arguments.seed + arguments.sites)
    assets = federation.assets if arguments.format_version >= 5 and not arguments.no_centering else None
    sites = create_sites(assets, site_seeds, arguments)
    held_out = generate_held_out_episodes(STEM), generate_centered_held_out_episodes(federation.assets)

    def measure_ratios() -> list[tuple[float, ...]]:
        return [measure_held_out_ratios(MODEL, federation.weights, episodes, 16384)[:2] for episodes in held_out]

    names = "mean_deltas", "weights", "reputations", "fill_weights", "simulated_deltas", "simulated_maps"
    rows: dict[str, list] = {name: [] for name in (*names, "first_layers", "revisions")}
    ratios = [measure_ratios()]
    for round_index in range(arguments.rounds):
        verdicts, metrics, skip = federation.run_round(sites)
        if skip is None:
            rows["revisions"].append(federation.weights)
            rows["first_layers"].append(get_first_layer(federation.weights))
            rows["mean_deltas"].append(np.float16(federation.invert_outer_step(metrics) / DELTA_UNIT))
            rows["weights"].append([0 if item.refusal else item.measurements.weight for item in verdicts])
            rows["reputations"].append([0 if item.refusal else item.measurements.reputation for item in verdicts])
            fills = federation.review.fill_weights or {}
            rows["fill_weights"].append(
                [fills.get(get_participant(index.to_bytes(8)), 0) for index in range(len(sites))]
            )
        if round_index in (arguments.rounds * quarter // 4 for quarter in (1, 2, 3)):
            seeds = range(1000 * round_index, 1000 * round_index + 100)
            with ThreadPoolExecutor(arguments.threads) as executor:
                deltas = list(executor.map(partial(simulate_delta, assets, federation.context.base_weights), seeds))
            rows["simulated_deltas"].extend(np.float16(center_rows(deltas) / DELTA_UNIT))
            rows["simulated_maps"].extend(center_rows(build_shelf_maps(seeds)))
        if round_index >= arguments.rounds - AVERAGED_ROUND_COUNT:
            ratios.append(measure_ratios())
    for label, first, last in zip(("unchanged", "centered"), ratios[0], np.mean(ratios[1:], axis=0), strict=True):
        print(f"Held-out ratios, {label} frames: {np.round(first, 4)} at the genesis, {last.round(4)} at the end")
    print(f"{len(rows['weights'])} revisions, with {np.count_nonzero(rows['fill_weights'])} fills")
    return {name: np.array(values) for name, values in rows.items()} | {"site_seeds": np.array(site_seeds)}


def print_named_recovery(observations: dict[str, np.ndarray]) -> None:
    """A member knows the accepted count and its own weight. Neither differs by competitor, so neither does a map."""
    round_maps, weights = decode_maps(observations, 0.01)[4:], observations["weights"][4:]
    members, shares = build_shelf_maps(observations["site_seeds"].tolist()), weights / weights.sum(1, keepdims=True)

    def regress_maps(regressors: np.ndarray) -> np.ndarray:
        centered = center_rows(regressors)
        return solve_ridge(centered.T @ centered, centered.T @ round_maps, 0.1)

    def compute_areas(rows: np.ndarray) -> np.ndarray:
        rows = np.broadcast_to(rows + get_prior(), members.shape)
        return np.array([compute_auc(row[mask], row[~mask]) for row, mask in zip(rows, members, strict=True)])[1:]

    member_data = np.column_stack([np.count_nonzero(shares, axis=1), shares[:, 0] / shares[:, 0].std()])
    explained = center_rows(member_data) @ regress_maps(member_data)
    areas = {
        "no revision": compute_areas(0 * get_prior()),
        "one revision": np.median([compute_areas(row) for row in round_maps], axis=0),
        "a member's data": compute_areas((round_maps - explained).mean(axis=0)),
        "a member's data, by the accepted count": compute_areas(regress_maps(member_data)[0] * len(members)),
        "control, with the reports": compute_areas(regress_maps(shares)),
    }
    for label, values in areas.items():
        print(f"Named, {label}: median AUC {np.median(values):.3f}; {np.sum(values > 0.9)} of {len(values)} above 0.9")


def main(**defaults: object) -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--sites", type=int, default=20)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=96)
    parser.add_argument("--absence", type=float, default=0.05, help="The probability that a site misses a round.")
    parser.add_argument("--turnover", type=int, default=0, help="This many sites leave, and as many join, one by one.")
    parser.add_argument("--no-centering", action="store_true", help="A control.")
    parser.add_argument("--no-steady-shares", action="store_true", help="A control.")
    parser.add_argument("--format-version", type=int, default=FORMAT_VERSION)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--output", type=Path, help="Save the observations to this .npz file.")
    parser.set_defaults(**defaults)
    arguments = parser.parse_args()
    observations = observe_rounds(arguments)
    if arguments.output:
        np.savez(arguments.output, **observations)
    print_named_recovery(observations)
    attack_observations(observations)


if __name__ == "__main__":
    main()

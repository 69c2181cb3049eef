"""What a member learns of the other sites' floor plans from a day of revisions.

python -m benchmarks.privacy.revisions --sites 20 --seed 1

All sites are honest and hold 32,000 transitions. The member trains simulated warehouses from published revisions, and
fits a map from a delta to a floor plan. It is given each round's exact outer step, which a real member must estimate.
"""

import argparse
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

import numpy as np

from benchmarks.privacy.aggregates import MODEL, STEM, build_shelf_maps, compute_auc, train_delta
from coframe.aggregation.context import RoundContext
from coframe.aggregation.partial_sum import PartialSum
from coframe.model.data import EpisodeSource
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.errors import Reason
from coframe.protocol.model_config import Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.protocol.rounds import Refusal, Verdict
from coframe.simulation.federation import Federation, TrainingSite
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from coframe.simulation.warehouse import generate_episodes

ROUND_COUNT, FIRST_ATTACKED_ROUND, SIMULATED_ROUNDS = 96, 4, (24, 48, 72)
COMPONENT_COUNTS, OTHER_WAREHOUSE_COUNT = (12, 20), 300


@dataclass
class IntermittentSite:
    site: TrainingSite
    absence_probability: float
    generator: np.random.Generator

    def submit_delta(self, context: RoundContext, partial_sum: PartialSum, seed: bytes) -> Verdict:
        if self.generator.random() < self.absence_probability:
            return Verdict(Refusal(Reason.LATE, "absent"))
        return self.site.submit_delta(context, partial_sum, seed)


class RecordingFederation(Federation):
    def open_round(self) -> RoundContext:
        self.context = super().open_round()
        return self.context


@dataclass
class Observations:
    mean_deltas: list[np.ndarray] = field(default_factory=list)
    shares: list[list[float]] = field(default_factory=list)  # [round][site]. Only auditors read these.
    simulated_deltas: list[np.ndarray] = field(default_factory=list)
    simulated_maps: list[np.ndarray] = field(default_factory=list)


class Truth(NamedTuple):
    members: np.ndarray  # [site, pixel]
    others: np.ndarray
    prior: np.ndarray


def center_rows(rows: object) -> np.ndarray:
    array = np.asarray(rows, np.float32)
    return array - array.mean(axis=0)


def solve_ridge(gram: np.ndarray, targets: np.ndarray, penalty: float) -> np.ndarray:
    return np.linalg.solve(gram + penalty * gram.diagonal().mean() * np.eye(len(gram)), targets)


def simulate_delta(base_weights: np.ndarray, seed: int) -> np.ndarray:
    return train_delta(base_weights, generate_episodes(STEM, seed, 1024))


def observe_rounds(site_seeds: range, arguments: argparse.Namespace) -> Observations:
    options = {"cache_directory": get_cache_directory(), "format_version": arguments.format_version}
    definition = create_pool_definition(MODEL, Recipe(), RoundPolicy(quorum=10), 1, **options)
    federation, observations = RecordingFederation(definition, arguments.seed, arguments.threads), Observations()
    sites = [
        IntermittentSite(
            TrainingSite(EpisodeSource(generate_episodes(STEM, seed, 4000))),
            arguments.absence,
            np.random.default_rng(seed),
        )
        for seed in site_seeds
    ]
    previous_update, shift = 0, definition.config.gates.contribution_shift
    for round_index in range(ROUND_COUNT):
        verdicts, metrics, skip = federation.run_round(sites)
        base = np.float64(federation.context.base_weights)
        if skip is None:
            step, update = federation.context.compute_outer_step(metrics.total_weight), federation.weights - base
            exact = update * 2 ** (24 + metrics.halving_count)
            momentum = step.momentum if federation.context.record.previous_update else 0
            sums = (exact + base * step.decay_factor - previous_update * momentum) / step.sum_factor
            previous_update = update
            if round_index >= FIRST_ATTACKED_ROUND:
                observations.mean_deltas.append(np.float32(sums * 2 ** (8 + shift) / metrics.total_weight))
                factors = (
                    0 if item.refusal else item.measurements.weight * item.measurements.clip for item in verdicts
                )
                observations.shares.append([factor / 2**16 / metrics.total_weight for factor in factors])
        if round_index in SIMULATED_ROUNDS:
            seeds = range(1000 * round_index, 1000 * round_index + 100)
            with ThreadPoolExecutor(arguments.threads) as executor:
                deltas = list(executor.map(partial(simulate_delta, federation.context.base_weights), seeds))
            observations.simulated_deltas.extend(center_rows(deltas))
            observations.simulated_maps.extend(center_rows(build_shelf_maps(seeds)))
    print(f"Validation ratios of the last round: {metrics.ratios}")
    return observations


def print_named_recovery(round_maps: np.ndarray, shares: np.ndarray, truth: Truth) -> None:
    """A member knows the accepted count and its own weight. Neither differs by competitor, so neither does a map."""

    def regress_maps(regressors: np.ndarray) -> np.ndarray:
        centered = center_rows(regressors)
        return solve_ridge(centered.T @ centered, centered.T @ round_maps, 0.1)

    def compute_areas(rows: np.ndarray) -> np.ndarray:
        rows = np.broadcast_to(rows + truth.prior, truth.members.shape)
        return np.array([compute_auc(row[mask], row[~mask]) for row, mask in zip(rows, truth.members, strict=True)])[1:]

    member_data = np.column_stack([np.count_nonzero(shares, axis=1), shares[:, 0] / shares[:, 0].std()])
    explained = center_rows(member_data) @ regress_maps(member_data)
    areas = {
        "no revision": compute_areas(0 * truth.prior),
        "one revision": np.median([compute_areas(row) for row in round_maps], axis=0),
        "a member's data": compute_areas((round_maps - explained).mean(axis=0)),
        "a member's data, by the accepted count": compute_areas(regress_maps(member_data)[0] * len(truth.members)),
        "control, with the reports": compute_areas(regress_maps(shares)),
    }
    for label, values in areas.items():
        print(f"Named, {label}: median AUC {np.median(values):.3f}; {np.sum(values > 0.9)} of {len(values)} above 0.9")


def separate_sources(round_maps: np.ndarray, component_count: int) -> np.ndarray:
    """Return unnamed candidate maps, by FastICA on the skewness over the rounds."""
    left, values, right = np.linalg.svd(center_rows(round_maps), full_matrices=False)
    sources = left[:, :component_count].T * len(left) ** 0.5
    unmixing = np.linalg.qr(np.random.default_rng(0).normal(size=(component_count, component_count))).Q
    for _ in range(400):
        decomposition = np.linalg.svd((unmixing @ sources) ** 2 @ sources.T)
        unmixing = decomposition.U @ decomposition.Vh
    rows = unmixing @ (values[:component_count, None] * right[:component_count])
    return np.vstack([rows, -rows])


def print_blind_recovery(round_maps: np.ndarray, truth: Truth) -> None:
    attacks = {f"{count} components": separate_sources(round_maps, count) for count in COMPONENT_COUNTS}
    attacks["single rounds"] = np.median(round_maps, axis=0) - round_maps  # What a round lacks: its absent sites.
    for name, rows in attacks.items():
        candidates = truth.prior + rows / (4 * rows.std(axis=1, keepdims=True))
        for label, masks in (("members", truth.members), ("other warehouses", truth.others)):
            areas = np.array([max(compute_auc(row[mask], row[~mask]) for row in candidates) for mask in masks])
            print(
                f"Blind, {name}, {label}: {np.sum(areas > 0.95)} of {len(masks)} above 0.95; "
                f"mean best AUC {areas.mean():.3f}, standard error {areas.std(ddof=1) / len(masks) ** 0.5:.3f}"
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=20)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--absence", type=float, default=0, help="The probability that a site misses a round.")
    parser.add_argument("--format-version", type=int, default=FORMAT_VERSION)
    parser.add_argument("--threads", type=int, default=4)
    arguments = parser.parse_args()
    site_seeds = range(100_000 * arguments.seed, 100_000 * arguments.seed + arguments.sites)
    observations = observe_rounds(site_seeds, arguments)
    simulated, shares = np.array(observations.simulated_deltas), np.array(observations.shares)
    coefficients = solve_ridge(simulated @ simulated.T, np.array(observations.simulated_maps), 0.01)
    round_maps = np.array(observations.mean_deltas) @ simulated.T @ coefficients
    others, prior = build_shelf_maps(range(7000, 7000 + OTHER_WAREHOUSE_COUNT)), build_shelf_maps(range(300)).mean(0)
    truth = Truth(build_shelf_maps(site_seeds), others, prior)
    variation = np.median(shares.std(axis=0) / shares.mean(axis=0))
    print(f"{len(shares)} revisions; a site's share varies by {variation:.1%} of its mean (median over the sites)")
    print_named_recovery(round_maps, shares, truth)
    print_blind_recovery(round_maps, truth)


if __name__ == "__main__":
    main()

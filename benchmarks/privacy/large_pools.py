"""An estimate of the pool size from which 30 days of revisions show no floor plans, even without steady shares.

python -m benchmarks.privacy.large_pools --seed 1

Each of 400 warehouses trains twice from one revision. The rounds are then drawn: a site's decoded delta is the mean of
its two, plus Gaussian noise with the covariance of their differences. Its weights are drawn from those that the gates
gave one of 20 sites. The pool does not react to the drawn rounds.
"""

import argparse

import numpy as np

from benchmarks.learning.pools import create_honest_sites, get_definition
from benchmarks.privacy.aggregates import MODEL, RECIPE, build_shelf_maps
from benchmarks.privacy.revisions import generate_site_episodes, simulate_delta
from benchmarks.privacy.separation import center_rows, print_recovery, solve_ridge
from coframe.model.data import EpisodeSource
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.simulation.federation import Federation

SITE_COUNTS, ABSENCES, ROUND_COUNT = (100, 160, 224, 400), (0.05, 0.3), 30 * 96


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    seed = parser.parse_args().seed
    federation, sites = Federation(get_definition(), seed, 1), create_honest_sites(20, seed)
    rounds = [federation.run_round(sites).verdicts for _ in range(16)]
    weights = np.array([[verdict.measurements.gate_weight or 0 for verdict in verdicts] for verdicts in rounds[4:]])
    base, simulated_seeds = federation.weights, range(24_000, 24_300)
    simulated = center_rows([simulate_delta(federation.assets, base, index) for index in simulated_seeds])
    maps = center_rows(build_shelf_maps(simulated_seeds))
    decoder = simulated.T @ np.float32(solve_ridge(np.float64(simulated @ simulated.T), maps, 0.1))

    def decode_deltas(site_seed: int) -> list[np.ndarray]:
        source = EpisodeSource(generate_site_episodes(federation.assets, site_seed, 4000))
        batches = (source.sample_transitions(RECIPE.local_steps * BATCH_SIZE, bytes([index])) for index in range(2))
        return [np.float32(train(MODEL, RECIPE, base, batch) - base) @ decoder for batch in batches]

    site_seeds = range(100_000 * seed, 100_000 * seed + max(SITE_COUNTS))
    first, second = np.array([decode_deltas(site_seed) for site_seed in site_seeds]).swapaxes(0, 1)
    offsets, noises, generator = (first + second) / 2, (first - second) / 2**0.5, np.random.default_rng(seed)
    for site_count in SITE_COUNTS:
        for absence in ABSENCES:
            shape = ROUND_COUNT, site_count
            shares = weights[generator.integers(len(weights), size=shape), np.arange(site_count) % len(sites)]
            shares = shares * (generator.random(shape) >= absence)
            shares = shares / shares.sum(axis=1, keepdims=True)
            noise = generator.standard_normal((ROUND_COUNT, len(noises))) @ noises / len(noises) ** 0.5
            round_maps = shares @ offsets[:site_count] + np.linalg.norm(shares, axis=1, keepdims=True) * noise
            print(f"\n{site_count} sites, {absence:.0%} absent", flush=True)
            print_recovery([round_maps], build_shelf_maps(site_seeds[:site_count]))


if __name__ == "__main__":
    main()

"""Measure what one `small` delta still shows: a warehouse's shelf map, and whether it trained on a given episode.

python -m benchmarks.privacy.aggregates
"""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

from benchmarks.privacy.scenarios import create_definition, run_rounds
from coframe.model.data import Episodes, EpisodeSource
from coframe.model.network import Network
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.protocol.model_config import MODEL_PRESETS, WARMUP_STEPS, Recipe
from coframe.simulation.warehouse import FRAME_SIZE, Warehouse, create_stem, generate_episodes

MODEL, RECIPE = MODEL_PRESETS["small"], Recipe(warmup_steps=WARMUP_STEPS)
STEM = create_stem(MODEL)
ATTACKED_SITE_COUNT, SIMULATED_SITE_COUNT, THREAD_COUNT = 100, 600, 4


def compute_auc(positives: np.ndarray, negatives: np.ndarray) -> float:
    """Return the area under the ROC curve."""
    return float((positives[:, None] > negatives).mean())


def build_shelf_maps(seeds: range) -> np.ndarray:
    """Return [warehouse, pixel]: whether a shelf is there."""
    pixel_centers = (np.stack(np.mgrid[:FRAME_SIZE, :FRAME_SIZE], axis=-1) + 0.5) / FRAME_SIZE
    return np.array([Warehouse(seed)._detect_shelves(pixel_centers).ravel() for seed in seeds])


def train_delta(base_weights: np.ndarray, episodes: Episodes) -> np.ndarray:
    transitions = EpisodeSource(episodes).sample_transitions(RECIPE.local_steps * BATCH_SIZE, b"")
    return train(MODEL, RECIPE, base_weights, transitions) - base_weights


def print_shelf_recovery(base_weights: np.ndarray) -> None:
    """Fit kernel ridge regression from the deltas of simulated sites to their shelf maps."""
    seeds = range(20_000, 20_000 + ATTACKED_SITE_COUNT + SIMULATED_SITE_COUNT)
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        rows = executor.map(lambda seed: train_delta(base_weights, generate_episodes(STEM, seed, 2048)), seeds)
        deltas, simulated = np.split(np.float32(list(rows)), [ATTACKED_SITE_COUNT])
    maps, simulated_maps = np.split(build_shelf_maps(seeds), [ATTACKED_SITE_COUNT])
    deltas, simulated, prior = deltas - simulated.mean(0), simulated - simulated.mean(0), simulated_maps.mean(0)
    kernel = simulated @ simulated.T
    kernel += 0.01 * kernel.diagonal().mean() * np.eye(len(kernel))
    estimates = deltas @ simulated.T @ np.linalg.solve(kernel, simulated_maps - prior)

    def print_auc(label: str, rows: np.ndarray) -> None:
        areas = [compute_auc(row[truth], row[~truth]) for row, truth in zip(rows + prior, maps, strict=True)]
        print(f"Shelf map, {label}: median AUC {np.median(areas):.3f}, highest {max(areas):.3f}")

    print_auc("no delta", 0 * estimates)
    for count in (1, 4, 10, 100):
        print_auc(f"mean of {count} deltas", estimates.reshape(-1, count, len(prior)).mean(1).repeat(count, axis=0))


def compute_log_errors(weights: np.ndarray, episodes: Episodes) -> np.ndarray:
    """Return each episode's mean logarithm of the squared error of the predicted feature change."""
    network = Network(MODEL, weights)
    latents = network.encode(episodes.frame_features[:, :-1])
    predicted = np.float32(network.decode(network.predict(latents, episodes.action_features))) - network.decode(latents)
    return np.log(np.square(predicted - np.diff(episodes.frame_features, axis=1)).sum(axis=2)).mean(axis=1)


def print_membership_inference(base_weights: np.ndarray) -> None:
    for episode_count in (128, 1024, 4000):
        areas = []
        for seed in range(7000, 7005):
            halves = [generate_episodes(STEM, seed, episode_count, half) for half in range(2)]
            weights = base_weights + train_delta(base_weights, halves[0])
            gains = (compute_log_errors(base_weights, half) - compute_log_errors(weights, half) for half in halves)
            areas.append(compute_auc(*gains))
        print(f"Episode membership, {halves[0].transition_count} transitions: AUC {min(areas):.3f} to {max(areas):.3f}")


def main() -> None:
    sites = [generate_episodes(STEM, seed, 512) for seed in range(10)]
    base_weights = run_rounds(create_definition(MODEL, None, THREAD_COUNT), sites, 16, THREAD_COUNT).genesis_weights
    print_membership_inference(base_weights)
    print_shelf_recovery(base_weights)


if __name__ == "__main__":
    main()

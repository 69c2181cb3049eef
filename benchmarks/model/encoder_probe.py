"""Train a pool with each stem on real logs, and read the robot's state from its latent with a linear probe.

Of every 10 episodes, 2 test the probe, 2 are public, and 6 belong to four sites, on whose frames the probe is fitted.
Each figure is the probe's mean squared error divided by that of a constant guess. The stems do not get the state.
"""

import argparse
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from coframe.aggregation.validation import HORIZON, measure_held_out_ratios
from coframe.datasets import LogOptions, Logs, LogSource, open_logs, read_public_data
from coframe.model.data import EpisodeSource
from coframe.model.export import export_model
from coframe.model.formats import BIAS_INPUT
from coframe.model.frame_encoder import FrameEncoder
from coframe.model.stem import Stem
from coframe.model.world_model import WorldModel
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation.federation import Federation, TrainingSite
from coframe.simulation.genesis import create_pool_definition
from coframe.simulation.public_data import PublicData

SITE_COUNT = 4
PROBE_FRAME_STRIDE = 15
PROBE_FRAME_SIZE = (224, 224)
RIDGE_PENALTY = 1e-3  # Relative to the latents' mean variance.


def select_episodes(logs: Logs, is_selected: NDArray[np.bool_]) -> Logs:
    return replace(logs, episodes=logs.episodes[is_selected])


def change_lighting(frames: NDArray[np.uint8], generator: np.random.Generator) -> NDArray[np.uint8]:
    """Apply a random exposure, white balance, gamma and horizontal gradient."""
    gradient = 1 + generator.uniform(-0.4, 0.4) * np.linspace(-1, 1, frames.shape[2])[:, None]
    gain = generator.uniform(0.5, 1.3) * generator.uniform(0.85, 1.15, 3) * gradient
    return (255 * ((frames / 255) ** generator.uniform(0.7, 1.4) * gain).clip(0, 1)).astype(np.uint8)


def read_probe_frames(logs: Logs, thread_count: int) -> list[tuple[NDArray[np.uint8], NDArray[np.float64]]]:
    def read_episode(index: int) -> tuple[NDArray[np.uint8], NDArray[np.float64]]:
        frames = range((episode := logs.episodes[index]).frame_count)
        images, states = (
            logs.read_images(episode, frames, PROBE_FRAME_SIZE)[0],
            logs.read_vectors(episode, frames).states,
        )
        return images[::PROBE_FRAME_STRIDE].copy(), states[::PROBE_FRAME_STRIDE]

    with ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(read_episode, range(logs.episode_count)))


def measure_probe(latents: list[NDArray[np.float32]], training_states: NDArray, test_states: NDArray) -> list[float]:
    """Fit on the first array of `latents`, and return the relative error on each of the others."""
    inputs, *tests = (part - latents[0].mean(axis=0) for part in latents)
    targets, test_targets = (states - training_states.mean(axis=0) for states in (training_states, test_states))
    gram = inputs.T @ inputs
    solution = np.linalg.solve(gram + RIDGE_PENALTY * gram.diagonal().mean() * np.eye(len(gram)), inputs.T @ targets)
    return [float(np.square(test @ solution - test_targets).sum() / np.square(test_targets).sum()) for test in tests]


def measure_stem(
    arguments: argparse.Namespace, encoder: FrameEncoder | None, frame_sets: list[list[NDArray]], states: list[NDArray]
) -> None:
    logs, thread_count = open_logs(arguments.logs), arguments.threads
    indices = np.arange(logs.episode_count)
    public_logs = select_episodes(logs, indices % 5 == 1)
    model, stem, episodes = read_public_data(public_logs, MODEL_PRESETS["small"], None, encoder)

    def sample_episodes(stem: Stem, is_selected: NDArray[np.bool_], count: int, step_count: int):
        source = LogSource(select_episodes(logs, is_selected), stem, thread_count=thread_count)
        return source.sample_episodes(count, step_count, b"")

    site_masks = [(indices % 5 > 1) & (indices // 5 % SITE_COUNT == site) for site in range(SITE_COUNT)]
    sites = [TrainingSite(EpisodeSource(sample_episodes(stem, mask, 8192, 1))) for mask in site_masks]
    held_out = sample_episodes(stem, indices % 5 == 0, 2048, HORIZON)
    with ThreadPoolExecutor(thread_count) as executor:
        features = [np.concatenate(list(executor.map(stem.compute_frame_features, part))) for part in frame_sets]
    for seed in arguments.seeds:
        definition = create_pool_definition(
            model,
            Recipe(),
            RoundPolicy(3),
            seed,
            PublicData(stem, episodes),
            thread_count=1,
            format_version=3,
            require_improvement=False,
        )
        federation = Federation(definition, seed, 1)
        published_count = sum(federation.run_round(sites).skip is None for _ in range(arguments.rounds))
        with tempfile.NamedTemporaryFile() as file:
            Path(file.name).write_bytes(export_model(model, stem, federation.weights, {}))
            exported = WorldModel.load(file.name)
        errors = measure_probe([exported.encode_features(part / BIAS_INPUT) for part in features], *states)
        figures = measure_held_out_ratios(model, federation.weights, held_out).one_step, *errors
        name = "Pixels" if encoder is None else "Encoder"
        print(
            f"| {name} | {seed} | {published_count} | {' | '.join(f'{value:.3f}' for value in figures)} |", flush=True
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", type=Path, help="Logs with one camera, a state and at least 20 episodes.")
    parser.add_argument("encoder", type=Path, help="A file from `coframe model encoder`.")
    parser.add_argument("--state", default="observation.state")
    parser.add_argument("--rounds", type=int, default=30)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--threads", type=int, default=4)
    arguments = parser.parse_args()
    episodes = read_probe_frames(open_logs(arguments.logs, LogOptions(state=arguments.state)), arguments.threads)
    training, test = [item for index, item in enumerate(episodes) if index % 5 > 1], episodes[::5]
    frame_sets = [[frames for frames, _ in part] for part in (training, test)]
    frame_sets.append([change_lighting(frames, np.random.default_rng(i)) for i, (frames, _) in enumerate(test)])
    states = [np.concatenate([values for _, values in part]) for part in (training, test)]
    print("| Stem | Seed | Published | 1-step ratio | Probe | Probe, changed lighting |\n" + "|---" * 6 + "|")
    for encoder in (None, FrameEncoder.from_file(arguments.encoder)):
        measure_stem(arguments, encoder, frame_sets, states)


if __name__ == "__main__":
    main()

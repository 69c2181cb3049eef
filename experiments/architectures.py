"""Compare architectures of `small` on 10 warehouses, with a plain average and no gates: see journal/decoder-loss.md.

python -m experiments.architectures '{"decoder_depth": 0}' --unroll 2
"""

import argparse
import tempfile
from functools import partial
from pathlib import Path

import numpy as np

from coframe.model.data import Episodes, EpisodeSource
from coframe.model.export import export_model
from coframe.model.layout import initialize_weights
from coframe.model.network import Network
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.model.world_model import WorldModel
from coframe.protocol.encoding import decode_message
from coframe.protocol.model_config import Architecture, ModelConfig, Recipe
from coframe.simulation.public_data import generate_held_out_episodes
from coframe.simulation.warehouse import create_stem, generate_episodes, generate_mixed_episodes
from examples.plan_in_warehouse import MODES, measure_success, plan_actions


def train_integer(
    model: ModelConfig, recipe: Recipe, weights: np.ndarray, episodes: Episodes, seed: bytes
) -> np.ndarray:
    transitions = EpisodeSource(episodes).sample_transitions(recipe.local_steps * BATCH_SIZE, seed)
    return train(model, recipe, weights, transitions)


def compute_feature_ratio(network: Network, episodes: Episodes, horizon: int) -> float:
    """Return the ratio over all windows of `horizon` steps."""
    latents = predictions = network.encode(episodes.frame_features[:, :-horizon])
    for step in range(horizon):
        predictions = network.predict(predictions, episodes.action_features[:, step : step + latents.shape[1]])
    changes = np.float64(episodes.frame_features[:, horizon:] - episodes.frame_features[:, :-horizon])
    return np.square(changes - network.decode(predictions) + network.decode(latents)).sum() / np.square(changes).sum()


def print_evaluation(revision: int, model: ModelConfig, weights: np.ndarray) -> None:
    stem, network = create_stem(model), Network(model, weights)
    ratios = [f"{compute_feature_ratio(network, generate_held_out_episodes(stem), steps):.3f}" for steps in (1, 5)]
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "model.safetensors")
        path.write_bytes(export_model(model, stem, weights, {}))
        planner = partial(plan_actions, WorldModel.load(path))
    rates = [f"{name} {np.mean(measure_success(planner, mode, 48)):.1%}" for name, mode in MODES.items()]
    print(f"Revision {revision}: feature ratio {' / '.join(ratios)}", *rates, sep=", ", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("architecture", nargs="?", default="{}", help="Fields of Architecture, as JSON.")
    parser.add_argument("--unroll", type=int, help="Train in float32 on windows of this many steps. Needs JAX.")
    parser.add_argument("--seed", type=int, default=1, help="Of the initial weights.")
    arguments = parser.parse_args()
    model = ModelConfig(256, 16, 128, decode_message(arguments.architecture.encode(), Architecture))
    stem, train_site = create_stem(model), partial(train_integer, model, Recipe())
    if arguments.unroll:
        from experiments.unrolled_loss import train_unrolled

        train_site = partial(train_unrolled, arguments.unroll, model, Recipe())
    public, weights = generate_mixed_episodes(stem, range(8000, 8016), 128), initialize_weights(model, arguments.seed)
    for segment in range(4):
        weights = train_site(weights, public, bytes([segment]))
    print_evaluation(0, model, weights)
    sites = [generate_episodes(stem, seed, 512) for seed in range(10)]
    for revision in range(1, 33):
        deltas = [train_site(weights, site, b"%d %d" % (revision, index)) - weights for index, site in enumerate(sites)]
        outer_rate = min(1.5, (7 + revision) / 8) * min(1, 16 / revision)
        weights = np.rint(weights + outer_rate * (np.mean(deltas, axis=0) - weights / 48)).astype(np.int32)
    print_evaluation(32, model, weights)


if __name__ == "__main__":
    main()

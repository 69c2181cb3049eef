"""Changes that might keep the floor plans out of the weights; see journal/steady-shares-recovery.md.

Each variant trains three pools of 20 sites. Each pool is attacked with the other two as its shadow pools.

python -m experiments.background_removal default centered swapped frozen version-4 control-variates
"""

import argparse
from dataclasses import replace
from functools import cache
from unittest.mock import patch

import numpy as np
from msgspec import structs

from benchmarks.privacy.aggregates import MODEL, STEM
from benchmarks.privacy.first_layer import get_first_layer, print_recovery, recover_floor_plans
from coframe.aggregation.validation import measure_held_out_ratios
from coframe.model.data import Episodes, EpisodeSource
from coframe.model.formats import BIAS_INPUT, LEAK_SHIFT, MASTER_BITS, STEM_LIMIT
from coframe.model.layout import list_layers, split_layers
from coframe.model.trainer import train
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.model_config import Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation import federation as federation_module
from coframe.simulation.federation import Federation, TrainingSite
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from coframe.simulation.public_data import generate_held_out_episodes
from coframe.simulation.warehouse import generate_episodes
from experiments.control_variates import ControlVariateFederation

SEEDS, SITE_COUNT, THREAD_COUNT = (21, 22, 23), 20, 4
VARIANTS = "default", "centered", "swapped", "frozen", "version-4", "control-variates"


def compute_mean_frame(episodes: Episodes) -> np.ndarray:
    return episodes.frame_features.mean(axis=(0, 1))


@cache
def get_public_backgrounds() -> np.ndarray:
    return np.array([compute_mean_frame(generate_episodes(STEM, seed, 128)) for seed in range(30_000, 30_500)])


def create_episodes(variant: str, seed: int) -> Episodes:
    """``centered`` replaces the site's mean frame by the public mean, and ``swapped`` by a random one per episode."""
    episodes = generate_episodes(STEM, seed, 4000)
    if variant not in ("centered", "swapped"):
        return episodes
    backgrounds = get_public_backgrounds()
    if variant == "centered":
        backgrounds = backgrounds.mean(axis=0, keepdims=True)
    offsets = np.random.default_rng(seed).choice(backgrounds, episodes.episode_count) - compute_mean_frame(episodes)
    features = episodes.frame_features + np.int16(np.rint(offsets))[:, None]
    return replace(episodes, frame_features=features.clip(-STEM_LIMIT, STEM_LIMIT))


def train_and_reset_first_layer(model, recipe, start_weights, *arguments, **options) -> np.ndarray:
    """The site trains its first layer, but submits no change of it."""
    weights = train(model, recipe, start_weights, *arguments, **options)
    split_layers(model, weights)[0][:] = split_layers(model, start_weights)[0]
    return weights


def linearize_encoder(weights: np.ndarray) -> np.ndarray:
    """Return [feature, latent]: the product of the encoder's layers and their mean slopes at public mean frames."""
    values, jacobian = get_public_backgrounds() / BIAS_INPUT, np.eye(MODEL.feature_width)
    for layer in list_layers(MODEL, "encoder"):
        matrix = split_layers(MODEL, weights)[layer.index] / 2**MASTER_BITS
        values = values @ matrix[:-1] + matrix[-1]
        slopes = np.where((values < 0) & bool(layer.activation), 2.0**-LEAK_SHIFT, 1)
        values, jacobian = values * slopes, jacobian @ matrix[:-1] * slopes.mean(axis=0)
    return np.float32(jacobian)


def train_pool(variant: str, site_seeds: range, round_count: int) -> list[np.ndarray]:
    """Return the weights after each round."""
    version = 4 if variant == "version-4" else FORMAT_VERSION
    options = {"cache_directory": get_cache_directory(), "format_version": version}
    definition = create_pool_definition(MODEL, Recipe(), RoundPolicy(quorum=10), 1, **options)
    if variant == "control-variates":
        gates = structs.replace(definition.config.gates, steady_share_limit=1)
        federation = ControlVariateFederation(definition, site_seeds[0], THREAD_COUNT, gates)
    else:
        federation = Federation(definition, site_seeds[0], THREAD_COUNT)
    sites, revisions = [TrainingSite(EpisodeSource(create_episodes(variant, seed))) for seed in site_seeds], []
    published_count = 0
    with patch.object(federation_module, "train", train_and_reset_first_layer if variant == "frozen" else train):
        for _ in range(round_count):
            published_count += federation.run_round(sites).skip is None
            revisions.append(federation.weights)
    ratios = measure_held_out_ratios(MODEL, federation.weights, generate_held_out_episodes(STEM), 16384)[:2]
    print(f"{variant}: {published_count} revisions, held-out ratios {np.round(ratios, 4)}", flush=True)
    return revisions


def attack_variant(variant: str, round_count: int) -> None:
    site_seeds = [range(100_000 * seed, 100_000 * seed + SITE_COUNT) for seed in SEEDS]
    pools = [train_pool(variant, seeds, round_count) for seeds in site_seeds]
    for label, get_matrix in (("first layer", get_first_layer), ("whole encoder", linearize_encoder)):
        matrices = [np.array([get_matrix(weights) for weights in revisions]) for revisions in pools]
        for index, seeds in enumerate(site_seeds):
            print(f"{variant}, {label}", end=": ")
            candidates = recover_floor_plans(matrices[index], matrices[:index] + matrices[index + 1 :], SITE_COUNT)
            print_recovery(candidates, list(seeds))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("variants", nargs="+", choices=VARIANTS)
    parser.add_argument("--rounds", type=int, default=12)
    arguments = parser.parse_args()
    for variant in arguments.variants:
        attack_variant(variant, arguments.rounds)


if __name__ == "__main__":
    main()

"""Run the weight decoders on deltas of many recipes and models.

python -m benchmarks.privacy.recipes small "encoder 8" --seeds 1 2 3

Each site trains twice, once on each half of its episodes, and the other half is the control. That cancels the chance
that one half is closer to the candidates, so the test is far more sensitive than one with independent deltas.
"""

import argparse
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import product

import numpy as np
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from benchmarks.privacy.recovery import Attacker, FrameMatcher, Score, merge_scores, print_scores
from benchmarks.privacy.scenarios import WarehouseScenario
from coframe.model.data import EpisodeSource
from coframe.model.layout import initialize_weights
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.protocol.model_config import MODEL_PRESETS, WARMUP_STEPS, Architecture, ModelConfig, Recipe
from coframe.simulation.warehouse import TRANSITIONS_PER_EPISODE, generate_mixed_episodes
from coframe.site.disclosure_policy import DisclosurePolicy, get_required_transition_count

DEFAULT_RECIPE = Recipe(warmup_steps=WARMUP_STEPS)


def create_model(
    hidden_width: int = 512, feature_width: int = 256, latent_width: int | UnsetType = UNSET, **architecture: object
) -> ModelConfig:
    return ModelConfig(feature_width, 16, hidden_width, Architecture(**architecture), latent_width)


MODELS = MODEL_PRESETS | {
    "medium": create_model(),
    "latent 128": create_model(latent_width=128),
    "latent 256": create_model(latent_width=256),
    "full, latent 256": create_model(3072, latent_width=256, decoder_width=512),
    "large predictor depth": create_model(latent_width=256, predictor_depth=6, predictor_width=1024),
    "latent 256, decoder 2": create_model(latent_width=256, decoder_depth=2),
    "latent 256, encoder 3": create_model(latent_width=256, encoder_depth=3),
    "latent 256, many features": create_model(latent_width=256, feature_width=1024),
    "narrow": create_model(64),
    "wide decoder": create_model(decoder_width=4096),
    "few features": create_model(feature_width=64),
    "many features": create_model(feature_width=1024),
    "affine": create_model(encoder_depth=0, predictor_depth=0, decoder_depth=0),
    "shallow": create_model(encoder_depth=1, decoder_depth=0),
    "manual": create_model(encoder_depth=3, decoder_width=256),
    "encoder 4": create_model(encoder_depth=4),
    "encoder 8": create_model(encoder_depth=8),
    "decoder 2": create_model(decoder_depth=2),
    "decoder 3": create_model(encoder_depth=1, decoder_depth=3),
    "decoder 8": create_model(decoder_depth=8),
    "encoder and decoder 8": create_model(encoder_depth=8, decoder_depth=8),
    "predictor 0": create_model(predictor_depth=0),
    "predictor 8": create_model(predictor_depth=8),
    "all loss terms": create_model(loss_terms=(*Architecture().loss_terms, "motion", "whitening")),
    "no decoder": create_model(loss_terms=("prediction", "whitening")),
    "relu": create_model(3072, decoder_width=512, activation="relu"),
}


def attack_site(attacker: Attacker, recipe: Recipe, arguments: argparse.Namespace, index: int) -> dict[str, Score]:
    """Each half has the fewest transitions with which the site trains `recipe`."""
    example_count = recipe.local_steps * BATCH_SIZE
    policy = DisclosurePolicy(min_transition_count=arguments.min_transition_count)
    episode_count = get_required_transition_count(policy, example_count) // TRANSITIONS_PER_EPISODE
    site = WarehouseScenario(attacker.model, episode_count).create_site(index)
    matcher, scores = FrameMatcher(attacker.pixel_map, site), []
    for is_swapped, episodes in ((False, site.episodes), (True, site.unused_episodes)):
        transitions = EpisodeSource(episodes).sample_transitions(example_count, b"")
        delta = train(attacker.model, recipe, attacker.base_weights, transitions) - attacker.base_weights
        candidates = attacker.decode_weights(delta, arguments.units)
        scores.append({name: matcher.score_candidates(rows, is_swapped) for name, rows in candidates.items()})
    return {name: merge_scores([score[name] for score in scores]) for name in scores[0]}


def train_base_weights(scenario: WarehouseScenario, seed: int) -> np.ndarray:
    source = EpisodeSource(generate_mixed_episodes(scenario.stem, range(4), 2048))
    weights = initialize_weights(scenario.model, seed)
    for index in range(3):
        weights = train(scenario.model, DEFAULT_RECIPE, weights, source.sample_transitions(32000, b"%d" % index))
    return weights


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("models", nargs="*", default=list(MODELS), help=", ".join(MODELS))
    parser.add_argument("--local-steps", type=int, nargs="+", default=[DEFAULT_RECIPE.local_steps])
    parser.add_argument("--step-sizes", type=int, nargs="+", default=[DEFAULT_RECIPE.step_size])
    parser.add_argument("--min-transition-count", type=int, default=DisclosurePolicy().min_transition_count)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1], help="Each has its own base weights and sites.")
    parser.add_argument("--sites", type=int, default=12, help="For each seed.")
    parser.add_argument("--units", action=argparse.BooleanOptionalAction, default=True, help="The slower decoder.")
    parser.add_argument("--threads", type=int, default=4)
    arguments = parser.parse_args()
    for name in arguments.models:
        scenario = WarehouseScenario(MODELS[name], 1)
        attackers = {
            seed: Attacker(scenario.model, train_base_weights(scenario, seed), scenario.public_frames)
            for seed in arguments.seeds
        }
        for local_steps, step_size in product(arguments.local_steps, arguments.step_sizes):
            recipe, trials = replace(DEFAULT_RECIPE, local_steps=local_steps, step_size=step_size), []
            with ThreadPoolExecutor(arguments.threads) as executor:
                for seed, attacker in attackers.items():
                    indices = range(1000 * seed, 1000 * seed + arguments.sites)
                    trials += executor.map(partial(attack_site, attacker, recipe, arguments), indices)
            print(f"{name}, {local_steps} steps of size {step_size}")
            print_scores(trials)


if __name__ == "__main__":
    main()

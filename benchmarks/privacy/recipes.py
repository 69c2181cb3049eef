"""Run the weight decoders on deltas of extreme recipes and models.

python -m benchmarks.privacy.recipes
"""

import argparse
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from msgspec.structs import replace

from benchmarks.privacy.recovery import Attacker, Score, print_scores
from benchmarks.privacy.scenarios import WarehouseScenario
from coframe.model.data import EpisodeSource
from coframe.model.layout import initialize_weights
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.protocol.model_config import MAX_STEP_SIZE, MODEL_PRESETS, Architecture, ModelConfig, Recipe
from coframe.simulation.warehouse import generate_mixed_episodes

TRANSITIONS_PER_EPISODE = 8
SMALL, FULL = MODEL_PRESETS["small"], MODEL_PRESETS["full"]
CASES: dict[str, tuple[ModelConfig, list[Recipe]]] = {
    "full": (
        FULL,
        [
            *(Recipe(count) for count in (1, 2, 4, 8, 16, 32, 100)),
            *(Recipe(100, size) for size in (12, 24, 128, 1024, 32768, MAX_STEP_SIZE)),
        ],
    ),
    "full, many deltas": (FULL, [Recipe(count, size) for count in (100, 500) for size in (8192, 16384, 32768)]),
    "small": (SMALL, [Recipe(1), Recipe(16), *(Recipe(100, size) for size in (1, 16, 8192, 32768, MAX_STEP_SIZE))]),
    "small, default": (SMALL, [Recipe()]),
    "relu": (replace(FULL, architecture=Architecture(decoder_width=512, activation="relu")), [Recipe(100)]),
    "no decoder": (replace(FULL, architecture=Architecture(loss_terms=("prediction", "whitening"))), [Recipe(100)]),
    "affine": (replace(SMALL, architecture=Architecture(0, 0, 0)), [Recipe(16), Recipe(100)]),
    "deep": (replace(SMALL, hidden_width=512, architecture=Architecture(8, 2, 8)), [Recipe(16), Recipe(100)]),
    "wide": (replace(SMALL, hidden_width=8192, architecture=Architecture(2, 1, 1)), [Recipe(16), Recipe(100)]),
}


def attack_recipe(attacker: Attacker, recipe: Recipe, arguments: argparse.Namespace) -> list[dict[str, Score]]:
    """Each site has just the transitions that the recipe uses once, and as many unused ones."""
    example_count = recipe.local_steps * BATCH_SIZE
    scenario = WarehouseScenario(attacker.model, example_count // TRANSITIONS_PER_EPISODE)

    def attack_site(index: int) -> dict[str, Score]:
        site, base_weights = scenario.create_site(index), attacker.base_weights
        transitions = EpisodeSource(site.episodes).sample_transitions(example_count, b"")
        delta = train(attacker.model, recipe, base_weights, transitions) - base_weights
        return attacker.attack_weights("delta", delta, site, arguments.units)

    with ThreadPoolExecutor(arguments.threads) as executor:
        return list(executor.map(attack_site, range(arguments.deltas)))


def train_base_weights(scenario: WarehouseScenario) -> np.ndarray:
    source = EpisodeSource(generate_mixed_episodes(scenario.stem, range(4), 2048))
    weights = initialize_weights(scenario.model, 1)
    for index in range(3):
        weights = train(scenario.model, Recipe(), weights, source.sample_transitions(32000, b"%d" % index))
    return weights


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    parser.add_argument("--deltas", type=int, default=8)
    parser.add_argument("--units", action=argparse.BooleanOptionalAction, default=True, help="The slower decoder.")
    parser.add_argument("--threads", type=int, default=4)
    arguments = parser.parse_args()
    for name in arguments.cases:
        model, recipes = CASES[name]
        scenario = WarehouseScenario(model, 1)
        attacker = Attacker(model, train_base_weights(scenario), scenario.public_frames)
        for recipe in recipes:
            print(f"{name}, {recipe.local_steps} steps of size {recipe.step_size}")
            print_scores(attack_recipe(attacker, recipe, arguments))


if __name__ == "__main__":
    main()

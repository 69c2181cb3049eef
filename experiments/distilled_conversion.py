"""Converts a head of format version 1 with transitions that its predictor labels. It is not in the product.

python -m experiments.distilled_conversion --seeds 1 2 3

A regression reads the change of the features from the old model's predicted change of the latent. That labels public
frames with other actions, so the integer trainer needs no new loss. See journal/bugs/old-format-limits.md.
"""

import argparse

import numpy as np

from coframe.formats.version1.conversion import convert_weights, split_validation
from coframe.model.data import EpisodeSource, Transitions
from coframe.model.layout import initialize_weights
from coframe.model.network import Network
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.protocol.model_config import Recipe
from coframe.simulation.genesis import build_assets, create_open_config
from coframe.simulation.warehouse import generate_mixed_episodes
from tests.aggregation.test_conversion import CONFIG as VERSION_1_CONFIG
from tests.known_issues.pools import MODEL, STEM, measure_error

STEP_COUNT = 2000


def describe_prediction(network: Network, batch: Transitions) -> np.ndarray:
    latents = network.encode(batch.current)
    return np.float64(np.hstack([network.predict(latents, batch.actions) - latents, latents]))


def compare_conversions(seed: int) -> dict[str, float]:
    source = EpisodeSource(generate_mixed_episodes(STEM, range(32), 256))
    model = create_open_config(MODEL, Recipe()).model
    old_head, new_head = initialize_weights(MODEL, seed), initialize_weights(model, seed)
    for index in range(32):
        batch = source.sample_transitions(Recipe().local_steps * BATCH_SIZE, bytes([index]))
        old_head, new_head = train(MODEL, Recipe(), old_head, batch), train(model, Recipe(), new_head, batch)
    assets = build_assets(MODEL, STEM, generate_mixed_episodes(STEM, range(100, 132), 256), old_head)
    converted, teacher = convert_weights(VERSION_1_CONFIG, assets, model, old_head), Network(MODEL, old_head)
    real, test = (
        EpisodeSource(part).sample_transitions(STEP_COUNT * BATCH_SIZE, b"")
        for part in split_validation(assets.validation)
    )
    readout = np.linalg.lstsq(describe_prediction(teacher, real), real.next - real.current)[0]
    changes = np.float64(test.next - test.current)
    errors = {
        "teacher": np.square(describe_prediction(teacher, test) @ readout - changes).sum() / np.square(changes).sum()
    }
    heads = {"new format": new_head, "product": converted}
    for share in (0, 0.5, 1):
        is_labeled = np.random.default_rng(seed).random((len(real), 1)) < share
        batch = Transitions(
            real.current, real.next, np.where(is_labeled, test.actions, real.actions), real.transition_ids
        )
        labels = np.int16(np.rint(real.current + describe_prediction(teacher, batch) @ readout).clip(-2048, 2048))
        batch = Transitions(batch.current, np.where(is_labeled, labels, real.next), batch.actions, batch.transition_ids)
        heads[f"{share:.0%} labeled"] = train(model, Recipe(STEP_COUNT), converted, batch)
    errors |= {name: measure_error(model, weights) for name, weights in heads.items()}
    return {name: round(float(value), 3) for name, value in errors.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    for seed in parser.parse_args().seeds:
        print(seed, compare_conversions(seed), flush=True)


if __name__ == "__main__":
    main()

import numpy as np
import pytest

from benchmarks.privacy.decoders import GradientObserver
from coframe.model.data import EpisodeSource
from coframe.model.layout import initialize_weights, split_layers
from coframe.model.trainer import train
from coframe.protocol.model_config import MODEL_PRESETS, ModelConfig, Recipe
from coframe.simulation.warehouse import create_stem, generate_episodes


def lower_biases(matrices):
    """Make the units that read the stem fire for few examples."""
    matrices[0][-1] = matrices[3][-1] = -1 << 24


def shrink_outgoing_weights(matrices):
    """Make the gradients of the units that read the stem smaller than the rounding step for most examples."""
    for index in (1, 4):
        matrices[index][:] = np.rint(matrices[index] / np.geomspace(16, 2048, len(matrices[index]))[:, None])


def count_exact_features(model, modify_weights):
    weights, observer = initialize_weights(model, 0), GradientObserver()
    modify_weights(split_layers(model, weights))
    transitions = EpisodeSource(generate_episodes(create_stem(model), 0, 128)).sample_transitions(1024, b"")
    train(model, Recipe(16, step_size=1), weights, transitions, observer)
    return observer.exact_count


@pytest.mark.parametrize("modify_weights", [lower_biases, shrink_outgoing_weights])
def test_no_gradient_discloses_the_exact_features_of_an_example(modify_weights):
    assert count_exact_features(ModelConfig(256, 16, 128), modify_weights) > 10
    assert count_exact_features(MODEL_PRESETS["small"], modify_weights) == 0

import numpy as np
import pytest

from coframe.formats.version1.extension import extend_episodes, extend_model, extend_stem, extend_weights
from coframe.model.layout import initialize_weights, split_layers
from coframe.protocol.model_config import ModelConfig
from coframe.simulation.warehouse import create_stem, generate_episodes


@pytest.mark.parametrize(("feature_width", "expected_width"), [(16, 64), (64, 64), (80, 128)])
def test_padding_keeps_the_first_layers_outputs_and_the_other_layers(feature_width, expected_width):
    old_model = ModelConfig(feature_width, 16, 64)
    model, old_weights = extend_model(old_model), initialize_weights(old_model, 1) + 999
    old_episodes = generate_episodes(create_stem(old_model), 0, 4)
    features = generate_episodes(extend_stem(create_stem(old_model), model), 0, 4).frame_features
    assert model.feature_width == expected_width
    np.testing.assert_array_equal(extend_episodes(old_episodes, model).frame_features, features)
    old_first, *old_others = split_layers(old_model, old_weights.astype(np.int64))
    first, *others = split_layers(model, extend_weights(old_weights, old_model, model).astype(np.int64))
    expected = old_episodes.frame_features @ old_first[:-1] + old_first[-1]
    np.testing.assert_array_equal(features @ first[:-1] + first[-1], expected)
    np.testing.assert_equal(others[:5], old_others)

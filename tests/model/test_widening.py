import numpy as np
import pytest
from msgspec.structs import replace

from coframe.model.data import Transitions
from coframe.model.formats import FORWARD_SHIFT, quantize_weights
from coframe.model.layout import initialize_weights, list_layers, split_layers
from coframe.model.network import Network
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.model.widening import WideningError, check_widening, widen_weights
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.model_config import Architecture, ModelConfig, Recipe

NARROW = ModelConfig(64, 16, 64, Architecture(predictor_depth=3))
WIDER_MODELS = {
    "unchanged": NARROW,
    "hidden": replace(NARROW, hidden_width=192),
    "latent": replace(NARROW, latent_width=256),
    "all": ModelConfig(64, 16, 128, Architecture(predictor_depth=3, predictor_width=320, decoder_width=192), 128),
}


def generate_transitions(count: int) -> Transitions:
    random = np.random.default_rng(1)
    current, following, actions = (random.integers(-2048, 2048, (count, width), np.int16) for width in (64, 64, 16))
    return Transitions(current, following, actions, np.arange(count))


def create_narrow_weights() -> np.ndarray:
    """Training makes the biases nonzero."""
    return train(NARROW, Recipe(20), initialize_weights(NARROW, 1), generate_transitions(20 * BATCH_SIZE))


@pytest.mark.parametrize("wider_model", WIDER_MODELS.values(), ids=WIDER_MODELS)
def test_widening_keeps_every_bit_of_a_rollout(wider_model: ModelConfig) -> None:
    weights, transitions = create_narrow_weights(), generate_transitions(100)
    narrow, wide = Network(NARROW, weights), Network(wider_model, widen_weights(NARROW, weights, wider_model, 2))
    latents, wide_latents = narrow.encode(transitions.current), wide.encode(transitions.current)
    for _ in range(3):
        assert np.array_equal(wide_latents, np.pad(latents, ((0, 0), (0, wider_model.get_latent_width() - 64))))
        assert np.array_equal(wide.decode(wide_latents), narrow.decode(latents))
        latents = narrow.predict(latents, transitions.actions)
        wide_latents = wide.predict(wide_latents, transitions.actions)


def test_training_changes_every_new_unit_differently() -> None:
    model = WIDER_MODELS["all"]
    start = widen_weights(NARROW, create_narrow_weights(), model, 2)
    delta = train(model, Recipe(20), start, generate_transitions(20 * BATCH_SIZE)) - start
    for layer, matrix in zip(list_layers(model), split_layers(model, delta), strict=True):
        assert np.unique(matrix, axis=0).shape == np.unique(matrix, axis=1).shape == layer.shape


def test_widened_weights_have_a_fixed_hash() -> None:
    """Replay recomputes a widening, so its result must never change."""
    widened = widen_weights(NARROW, initialize_weights(NARROW, 1), WIDER_MODELS["all"], 2)
    assert hash_bytes(widened.tobytes()) == "2f22e109984438176e20af2f3994ede975acdbda1774d2e286e80ef0c757de0f"


@pytest.mark.parametrize(
    ("model", "message"),
    [
        (NARROW, "the layer encoder.0 has width 64, expected at least 192"),
        (replace(WIDER_MODELS["hidden"], feature_width=128), "feature_width is 128, expected 64"),
        (replace(WIDER_MODELS["hidden"], architecture=Architecture()), "predictor_depth is 2, expected 3"),
    ],
)
def test_a_change_other_than_growth_is_refused(model: ModelConfig, message: str) -> None:
    with pytest.raises(WideningError, match=message):
        check_widening(WIDER_MODELS["hidden"], model)


def test_an_update_below_half_a_forward_unit_reaches_the_neutral_weights() -> None:
    model = WIDER_MODELS["all"]
    neutral = split_layers(model, widen_weights(NARROW, create_narrow_weights(), model, 2))[4][64:-1, :64]
    assert not quantize_weights(neutral).any()
    assert quantize_weights(neutral + (1 << FORWARD_SHIFT) // 4).mean() == pytest.approx(0.25, abs=0.02)

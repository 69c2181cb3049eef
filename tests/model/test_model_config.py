import pytest

from coframe.model.layout import get_layer_shapes, get_parameter_count
from coframe.protocol.encoding import decode_message, encode_message
from coframe.protocol.model_config import MODEL_PRESETS, VERSION_1_ARCHITECTURE, Architecture, ModelConfig, Recipe


def test_version_1_messages_encode_to_the_same_bytes():
    model_bytes = b'{"action_feature_width":16,"feature_width":256,"hidden_width":128}'
    recipe_bytes = b'{"local_steps":500,"step_size":8192}'
    model, recipe = decode_message(model_bytes, ModelConfig), decode_message(recipe_bytes, Recipe)
    assert (encode_message(model), encode_message(recipe)) == (model_bytes, recipe_bytes)
    assert model.get_architecture() == VERSION_1_ARCHITECTURE
    assert get_parameter_count(model) == 92_800
    assert not recipe.has_compact_delta


def test_layers_follow_the_architecture():
    model = ModelConfig(192, 16, 128, Architecture(1, 0, 2, decoder_width=320))
    assert get_layer_shapes(model) == [(193, 128), (129, 64), (81, 64), (65, 320), (321, 320), (321, 192)]


def test_full_preset_has_20_million_weights():
    assert get_parameter_count(MODEL_PRESETS["full"]) >= 20_000_000


@pytest.mark.parametrize(
    ("widths", "fields", "message"),
    [
        ((256, 16, 100), {}, "hidden_width is 100, expected a multiple of 64"),
        ((80, 16, 128), {}, "feature_width is 80, expected a multiple of 64"),
        ((256, 16, 128), {"decoder_width": 96}, "decoder_width is 96, expected a multiple of 64"),
        ((256, 16, 128), {"encoder_depth": 9}, "encoder_depth is 9, expected a value from 0 to 8"),
        ((256, 16, 128), {"loss_terms": ("prediction",)}, "constant latent"),
        ((256, 16, 128), {"loss_terms": ("prediction", "reconstruction")}, "expected both"),
    ],
)
def test_unsupported_description_is_refused(widths, fields, message):
    with pytest.raises(ValueError, match=message):
        ModelConfig(*widths, Architecture(**fields))

"""The recipes and models that a site declines."""

import pytest
from msgspec.structs import replace

from coframe.audit.disclosure import DisclosureError
from coframe.protocol.model_config import MODEL_PRESETS, Architecture, ModelConfig, Recipe
from coframe.simulation.genesis import create_open_config
from coframe.site.disclosure_policy import DisclosurePolicy, check_round_disclosure, check_transition_count

POLICY = DisclosurePolicy(min_local_steps=100, min_quorum=10)
FULL = MODEL_PRESETS["full"]


@pytest.mark.parametrize("format_version", [2, 3])
@pytest.mark.parametrize("preset", ["small", "full"])
@pytest.mark.parametrize("local_steps", [1, 2, 20, 100, 500])
def test_default_step_size_passes_at_the_site_minimum(preset, local_steps, format_version):
    config = create_open_config(MODEL_PRESETS[preset], Recipe(local_steps), format_version=format_version)
    check_round_disclosure(config, 10, replace(POLICY, min_local_steps=local_steps))


@pytest.mark.parametrize(
    ("model", "recipe", "expected", "consent"),
    [
        (FULL, Recipe(100, 12), "as 1 equal steps", {"min_local_steps": 1}),
        (FULL, Recipe(500, 23), "as 1 equal steps", {"min_local_steps": 1}),
        (FULL, Recipe(100, 24), "expected 60 for a min_local_steps of 100", {"min_local_steps": 50}),
        (MODEL_PRESETS["small"], Recipe(10_000, 1), "as 1 equal steps", {"min_local_steps": 1}),
        (FULL, Recipe(500, 16384), "max_step_size is 8192", {"max_step_size": 16384}),
        (replace(FULL, architecture=Architecture(activation="relu")), Recipe(), "allow_relu", {"allow_relu": True}),
    ],
)
def test_disclosing_recipe_needs_consent(model, recipe, expected, consent):
    # Under the warm-up of version 3, a layer that would take one step takes none, and so discloses nothing.
    for format_version in (2,) if expected == "as 1 equal steps" else (2, 3):
        config = create_open_config(model, recipe, format_version=format_version)
        with pytest.raises(DisclosureError, match=expected):
            check_round_disclosure(config, 10, POLICY)
        check_round_disclosure(config, 10, replace(POLICY, **consent))


@pytest.mark.parametrize("format_version", [2, 3])
@pytest.mark.parametrize(
    ("model", "expected"),
    [
        (ModelConfig(256, 16, 512, Architecture(8, 2, 8)), r"encoder_depth \+ decoder_depth is 16, expected at most 4"),
        (ModelConfig(256, 16, 128, Architecture(4, 2, 1)), "decoder_depth is 5"),
        (ModelConfig(256, 16, 128, Architecture(2, 2, 3)), "decoder_depth is 5"),
        (ModelConfig(256, 16, 3136, Architecture(1, 1, 1)), "hidden_width is 3136, expected at most 3072"),
        (ModelConfig(256, 16, 128, Architecture(predictor_width=7616)), "predictor_width is 7616"),
        (ModelConfig(256, 16, 128, Architecture(2, 7, 1, 3136)), "predictor_width is 3136, expected at most 3072"),
        (ModelConfig(256, 16, 128, Architecture(decoder_width=3136)), "decoder_width is 3136"),
        (ModelConfig(1088, 16, 128, Architecture()), "feature_width is 1088, expected at most 1024"),
    ],
)
def test_network_beyond_the_measured_range_needs_consent_also_in_a_trial(model, expected, format_version):
    config = create_open_config(model, Recipe(), format_version=format_version)
    with pytest.raises(DisclosureError, match=f"{expected}.*allow_any_network = true"):
        check_round_disclosure(config, 10, POLICY)
    check_round_disclosure(config, 10, replace(POLICY, allow_any_network=True))
    for count in (0, 32_000):
        with pytest.raises(DisclosureError, match="allow_any_network"):
            check_round_disclosure(config, 10, replace(POLICY, min_transition_count=count))


@pytest.mark.parametrize(
    "model",
    [
        ModelConfig(256, 16, 512, Architecture(encoder_depth=3, decoder_width=256)),  # The example in docs/model.md.
        ModelConfig(1024, 64, 3072, Architecture(2, 8, 2)),
    ],
)
def test_network_within_the_measured_range_passes(model):
    check_round_disclosure(create_open_config(model, Recipe()), 10, POLICY)


@pytest.mark.parametrize(("local_steps", "required_count"), [(100, 128_000), (500, 128_000), (10_000, 2_560_000)])
def test_no_recipe_trains_on_a_transition_twice(local_steps, required_count):
    check_transition_count(required_count, 64 * local_steps, POLICY)
    with pytest.raises(DisclosureError, match=f"expected at least {required_count:,}"):
        check_transition_count(required_count - 1, 64 * local_steps, POLICY)
    check_transition_count(1, 64 * local_steps, replace(POLICY, min_transition_count=0))


def test_version_3_recipe_without_its_warmup_is_declined():
    config = create_open_config(FULL, Recipe(), format_version=3)
    with pytest.raises(DisclosureError, match="warmup_steps is 0"):
        check_round_disclosure(replace(config, recipe=replace(config.recipe, warmup_steps=0)), 10, POLICY)

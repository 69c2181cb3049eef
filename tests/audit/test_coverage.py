"""No accepted configuration drops the checks that the bounds count on."""

import pytest
from msgspec.structs import replace

from coframe.audit.coverage import check_audit_coverage
from coframe.cli.pool.plan import PoolPlan, build_definition
from coframe.protocol.config_files import ConfigError
from coframe.protocol.model_config import MODEL_PRESETS, Architecture, ModelConfig, Recipe
from coframe.simulation.genesis import create_open_config

WHITENING_TERMS = ("prediction", "reconstruction", "feature_change", "whitening")
AFFINE_MODEL = ModelConfig(1024, 16, 64, Architecture(0, 0, 0, loss_terms=WHITENING_TERMS))


def build_config(model, step_count, format_version=3, **counts):
    config = create_open_config(model, Recipe(step_count), format_version=format_version)
    return replace(config, audit=replace(config.audit, **counts))


@pytest.mark.parametrize("format_version", [2, 3])
@pytest.mark.parametrize("preset", MODEL_PRESETS)
def test_default_counts_fit_every_preset(preset, format_version):
    for step_count in (1, 2, 4, 5, 8, 20, 100, 500, 10_000):
        check_audit_coverage(build_config(MODEL_PRESETS[preset], step_count, format_version))


@pytest.mark.parametrize(
    ("model", "step_count", "counts"),
    [
        (MODEL_PRESETS["small"], 100, {"min_gradient_checks_per_layer": 2000}),
        (MODEL_PRESETS["small"], 500, {"min_gradient_checks_per_layer": 500}),
        (ModelConfig(256, 16, 128, Architecture(loss_terms=WHITENING_TERMS)), 500, {"strip_tie_count": 500}),
        (AFFINE_MODEL, 4, {}),
    ],
)
def test_counts_that_displace_other_checks_are_refused(model, step_count, counts):
    with pytest.raises(ConfigError, match="exceed its seed trees"):
        check_audit_coverage(build_config(model, step_count, **counts))


@pytest.mark.parametrize("name", ["min_cells_per_layer", "block_check_count"])
def test_huge_count_is_refused_without_drawing_a_plan(name):
    with pytest.raises(ConfigError, match="gradient checks, expected at most 8192"):
        check_audit_coverage(build_config(MODEL_PRESETS["small"], 500, **{name: 10_000}))


def test_pool_init_refuses_such_counts():
    with pytest.raises(ConfigError, match="exceed its seed trees"):
        build_definition(PoolPlan(audit={"min_gradient_checks_per_layer": 2000}), lambda *_: None)

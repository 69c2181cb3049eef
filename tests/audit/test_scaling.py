"""From format version 5, the default check counts rise with the width of the model."""

from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from coframe.aggregation.assets import encode_assets
from coframe.audit.bounds import compute_column_bound
from coframe.audit.challenge import count_scattered_cells
from coframe.audit.coverage import check_audit_coverage
from coframe.audit.disclosure import check_disclosure_limits
from coframe.audit.sizes import compute_audit_bounds
from coframe.formats import get_round_format
from coframe.model.layout import initialize_weights
from coframe.protocol.audit_policy import AuditPolicy
from coframe.protocol.config_files import ConfigError
from coframe.protocol.model_config import MODEL_PRESETS, Architecture, ModelConfig, Recipe
from coframe.simulation.genesis import build_assets, create_open_config
from coframe.simulation.upgrade import derive_upgrade
from coframe.simulation.warehouse import create_stem, generate_episodes
from tests.audit.runs import MODEL, Run, derive_seeds

WIDE_MODEL = replace(MODEL_PRESETS["full"], hidden_width=8192)
WIDE_PREDICTOR_MODEL = ModelConfig(64, 16, 64, Architecture(predictor_depth=1, predictor_width=8192))
WIDE_POLICY = AuditPolicy(step_draw_count=144, outlier_draw_count=27, strip_tie_count=70)


@pytest.mark.parametrize("preset", ["small", "full"])
def test_models_up_to_the_reference_width_keep_the_defaults(preset: str) -> None:
    assert create_open_config(MODEL_PRESETS[preset], Recipe()).audit == AuditPolicy()


@pytest.mark.parametrize("width", [3136, 4096, 8192])
@pytest.mark.parametrize("false_unit_count", [1, 64])
def test_false_units_are_refused_as_often_as_on_the_full_preset(width: int, false_unit_count: int) -> None:
    policy = create_open_config(replace(WIDE_MODEL, hidden_width=width), Recipe()).audit
    expected = compute_column_bound(AuditPolicy(), false_unit_count / 3072)
    assert expected * 0.995 <= compute_column_bound(policy, false_unit_count / width) <= expected * 1.02


def test_the_large_preset_checks_its_units_and_its_largest_layers_as_often_as_the_full_preset() -> None:
    full, large = MODEL_PRESETS["full"], MODEL_PRESETS["large"]
    policy = create_open_config(large, Recipe()).audit
    assert compute_column_bound(policy, 1 / 7552) >= compute_column_bound(AuditPolicy(), 1 / 3072)
    counts, full_counts = count_scattered_cells(large, policy), count_scattered_cells(full, AuditPolicy())
    assert [counts[index] for index in (1, 4, 5, 6, 7, 8)] == [full_counts[1]] * 6
    assert counts[0] == full_counts[0]  # The first layer's histories depend most on the frames.


def test_earlier_format_version_refuses_a_cell_count_for_large_layers() -> None:
    config = create_open_config(WIDE_MODEL, Recipe(), format_version=4)
    with pytest.raises(ConfigError, match=r"audit\.min_cells_per_large_layer is set, but format version 4"):
        get_round_format(4).check_config(replace(config, audit=AuditPolicy(min_cells_per_large_layer=97)))


def test_honest_audit_with_more_cells_in_large_layers_passes(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("coframe.protocol.audit_policy.LARGE_LAYER_WEIGHT_COUNT", 1)
    run, seeds = Run(tmp_path, policy=AuditPolicy(min_cells_per_large_layer=61)), derive_seeds("large layers")
    assert min(count_scattered_cells(run.model, run.policy)) == 60
    run.verify(seeds, run.answer_all(seeds))


def test_earlier_format_version_keeps_the_defaults() -> None:
    assert create_open_config(WIDE_MODEL, Recipe(), format_version=4).audit == AuditPolicy()


@pytest.mark.parametrize(
    ("model", "step_count"),
    [(WIDE_MODEL, 5), (replace(WIDE_MODEL, architecture=Architecture(4, 4, 2)), 500)],
    ids=["seed trees", "disclosure limits"],
)
def test_counts_rise_only_as_far_as_nodes_and_sites_accept(model: ModelConfig, step_count: int) -> None:
    config = create_open_config(model, Recipe(step_count))
    assert AuditPolicy().step_draw_count < config.audit.step_draw_count < WIDE_POLICY.step_draw_count
    check_audit_coverage(config)
    check_disclosure_limits(compute_audit_bounds(model, config.recipe, config.audit), config.recipe)


@pytest.mark.parametrize("format_version", [2, 3, 4])
@pytest.mark.parametrize("chosen", [{}, {"step_draw_count": 40, "block_check_count": 30}, {"strip_tie_count": 90}])
def test_upgrade_scales_default_counts_and_keeps_chosen_ones(format_version: int, chosen: dict) -> None:
    episodes = generate_episodes(stem := create_stem(MODEL), 1, 64)
    assets_bytes = encode_assets(build_assets(MODEL, stem, episodes, initialize_weights(MODEL, 1)))
    config = create_open_config(WIDE_PREDICTOR_MODEL, Recipe(), assets_bytes, format_version)
    config = replace(config, audit=replace(config.audit, **chosen))
    assert derive_upgrade(config, assets_bytes, np.zeros(1, np.int32)).config.audit == replace(WIDE_POLICY, **chosen)


def test_honest_audit_with_scaled_counts_passes_within_its_size_limits(tmp_path: Path) -> None:
    run, seeds = Run(tmp_path, 12, WIDE_PREDICTOR_MODEL, WIDE_POLICY), derive_seeds("scaled")
    answers = run.answer_all(seeds)
    run.verify(seeds, answers)
    limits = compute_audit_bounds(run.model, run.recipe, run.policy).answer_sizes
    assert all(len(answer) <= limit for answer, limit in zip(answers, limits, strict=True))

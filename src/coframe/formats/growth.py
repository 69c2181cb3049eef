"""What changes when a running pool's model grows. The assets stay, so a recovery needs only the configuration."""

import dataclasses

import numpy as np
from msgspec.structs import replace

from coframe.aggregation.assets import PoolAssets
from coframe.formats import get_round_format
from coframe.model.layout import get_parameter_count
from coframe.model.widening import WideningError, check_widening
from coframe.protocol.model_config import ModelConfig
from coframe.protocol.pool_config import PoolConfig, has_same_config_layout
from coframe.protocol.rounds import Revision


def grow_config(config: PoolConfig, model: ModelConfig) -> PoolConfig:
    """Return ``config`` with ``model``. Raises ``WideningError`` unless that is a wider form of its present one."""
    check_widening(config.model, model)
    if (count := get_parameter_count(model)) == get_parameter_count(config.model):
        raise WideningError(f"no layer grows: the pool's model already has these widths, and {count:,} weights")
    return replace(config, model=model, earlier_models=(*(config.earlier_models or ()), config.model))


def find_revision_model(revision: Revision, config: PoolConfig) -> ModelConfig | None:
    """Return the present or earlier model of ``config`` that ``revision`` has. Each growth adds weights."""
    models = *(config.earlier_models or ()), config.model
    return next((model for model in models if 4 * get_parameter_count(model) == revision.weights.size), None)


def derive_revision_config(revision: Revision, config: PoolConfig) -> PoolConfig | None:
    """Return ``config`` with the model of ``revision``, or None if an upgrade has changed the assets since."""
    model = find_revision_model(revision, config)
    if model is None or not has_same_config_layout(config.version, revision.version):
        return None
    return replace(config, model=model)


def fit_assets(config: PoolConfig, assets: PoolAssets) -> PoolAssets:
    """Return ``assets`` with the probes of the model of ``config``. Added probes have no genesis embedding."""
    if not config.earlier_models:
        return assets
    probe_count = get_round_format(config.version).combining.get_probe_count(config.model)
    kept_count = min(probe_count, len(assets.probes))
    kept_rows, added_count = np.arange(kept_count) * len(assets.probes) // kept_count, probe_count - kept_count
    frames = assets.validation.frame_features.reshape(-1, config.model.feature_width)
    added_rows = (2 * np.arange(added_count) + 1) * len(frames) // max(1, 2 * added_count)
    embeddings = assets.genesis_embeddings[kept_rows]
    return dataclasses.replace(
        assets,
        probes=np.concatenate([assets.probes[kept_rows], frames[added_rows]]),
        genesis_embeddings=np.pad(embeddings, ((0, 0), (0, config.model.get_latent_width() - embeddings.shape[1]))),
    )

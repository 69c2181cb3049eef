"""Calibrate the gates of a running pool again, for another recipe or a grown model."""

import dataclasses

from msgspec.structs import replace

from coframe.aggregation.assets import decode_assets, decode_withheld_episodes, encode_assets
from coframe.aggregation.definition import PoolDefinition
from coframe.concurrency.resources import count_available_cores
from coframe.protocol.gate_config import GateConfig
from coframe.protocol.pool_config import PoolConfig, RoundPolicy
from coframe.simulation.calibration import StageCallback, calibrate_gates, choose_calibration_size, create_open_gates
from coframe.simulation.genesis import check_calibration_memory
from coframe.simulation.public_data import create_calibration_sites

_CALIBRATED_FIELDS = (
    "residual_limit",
    "clip_norm",
    "one_step",
    "five_step",
    "growth",
    "shrinkage",
    "contraction",
    "weight_decay",
    "contribution_shift",
)
_MODEL_SIZE_FIELDS = ("validation_count", "rollout_count", "result_sample_factor", "update_bits")


def scale_gates(config: PoolConfig) -> GateConfig:
    """Return the gates of ``config`` with the sample sizes and the update's precision of a new pool of its model."""
    defaults = create_open_gates(config.model, config.recipe, config.version)
    return replace(config.gates, **{name: getattr(defaults, name) for name in _MODEL_SIZE_FIELDS})


def recalibrate_gates(definition: PoolDefinition, progress: StageCallback) -> GateConfig:
    """Return the gates of ``definition``, in which every value that depends on the recipe is calibrated again.

    Of its public logs, a pool stores only the validation and the withheld episodes. The simulated sites never train on
    the episodes that score them, because their deltas would score better than those of real sites.
    """
    check_calibration_memory(len(definition.genesis_weights))
    config, assets = definition.config, decode_assets(definition.assets_bytes)
    if definition.withheld_bytes is not None:
        episodes = decode_withheld_episodes(definition.withheld_bytes)
    else:
        middle = assets.validation.episode_count // 2
        episodes = assets.validation.select(slice(middle))
        assets = dataclasses.replace(assets, validation=assets.validation.select(slice(middle, None)))
    open_gates = create_open_gates(config.model, config.recipe, config.version)
    open_config = replace(config, gates=open_gates, rounds=RoundPolicy(quorum=1))
    simulated = PoolDefinition(open_config, encode_assets(assets), definition.genesis_weights)
    site_count, round_count = choose_calibration_size(config)
    sites = create_calibration_sites(config.model, assets.stem, episodes, site_count)
    calibrated, _, _ = calibrate_gates(simulated, sites, round_count, 1, count_available_cores(), progress)
    return replace(config.gates, **{name: getattr(calibrated, name) for name in _CALIBRATED_FIELDS})

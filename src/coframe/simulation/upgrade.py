"""Derive the configuration and assets with which a pool continues its chain under the newest format version."""

import dataclasses

from msgspec.structs import replace

from coframe.aggregation.assets import PoolAssets, decode_assets, encode_assets
from coframe.aggregation.config import convert_assets
from coframe.aggregation.definition import PoolDefinition
from coframe.aggregation.rules import Weights
from coframe.concurrency.resources import count_available_cores
from coframe.formats import get_round_format
from coframe.formats.upgrade import convert_pool, upgrade_round_policy
from coframe.protocol.audit_policy import upgrade_audit_policy
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.errors import CoframeError
from coframe.protocol.pool_config import PoolConfig, has_same_config_layout
from coframe.simulation.calibration import StageCallback, calibrate_gates, choose_calibration_size
from coframe.simulation.genesis import build_assets, create_open_config
from coframe.simulation.public_data import create_calibration_sites


def derive_upgrade(
    config: PoolConfig,
    assets_bytes: bytes,
    head_weights: Weights,
    progress: StageCallback | None = None,
    site_count: int = 0,
) -> PoolDefinition:
    """Return the new configuration and assets, and as ``genesis_weights`` what the next round starts from.

    The stem, the recipe's steps, a chosen quorum, chosen audit counts, the interval and the readers of deltas stay.
    ``site_count`` selects the rounding step only if the gates are calibrated again: the clip norm depends on the step.
    """
    if config.version >= FORMAT_VERSION:
        raise CoframeError(f"the pool has format version {config.version}, expected less than {FORMAT_VERSION}")
    if has_same_config_layout(config.version, FORMAT_VERSION):
        return PoolDefinition(_scale_audit(replace(config, version=FORMAT_VERSION)), assets_bytes, head_weights)
    if config.version > 1:
        definition = _keep_model(config, assets_bytes, head_weights)
    else:
        assets = decode_assets(assets_bytes)
        definition = _convert_model(config, assets, head_weights, site_count, progress or (lambda *_: None))
    upgraded = replace(definition.config, version=FORMAT_VERSION, rounds=upgrade_round_policy(config))
    return dataclasses.replace(definition, config=replace(upgraded, delta_access=config.delta_access or "restricted"))


def _scale_audit(config: PoolConfig) -> PoolConfig:
    return replace(config, audit=get_round_format(config.version).audit.scale_policy(config))


def _keep_model(config: PoolConfig, assets_bytes: bytes, weights: Weights) -> PoolDefinition:
    """The gates keep their limits and the audit its counts, which the administrator may have tuned."""
    assets = decode_assets(assets_bytes)
    if len((converted := convert_assets(config.model, assets)).probes) != len(assets.probes):
        assets_bytes = encode_assets(converted)
    upgraded = create_open_config(config.model, config.recipe, assets_bytes, FORMAT_VERSION)
    gates = get_round_format(FORMAT_VERSION).combining.convert_gates(config.model, config.gates)
    return PoolDefinition(
        _scale_audit(replace(upgraded, gates=gates, audit=upgrade_audit_policy(config.audit))), assets_bytes, weights
    )


def _convert_model(
    config: PoolConfig, assets: PoolAssets, weights: Weights, site_count: int, progress: StageCallback
) -> PoolDefinition:
    """The gates are calibrated again, because their measurements change with the model."""
    thread_count = count_available_cores()
    progress("Converting the weights", 0, 1)
    model, stem, episodes, validation, weights = convert_pool(config, assets, weights, thread_count)
    progress("Converting the weights", 1, 1)
    probe_count = get_round_format(FORMAT_VERSION).combining.get_probe_count(model)
    assets_bytes = encode_assets(build_assets(model, stem, validation, weights, probe_count=probe_count))
    upgraded = create_open_config(model, config.recipe, assets_bytes, FORMAT_VERSION, site_count)
    definition = PoolDefinition(upgraded, assets_bytes, weights)

    simulated_site_count, round_count = choose_calibration_size(upgraded)
    sites = create_calibration_sites(model, stem, episodes, simulated_site_count)
    gates, _, _ = calibrate_gates(definition, sites, round_count, 1, thread_count, progress)
    return dataclasses.replace(definition, config=replace(upgraded, gates=gates))

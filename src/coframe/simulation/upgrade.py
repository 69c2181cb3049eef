"""Derive the version 2 configuration and assets with which a version 1 pool continues its chain."""

import dataclasses

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from coframe.aggregation.assets import decode_assets, encode_assets
from coframe.aggregation.definition import PoolDefinition
from coframe.concurrency.resources import count_available_cores
from coframe.formats.budget import fit_round_policy
from coframe.formats.upgrade import convert_pool
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.errors import CoframeError
from coframe.protocol.pool_config import PoolConfig
from coframe.simulation.calibration import StageCallback, calibrate_gates, choose_calibration_size
from coframe.simulation.genesis import build_assets, create_open_config
from coframe.simulation.public_data import generate_calibration_sites, split_sites
from coframe.simulation.warehouse import create_stem


def derive_upgrade(
    config: PoolConfig, assets_bytes: bytes, head_weights: NDArray[np.int32], progress: StageCallback | None = None
) -> PoolDefinition:
    """Return the new configuration and assets, and as ``genesis_weights`` the conversion of ``head_weights``.

    The widths, the stem, the recipe's steps, the quorum and the interval stay. The audit takes its version 2 defaults,
    and the gates are calibrated again, because their measurements change.
    """
    if config.version != 1:
        raise CoframeError(f"the pool's configuration has version {config.version}, expected 1")
    progress, thread_count = progress or (lambda *_: None), count_available_cores()
    assets = decode_assets(assets_bytes)
    progress("Converting the weights", 0, 1)
    model, stem, episodes, validation, weights = convert_pool(config, assets, head_weights, thread_count)
    progress("Converting the weights", 1, 1)
    upgraded = create_open_config(model, config.recipe)
    assets_bytes = encode_assets(build_assets(upgraded.model, stem, validation, weights))
    upgraded = replace(upgraded, assets=describe_blob(BlobKind.RECORD, 0, assets_bytes))
    definition = PoolDefinition(upgraded, assets_bytes, weights)

    site_count, round_count = choose_calibration_size(upgraded)
    if np.array_equal(assets.stem.frame_projection, create_stem(config.model).frame_projection):
        sites = generate_calibration_sites(stem, site_count)
    else:  # Of its public logs, a pool stores only the validation episodes.
        sites = split_sites(episodes, site_count)
    gates, _, _ = calibrate_gates(definition, sites, round_count, 1, thread_count, progress)
    rounds = fit_round_policy(replace(upgraded, rounds=config.rounds))
    upgraded = replace(upgraded, gates=gates, rounds=rounds)
    return dataclasses.replace(definition, config=upgraded)

"""The public data of a pool and its withheld episodes, each stored as one safetensors blob."""

from dataclasses import dataclass
from functools import cached_property
from typing import Any

import msgspec
import numpy as np
import safetensors.numpy
from numpy.typing import NDArray
from safetensors import SafetensorError

from coframe.model.data import Episodes, compute_mean_frame
from coframe.model.formats import ShapeError
from coframe.model.stem import Stem
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import IntegrityError
from coframe.protocol.releases import UPGRADE_ADVICE

PROBE_COUNT = 512  # A pool of format version 3 may have fewer.
_VERSION = 1
_FEATURE_SHIFT = 4  # Validation frames are most of the blob, so it stores them as int8 Q6.


@dataclass(frozen=True)
class PoolAssets:
    stem: Stem
    probes: NDArray[np.int16]  # [probe, feature_width]
    genesis_embeddings: NDArray[np.int16]  # The latents of the probes under the genesis weights.
    validation: Episodes

    @cached_property
    def mean_frame(self) -> NDArray[np.int16]:
        return compute_mean_frame(self.validation.frame_features)


def _narrow_features(features: NDArray[np.int16]) -> NDArray[np.int8]:
    return ((features + (1 << _FEATURE_SHIFT - 1)) >> _FEATURE_SHIFT).clip(-127, 127).astype(np.int8)


def _describe_episodes(prefix: str, episodes: Episodes) -> dict[str, NDArray[Any]]:
    return {
        f"{prefix}.frame_features": _narrow_features(episodes.frame_features),
        f"{prefix}.action_features": episodes.action_features,
    }


def _read_episodes(prefix: str, tensors: dict[str, NDArray[Any]]) -> Episodes:
    frame_features = np.left_shift(tensors[f"{prefix}.frame_features"], _FEATURE_SHIFT, dtype=np.int16)
    return Episodes(frame_features, tensors[f"{prefix}.action_features"])


def _save_tensors(tensors: dict[str, NDArray[Any]]) -> bytes:
    return safetensors.numpy.save({name: np.asarray(tensor, order="C") for name, tensor in tensors.items()})


def encode_withheld_episodes(episodes: Episodes) -> bytes:
    return _save_tensors(_describe_episodes("withheld", episodes))


def decode_withheld_episodes(data: Bytes) -> Episodes:
    try:
        return _read_episodes("withheld", safetensors.numpy.load(bytes(data)))
    except (SafetensorError, KeyError, TypeError, ShapeError) as error:
        raise IntegrityError(f"the withheld episodes are not a complete safetensors file: {error!r}") from error


def encode_assets(assets: PoolAssets) -> bytes:
    tensors: dict[str, NDArray[Any]] = {
        "version": np.array([_VERSION], np.int32),
        "probes": assets.probes,
        "genesis_embeddings": assets.genesis_embeddings,
        **_describe_episodes("validation", assets.validation),
        **assets.stem.to_tensors(),
    }
    return _save_tensors(tensors)


def decode_assets(data: Bytes) -> PoolAssets:
    try:
        tensors = safetensors.numpy.load(bytes(data))
        if (version := tensors["version"].tolist()) != [_VERSION]:
            raise IntegrityError(f"pool assets have version {version}, expected {_VERSION} {UPGRADE_ADVICE}")
        validation = _read_episodes("validation", tensors)
        return PoolAssets(Stem.from_tensors(tensors), tensors["probes"], tensors["genesis_embeddings"], validation)
    except (SafetensorError, KeyError, msgspec.DecodeError) as error:
        raise IntegrityError(f"pool assets are not a complete safetensors file: {error!r}") from error


def check_assets_or_episodes(data: Bytes) -> None:
    """Raise the ``IntegrityError`` of ``decode_assets`` unless ``data`` holds assets or withheld episodes."""
    try:
        decode_withheld_episodes(data)
    except IntegrityError:
        decode_assets(data)

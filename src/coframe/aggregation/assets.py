"""The public data of a pool, stored as one safetensors blob."""

from dataclasses import dataclass

import msgspec
import numpy as np
import safetensors.numpy
from numpy.typing import NDArray
from safetensors import SafetensorError

from coframe.model.data import Episodes
from coframe.model.stem import Stem
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import IntegrityError

PROBE_COUNT = 512
_VERSION = 1
_FEATURE_SHIFT = 4  # Validation frames are most of the blob, so it stores them as int8 Q6.


@dataclass(frozen=True)
class PoolAssets:
    stem: Stem
    probes: NDArray[np.int16]  # [PROBE_COUNT, feature_width]
    genesis_embeddings: NDArray[np.int16]  # The latents of the probes under the genesis weights.
    validation: Episodes


def _narrow_features(features: NDArray[np.int16]) -> NDArray[np.int8]:
    return ((features + (1 << _FEATURE_SHIFT - 1)) >> _FEATURE_SHIFT).clip(-127, 127).astype(np.int8)


def encode_assets(assets: PoolAssets) -> bytes:
    tensors = {
        "version": np.array([_VERSION], np.int32),
        "probes": assets.probes,
        "genesis_embeddings": assets.genesis_embeddings,
        "validation.frame_features": _narrow_features(assets.validation.frame_features),
        "validation.action_features": assets.validation.action_features,
        **assets.stem.to_tensors(),
    }
    return safetensors.numpy.save({name: np.asarray(tensor, order="C") for name, tensor in tensors.items()})


def decode_assets(data: Bytes) -> PoolAssets:
    try:
        tensors = safetensors.numpy.load(bytes(data))
        if (version := tensors["version"].tolist()) != [_VERSION]:
            raise IntegrityError(f"pool assets have version {version}, expected {_VERSION}")
        frame_features = np.left_shift(tensors["validation.frame_features"], _FEATURE_SHIFT, dtype=np.int16)
        validation = Episodes(frame_features, tensors["validation.action_features"])
        return PoolAssets(Stem.from_tensors(tensors), tensors["probes"], tensors["genesis_embeddings"], validation)
    except (SafetensorError, KeyError, msgspec.DecodeError) as error:
        raise IntegrityError(f"pool assets are not a complete safetensors file: {error!r}") from error

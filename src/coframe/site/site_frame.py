"""A fixed latent frame for one site. The pool's shared frame wanders from revision to revision."""

from pathlib import Path

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray
from safetensors import SafetensorError

from coframe.aggregation.assets import PoolAssets
from coframe.aggregation.networks import embed_probes
from coframe.alignment.procrustes import Alignment, solve_procrustes
from coframe.model.layout import split_layers
from coframe.protocol.errors import IntegrityError
from coframe.protocol.model_config import ModelConfig
from coframe.protocol.releases import UPGRADE_ADVICE
from coframe.storage.files import write_file_atomically

ANCHOR_FILE_NAME = "frame-anchor.safetensors"
_VERSION = 1


def align_to_site_frame(
    directory: Path, model: ModelConfig, assets: PoolAssets, weights: NDArray[np.int32]
) -> Alignment:
    """Return the rotation that brings the latents of ``weights`` closest to the site's anchor.

    The first call for ``directory`` makes ``weights`` the anchor. The anchor keeps its own copy of the probes.
    """
    path, layers = directory / ANCHOR_FILE_NAME, split_layers(model, weights)
    if not path.exists():
        embeddings = embed_probes(model, assets.probes, layers)
        tensors: dict[str, NDArray[np.integer]] = {
            "version": np.array([_VERSION], np.int32),
            "probes": assets.probes,
            "embeddings": embeddings,
        }
        write_file_atomically(path, safetensors.numpy.save(tensors))
    try:
        anchor = safetensors.numpy.load(path.read_bytes())
        version, probes, reference = anchor["version"].tolist(), anchor["probes"], anchor["embeddings"]
    except (SafetensorError, KeyError) as error:
        raise IntegrityError(f"{path} is corrupt: {error!r}") from error
    if version != [_VERSION]:
        raise IntegrityError(f"{path} has version {version}, expected {_VERSION} {UPGRADE_ADVICE}")
    # An upgrade can add zero features, and ``weights`` can be from before or after it.
    probes = np.pad(probes, [(0, 0), (0, model.feature_width)])[:, : model.feature_width].copy()
    return solve_procrustes(embed_probes(model, probes, layers), reference)

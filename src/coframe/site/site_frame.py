"""A fixed latent frame for one site. The pool's shared frame wanders from revision to revision."""

import fcntl
import json
from contextlib import suppress
from pathlib import Path

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray
from safetensors import SafetensorError

from coframe.aggregation.assets import PoolAssets
from coframe.aggregation.networks import embed_probes
from coframe.alignment.procrustes import Alignment, solve_procrustes
from coframe.model.formats import Int16Array
from coframe.model.layout import split_layers
from coframe.protocol.encoding import derive_bytes
from coframe.protocol.errors import IntegrityError
from coframe.protocol.model_config import ModelConfig
from coframe.protocol.releases import UPGRADE_ADVICE
from coframe.storage.files import write_file_atomically

ANCHOR_FILE_NAME = "frame-anchor.safetensors"
_LOCK_FILE_NAME = ".coframe-frame-anchor.lock"
_VERSION = 1


def _compute_checksum(*arrays: Int16Array) -> str:
    parts = (f"{array.dtype.name} {list(array.shape)}".encode() + array.tobytes() for array in arrays)
    return derive_bytes("frame anchor", *parts).hex()


def _save_anchor(path: Path, probes: Int16Array, embeddings: Int16Array) -> None:
    tensors: dict[str, NDArray[np.integer]] = {
        "version": np.array([_VERSION], np.int32),
        "probes": probes,
        "embeddings": embeddings,
    }
    write_file_atomically(path, safetensors.numpy.save(tensors, {"checksum": _compute_checksum(probes, embeddings)}))


def _load_anchor(path: Path) -> tuple[Int16Array, Int16Array]:
    """Return the probes and their embeddings. An anchor of a release up to 0.3.0 gets its checksum here."""
    content, remedy = path.read_bytes(), "restore it from a backup, or delete it to choose a new fixed frame"
    try:
        anchor = safetensors.numpy.load(content)
        version, probes, embeddings = anchor["version"].tolist(), anchor["probes"], anchor["embeddings"]
    except (SafetensorError, KeyError) as error:
        raise IntegrityError(f"{path} is corrupt: {error!r}; {remedy}") from error
    if version != [_VERSION]:
        raise IntegrityError(f"{path} has version {version}, expected {_VERSION} {UPGRADE_ADVICE}")
    header = json.loads(content[8 : 8 + int.from_bytes(content[:8], "little")])
    if not (metadata := header.get("__metadata__")):
        with suppress(OSError):
            _save_anchor(path, probes, embeddings)
    elif metadata.get("checksum") != _compute_checksum(probes, embeddings):
        raise IntegrityError(f"{path} is corrupt: its tensors do not match its checksum; {remedy}")
    return probes, embeddings


def align_to_site_frame(
    directory: Path, model: ModelConfig, assets: PoolAssets, weights: NDArray[np.int32]
) -> Alignment:
    """Return the rotation that brings the latents of ``weights`` closest to the site's anchor.

    The first call for ``directory`` makes ``weights`` the anchor. The anchor keeps its own copy of the probes.
    """
    path, layers = directory / ANCHOR_FILE_NAME, split_layers(model, weights)
    if not path.exists():
        with (directory / _LOCK_FILE_NAME).open("a") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)  # Training, each export and a command can all be the first.
            if not path.exists():
                _save_anchor(path, assets.probes, embed_probes(model, assets.probes, layers))
    probes, reference = _load_anchor(path)
    # An upgrade can add zero features, and ``weights`` can be from before or after it.
    probes = np.pad(probes, [(0, 0), (0, model.feature_width)])[:, : model.feature_width].copy()
    return solve_procrustes(embed_probes(model, probes, layers), reference)

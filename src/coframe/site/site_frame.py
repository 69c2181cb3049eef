"""A fixed latent frame for one site. The pool's shared frame wanders from revision to revision."""

import json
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
from coframe.protocol.encoding import Message, PositiveCount, derive_bytes
from coframe.protocol.model_config import ModelConfig
from coframe.storage.files import lock_file
from coframe.storage.record_file import CorruptFileError, read_record, write_record

ANCHOR_FILE_NAME = "frame-anchor.json"
LEGACY_ANCHOR_FILE_NAME = "frame-anchor.safetensors"
_LOCK_FILE_NAME = ".coframe-frame-anchor.lock"
_REMEDY = "restore it from a backup, or delete it to choose a new fixed frame"


class _Anchor(Message, frozen=True):
    probe_count: PositiveCount
    probes: bytes  # Little-endian int16 [probe, feature].
    embeddings: bytes  # Little-endian int16 [probe, latent].


def _write_anchor(path: Path, probes: Int16Array, embeddings: Int16Array) -> None:
    write_record(path, _Anchor(len(probes), probes.tobytes(), embeddings.tobytes()))


def _read_legacy_anchor(path: Path) -> tuple[Int16Array, Int16Array]:
    """Return the probes and their embeddings. Release 0.4.0 wrote a checksum, and earlier ones none."""
    content = path.read_bytes()
    try:
        tensors = safetensors.numpy.load(content)
        arrays = tensors["probes"], tensors["embeddings"]
    except (SafetensorError, KeyError) as error:
        raise CorruptFileError(path, repr(error), _REMEDY) from error
    metadata = json.loads(content[8 : 8 + int.from_bytes(content[:8], "little")]).get("__metadata__")
    parts = (f"{array.dtype.name} {list(array.shape)}".encode() + array.tobytes() for array in arrays)
    if metadata and metadata.get("checksum") != derive_bytes("frame anchor", *parts).hex():
        raise CorruptFileError(path, "its tensors do not match its checksum", _REMEDY)
    return arrays


def align_to_site_frame(
    directory: Path, model: ModelConfig, assets: PoolAssets, weights: NDArray[np.int32]
) -> Alignment:
    """Return the rotation that brings the latents of ``weights`` closest to the site's anchor.

    The first call for ``directory`` makes ``weights`` the anchor. The anchor keeps its own copy of the probes.
    """
    path, layers = directory / ANCHOR_FILE_NAME, split_layers(model, weights)
    if (legacy_path := directory / LEGACY_ANCHOR_FILE_NAME).exists() or not path.exists():
        with lock_file(directory / _LOCK_FILE_NAME):  # Training, each export and a command can all be the first.
            if legacy_path.exists():
                _write_anchor(path, *_read_legacy_anchor(legacy_path))
                legacy_path.unlink()
            elif not path.exists():
                _write_anchor(path, assets.probes, embed_probes(model, assets.probes, layers))
    anchor = read_record(path, _Anchor, remedy=_REMEDY)
    probes, reference = (
        np.frombuffer(data, np.int16).reshape(anchor.probe_count, -1) for data in (anchor.probes, anchor.embeddings)
    )
    # An upgrade adds zero features and a growth zero latents, and ``weights`` can be from before or after them.
    probes, reference = (
        np.pad(rows, [(0, 0), (0, width)])[:, :width].copy()
        for rows, width in ((probes, model.feature_width), (reference, model.get_latent_width()))
    )
    return solve_procrustes(embed_probes(model, probes, layers), reference)

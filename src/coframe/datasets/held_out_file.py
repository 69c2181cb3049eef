"""Reads and writes the tensors of the held-out file, with a checksum."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
import safetensors.numpy
from blake3 import blake3
from numpy.typing import NDArray

from coframe.storage.files import PRIVATE_FILE_MODE, write_file_atomically

_CHECKSUM_NAME = "checksum"
# A file without a checksum has no other tensors, so a damaged `_CHECKSUM_NAME` does not disable the check.
_LEGACY_NAMES = frozenset(
    ("training", "held_out", "key_version", "contents", "bag_anchors", "short_episodes", "ambiguous", "is_hashed")
) | {"named", "unscored", "legacy_time_s", "unconfirmed_ids", "anchors", "provisional"}


def _compute_checksum(tensors: Mapping[str, NDArray[Any]]) -> bytes:
    hasher = blake3()
    for name, values in sorted(tensors.items()):
        hasher.update(f"{name} {values.dtype.name} {values.shape}\n".encode()).update(values.tobytes())
    return hasher.digest()


def save_tensors(path: Path, tensors: Mapping[str, NDArray[Any]]) -> None:
    contiguous = {name: np.ascontiguousarray(values) for name, values in tensors.items()}
    checksum = {_CHECKSUM_NAME: np.frombuffer(_compute_checksum(contiguous), np.uint8)}
    write_file_atomically(path, safetensors.numpy.save(contiguous | checksum), PRIVATE_FILE_MODE)


def load_tensors(path: Path) -> dict[str, NDArray[Any]]:
    """Raises ValueError, KeyError or SafetensorError for a damaged file. Releases up to 0.5.0 stored no checksum."""
    tensors = safetensors.numpy.load(path.read_bytes())
    if (checksum := tensors.pop(_CHECKSUM_NAME, None)) is not None:
        if checksum.tobytes() != _compute_checksum(tensors):
            raise ValueError("its checksum does not match its content")
    elif unknown_names := tensors.keys() - _LEGACY_NAMES:
        raise ValueError(f"it has no checksum, and the unknown tensor {min(unknown_names)!r}")
    elif any(np.count_nonzero(tensors[name] == 0) > 1 for name in ("training", "held_out")):
        raise ValueError("it has several keys that are 0, expected distinct keys")
    return tensors

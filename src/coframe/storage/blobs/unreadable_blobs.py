"""Empty files through which any process of a node tells maintenance that a read of a blob has failed.

A listing shows neither a corrupt object of the archive, nor pieces that decode to the wrong bytes. All methods block.
"""

import re
from pathlib import Path

from coframe.protocol.blobs import BlobRef
from coframe.storage.blobs.directory import KINDS_BY_NUMBER
from coframe.storage.blobs.file_io import list_names

_NAME = re.compile(r"([0-9]+)-([0-2])-([0-9a-f]{64})-([0-9]+)")


class UnreadableBlobs:
    def __init__(self, blobs_directory: Path) -> None:
        self._directory = blobs_directory / "unreadable"

    def add_blob(self, blob: BlobRef) -> None:
        self._directory.mkdir(exist_ok=True)
        self._get_path(blob).touch()

    def remove_blob(self, blob: BlobRef) -> None:
        self._get_path(blob).unlink(missing_ok=True)

    def list_blobs(self) -> set[BlobRef]:
        matches = filter(None, map(_NAME.fullmatch, list_names(self._directory)))
        return {BlobRef(KINDS_BY_NUMBER[int(match[2])], int(match[1]), match[3], int(match[4])) for match in matches}

    def _get_path(self, blob: BlobRef) -> Path:
        return self._directory / f"{blob.round_number}-{KINDS_BY_NUMBER.index(blob.kind)}-{blob.digest}-{blob.size}"

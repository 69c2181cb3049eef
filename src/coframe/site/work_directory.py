"""The subdirectory of a site directory that holds every file that the site overwrites or deletes.

The operator may keep any files in the site directory itself. Release 0.1.0 kept the work files there too, so a file
is moved from there only if its content shows that Coframe wrote it.
"""

import re
from contextlib import suppress
from pathlib import Path

from blake3 import blake3

from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Message, encode_message
from coframe.protocol.errors import IntegrityError
from coframe.storage.files import PRIVATE_DIRECTORY_MODE, create_directory, fsync_directory, read_message_file

# In the site directory.
MANIFEST_FILE_NAME = ".coframe-inputs.json"  # Release 0.4.0 stored only the layout in it.
MANIFEST_COPY_FILE_NAME = ".coframe-inputs-copy.json"
WORK_DIRECTORY_NAME = ".coframe-work"
BEST_WEIGHTS_FILE_NAME = "best-weights.bin"
HISTORY_FILE_NAME = "history.json"
KEPT_ROUNDS_DIRECTORY_NAME = "kept-rounds"
REVISIONS_FILE_NAME = "revisions.jsonl"
ROSTER_FILE_NAME = "roster.json"
UNCONVERTED_WEIGHTS_FILE_NAME = "unconverted-weights.bin"
WEIGHTS_FILE_NAME = "weights.bin"
MAX_MESSAGE_FILE_SIZE = 64 << 20

_REVISION_LINE_PREFIX = b'{"message":{"accepted_hash":"'
_ROUND_FILE_PATTERN = re.compile(
    r"(actions|current|next|order|payload|start_weights|step_roots|steps|subtree_roots)\.bin|trace\.json|seed-\d"
)


def get_work_directory(site_directory: Path) -> Path:
    return site_directory / WORK_DIRECTORY_NAME


def format_round_directory_name(round_number: int) -> str:
    return f"round-{round_number}"


def remove_obsolete_files(site_directory: Path) -> None:
    """Delete what releases up to 0.4.0 kept for a restore. The pool log replaces it."""
    roster_path = get_work_directory(site_directory) / ROSTER_FILE_NAME
    for path in (
        site_directory / ".coframe-checkpoint.json",
        site_directory / ".coframe-key-certificate.json",
        roster_path,
    ):
        with suppress(OSError):
            path.unlink()


def is_message_file(path: Path, message_type: type[Message]) -> bool:
    """Return whether ``path`` holds the canonical encoding of a ``message_type``."""
    try:
        is_small = path.stat().st_size <= MAX_MESSAGE_FILE_SIZE
        return is_small and encode_message(read_message_file(path, message_type)) == path.read_bytes()
    except (OSError, IntegrityError):
        return False


class WorkDirectoryBuilder:
    """Creates the work directory. It appears only in ``commit``, so an interrupted migration is repeated."""

    def __init__(self, site_directory: Path) -> None:
        self._source = site_directory
        self._staging = site_directory / f"{WORK_DIRECTORY_NAME}.new"
        create_directory(self._staging, PRIVATE_DIRECTORY_MODE)

    def move_message_file(self, name: str, message_type: type[Message]) -> None:
        if is_message_file(self._source / name, message_type):
            self._move_file(name)

    def move_weights(self, known_weights: list[BlobRef]) -> None:
        path = self._source / WEIGHTS_FILE_NAME
        digests = [blob.digest for blob in known_weights if path.is_file() and blob.size == path.stat().st_size]
        if digests and blake3().update_mmap(path).hexdigest() in digests:
            self._move_file(WEIGHTS_FILE_NAME)

    def move_revisions(self) -> None:
        """Release 0.1.0 appended to an operator's file of this name. Such a file stays, and its headers are copied."""
        path, has_other_lines, has_revisions = self._source / REVISIONS_FILE_NAME, False, False
        if not path.is_file():
            return
        with path.open("rb") as source, (self._staging / REVISIONS_FILE_NAME).open("wb") as destination:
            for line in source:
                if line.startswith(_REVISION_LINE_PREFIX):
                    destination.write(line)
                    has_revisions = True
                elif line.strip():
                    has_other_lines = True
        if has_revisions and not has_other_lines:
            self._move_file(REVISIONS_FILE_NAME)

    def move_pending_round(self, round_number: int) -> None:
        name = format_round_directory_name(round_number)
        create_directory(self._staging / name, PRIVATE_DIRECTORY_MODE)
        for path in (self._source / name).glob("*"):
            if _ROUND_FILE_PATTERN.fullmatch(path.name):
                self._move_file(f"{name}/{path.name}")
        fsync_directory(self._staging / name)
        with suppress(OSError):  # It may hold the operator's files.
            (self._source / name).rmdir()

    def commit(self) -> None:
        fsync_directory(self._staging)
        self._staging.rename(get_work_directory(self._source))
        fsync_directory(self._source)

    def _move_file(self, relative_path: str) -> None:
        (self._source / relative_path).rename(self._staging / relative_path)

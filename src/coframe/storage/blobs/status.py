"""What a node's maintenance process reports about its storage."""

from contextlib import suppress
from pathlib import Path
from typing import Literal

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.protocol.encoding import Count, Message, decode_message, encode_message
from coframe.protocol.errors import IntegrityError, RefusalError
from coframe.protocol.status import UNKNOWN_LOSS_COUNT, MaintenanceStatus
from coframe.storage.clock import get_unix_time_ms
from coframe.storage.files import read_message_file

STATUS_FILE_NAME = "status.json"
RECODING_FILE_NAME = "recoding.json"
MAX_STATUS_AGE_MS = 10_000  # Maintenance replaces both files every second, also during a long repair.
DETACHED_VOLUME_MESSAGE = "the blob directory has lost its owner.json; attach its volume, or an empty one and restart"


class RecodingStatus(Message, frozen=True):
    """Every blob that the nodes can still rebuild survives a minority of the serving nodes of ``generation``.

    With ``absent_nodes``, those did not answer, and it says only that the other nodes can rebuild every blob.
    """

    checked_at_ms: Count
    generation: Count
    version: Literal[1] = 1
    absent_nodes: tuple[Count, ...] | UnsetType = UNSET


class StatusWriter:
    """Writes both files, and notices when the directory is no longer the one that they describe. Blocking."""

    def __init__(self, blobs_directory: Path, generation: int) -> None:
        self._directory = blobs_directory
        self._generation = generation
        self._status: MaintenanceStatus | None = None  # What this process wrote last.

    def is_directory_unchanged(self) -> bool:
        """False at the start, and after the volume was emptied, replaced or rolled back."""
        return self._status is not None and read_maintenance_status(self._directory) == self._status

    def reset_status(self) -> None:
        """Report that nothing is checked. Until this has succeeded, ``write_status`` writes nothing."""
        self._status = None
        self._delete_recoding_status()
        (self._directory / STATUS_FILE_NAME).unlink(missing_ok=True)
        status = build_unchecked_status(self._generation)
        write_maintenance_status(self._directory, status)
        self._status = status

    def write_status(self, status: MaintenanceStatus, recoding: RecodingStatus | None) -> None:
        if not self.is_directory_unchanged():
            return
        if recoding is None:
            self._delete_recoding_status()
        write_maintenance_status(self._directory, status)
        self._status = status
        if recoding is not None:
            _replace_file(self._directory / RECODING_FILE_NAME, recoding)

    def _delete_recoding_status(self) -> None:
        if (recoding := read_recoding_status(self._directory)) is not None and recoding.generation == self._generation:
            (self._directory / RECODING_FILE_NAME).unlink()


def build_unchecked_status(generation: int, error: str | None = None) -> MaintenanceStatus:
    status = MaintenanceStatus(get_unix_time_ms(), False, 1, 0, 0, 0, 0, 0, 0, error)
    return replace(status, tolerated_loss_count=UNKNOWN_LOSS_COUNT, generation=generation or UNSET)


def delete_status_files(blobs_directory: Path) -> None:
    """Files from before a node's start may have come with an old copy of its disk."""
    for name in (STATUS_FILE_NAME, RECODING_FILE_NAME):
        with suppress(OSError):  # A read-only disk gets no new status either, so the old one expires.
            (blobs_directory / name).unlink()


def is_fresh(status: MaintenanceStatus | RecodingStatus) -> bool:
    return abs(get_unix_time_ms() - status.checked_at_ms) <= MAX_STATUS_AGE_MS


def read_recoding_status(blobs_directory: Path) -> RecodingStatus | None:
    with suppress(OSError, IntegrityError):
        return read_message_file(blobs_directory / RECODING_FILE_NAME, RecodingStatus)
    return None


def write_maintenance_status(blobs_directory: Path, status: MaintenanceStatus) -> None:
    _replace_file(blobs_directory / STATUS_FILE_NAME, status)


def read_maintenance_status(blobs_directory: Path) -> MaintenanceStatus | None:
    """Return None if there is no status. The file is not fsynced, so a power loss can leave it empty."""
    try:
        return decode_message((blobs_directory / STATUS_FILE_NAME).read_bytes(), MaintenanceStatus)
    except (OSError, RefusalError):
        return None


def read_current_status(blobs_directory: Path) -> MaintenanceStatus | None:
    """Like ``read_maintenance_status``, but an old status vouches for nothing."""
    if (status := read_maintenance_status(blobs_directory)) is None or is_fresh(status):
        return status
    error = f"maintenance has not reported for {abs(get_unix_time_ms() - status.checked_at_ms) // 1000} s"
    return replace(status, is_repair_complete=False, tolerated_loss_count=UNKNOWN_LOSS_COUNT, last_error=error)


def _replace_file(path: Path, message: Message) -> None:
    temporary_path = path.with_name(f"{path.name}.tmp")
    temporary_path.write_bytes(encode_message(message))
    temporary_path.replace(path)

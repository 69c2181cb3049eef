"""What a node's maintenance process reports about its storage."""

from contextlib import suppress
from pathlib import Path
from typing import Literal

from coframe.protocol.encoding import Count, Message, decode_message, encode_message
from coframe.protocol.errors import IntegrityError, RefusalError
from coframe.protocol.status import MaintenanceStatus
from coframe.storage.files import read_message_file, write_file_atomically

STATUS_FILE_NAME = "status.json"
RECODING_FILE_NAME = "recoding.json"


class RecodingStatus(Message, frozen=True):
    """Every blob that the nodes can still rebuild survives a minority of the serving nodes of ``generation``."""

    checked_at_ms: Count
    generation: Count
    version: Literal[1] = 1


def write_recoding_status(blobs_directory: Path, status: RecodingStatus) -> None:
    write_file_atomically(blobs_directory / RECODING_FILE_NAME, encode_message(status))


def read_recoding_status(blobs_directory: Path) -> RecodingStatus | None:
    with suppress(OSError, IntegrityError):
        return read_message_file(blobs_directory / RECODING_FILE_NAME, RecodingStatus)
    return None


def write_maintenance_status(blobs_directory: Path, status: MaintenanceStatus) -> None:
    temporary_path = blobs_directory / f"{STATUS_FILE_NAME}.tmp"
    temporary_path.write_bytes(encode_message(status))
    temporary_path.replace(blobs_directory / STATUS_FILE_NAME)


def read_maintenance_status(blobs_directory: Path) -> MaintenanceStatus | None:
    """Return None if there is no status. The file is not fsynced, so a power loss can leave it empty."""
    try:
        return decode_message((blobs_directory / STATUS_FILE_NAME).read_bytes(), MaintenanceStatus)
    except (OSError, RefusalError):
        return None

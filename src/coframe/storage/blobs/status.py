"""What a node's maintenance process reports about its storage."""

from pathlib import Path

from coframe.protocol.encoding import decode_message, encode_message
from coframe.protocol.errors import RefusalError
from coframe.protocol.status import MaintenanceStatus

STATUS_FILE_NAME = "status.json"


def write_maintenance_status(blobs_directory: Path, status: MaintenanceStatus) -> None:
    temporary_path = blobs_directory / f"{STATUS_FILE_NAME}.tmp"
    temporary_path.write_bytes(encode_message(status))
    temporary_path.replace(blobs_directory / STATUS_FILE_NAME)


def read_maintenance_status(blobs_directory: Path) -> MaintenanceStatus | None:
    """Return None if there is no status. The file is not fsynced, so a power loss can leave it empty."""
    try:
        return decode_message((blobs_directory / STATUS_FILE_NAME).read_bytes(), MaintenanceStatus)
    except (FileNotFoundError, RefusalError):
        return None

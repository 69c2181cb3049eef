"""The payload of a pending submission, which is uploaded straight from the page cache."""

import mmap
from pathlib import Path

from coframe.protocol.blobs import BlobRef, verify_blob
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import IntegrityError
from coframe.storage.files import PRIVATE_FILE_MODE, write_file_atomically

PAYLOAD_FILE_NAME = "payload.bin"


def write_payload(round_directory: Path, payload: Bytes) -> memoryview:
    """Make ``payload`` durable, and return a read-only mapping of the file."""
    write_file_atomically(round_directory / PAYLOAD_FILE_NAME, payload, PRIVATE_FILE_MODE)
    return _map_payload(round_directory)


def load_payload(round_directory: Path, blob: BlobRef) -> memoryview:
    """Return a read-only mapping of the file. Raises ``IntegrityError`` unless it holds ``blob``."""
    try:
        payload = _map_payload(round_directory)
    except (FileNotFoundError, ValueError) as error:
        raise IntegrityError(f"the payload in {round_directory} is missing or empty") from error
    try:
        verify_blob(blob, payload)
    except IntegrityError as error:
        raise IntegrityError(f"{round_directory / PAYLOAD_FILE_NAME} is damaged: {error}") from error
    return payload


def _map_payload(round_directory: Path) -> memoryview:
    with (round_directory / PAYLOAD_FILE_NAME).open("rb") as file:
        return memoryview(mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ))

"""Files whose path the user chooses. A command replaces only an earlier output of the same kind."""

from pathlib import Path

from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import CoframeError
from coframe.storage.files import write_file_atomically

SIGNATURE_SEARCH_SIZE = 1 << 20
MODEL_EXPORT_SIGNATURE = b'"coframe_format":"coframe world model'


def check_output_file(path: Path, signature: bytes) -> None:
    """Raise ``CoframeError`` if ``path`` has content in whose first megabyte ``signature`` does not occur."""
    if path.is_file():
        with path.open("rb") as file:
            prefix = file.read(SIGNATURE_SEARCH_SIZE)
        if prefix and signature not in prefix:
            raise CoframeError(
                f"{path} exists and is not an earlier output of this command; delete it or choose another path"
            )


def write_output_file(path: Path, data: Bytes, signature: bytes, mode: int = 0o666) -> None:
    """Create ``path``, or replace it if it contains ``signature``, which every output of this kind does."""
    check_output_file(path, signature)
    if path.is_char_device() or path.is_fifo():  # Such as /dev/stdout.
        path.write_bytes(data)
        return
    path.parent.mkdir(parents=True, exist_ok=True)
    write_file_atomically(path.resolve(), data, mode)

"""Files whose path the user chooses. A command replaces only an earlier output of the same kind."""

import os
import re
from collections.abc import Iterator
from pathlib import Path

from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import CoframeError
from coframe.storage.files import write_file_atomically

SIGNATURE_SEARCH_SIZE = 1 << 20
# The length of a safetensors header and that header up to the format's name, or an ONNX file's first two fields.
MODEL_EXPORT_SIGNATURE = re.compile(rb'(.{4}\0{4}\{.*"coframe_format":"|\x08.\x12.)coframe world model', re.DOTALL)
MODEL_EXPORT_MODE = 0o644

Signature = bytes | re.Pattern[bytes]
"""What every output of one kind starts with."""


def check_output_file(path: Path, signature: Signature) -> None:
    """Raise ``CoframeError`` if ``path`` has content that does not start with ``signature``."""
    if path.is_file():
        with path.open("rb") as file:
            prefix = file.read(SIGNATURE_SEARCH_SIZE)
        if prefix and not (prefix.startswith(signature) if isinstance(signature, bytes) else signature.match(prefix)):
            raise CoframeError(
                f"{path} exists and is not an earlier output of this command; delete it or choose another path"
            )


def check_output_path(path: Path, signature: Signature) -> None:
    """Raise ``CoframeError`` now, before a long computation, if ``write_output_file`` would fail afterwards."""
    check_output_file(path, signature)
    if path.is_dir():
        raise CoframeError(f"{path} is a directory, expected the path of a file")
    if not (path.is_char_device() or path.is_fifo()):
        ancestor = next(parent for parent in path.resolve().parents if parent.exists())
        if not ancestor.is_dir() or not os.access(ancestor, os.W_OK | os.X_OK):
            raise CoframeError(f"{path} cannot be written, because {ancestor} is not a writable directory")


def write_output_file(path: Path, data: Bytes | Iterator[bytes], signature: Signature, mode: int = 0o666) -> None:
    """Create ``path``, or replace it if it starts with ``signature``, which every output of this kind does."""
    check_output_file(path, signature)
    if path.is_char_device() or path.is_fifo():  # Such as /dev/stdout.
        with path.open("wb") as file:
            file.writelines(data if isinstance(data, Iterator) else [data])
        return
    path.parent.mkdir(parents=True, exist_ok=True)
    write_file_atomically(path.resolve(), data, mode)

"""A decompressed copy of a bag, which has no name while it is written, so that a killed process leaves none."""

import os
import secrets
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO

import zstandard

from coframe.storage.files import PRIVATE_FILE_MODE


def _create_unnamed_file() -> IO[bytes]:
    try:  # `TemporaryFile` adds O_EXCL, which forbids a link.
        return open(os.open(tempfile.gettempdir(), os.O_TMPFILE | os.O_RDWR, PRIVATE_FILE_MODE), "w+b")
    except OSError:
        return tempfile.TemporaryFile()


@contextmanager
def decompress_temporarily(path: Path) -> Iterator[Path]:
    """Yield the path of a copy for the caller to open. SQLite cannot open an unnamed file."""
    copy_path = Path(tempfile.gettempdir(), f"coframe-bag-{secrets.token_hex(8)}")
    with path.open("rb") as file, _create_unnamed_file() as copy:
        shutil.copyfileobj(zstandard.ZstdDecompressor().stream_reader(file, read_across_frames=True), copy)
        copy.flush()
        try:
            try:  # Only with a directory descriptor does `os.link` follow the symbolic link.
                os.link(f"/proc/self/fd/{copy.fileno()}", copy_path, src_dir_fd=copy.fileno())
            except OSError:
                copy.seek(0)
                with open(os.open(copy_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, PRIVATE_FILE_MODE), "wb") as named:
                    shutil.copyfileobj(copy, named)
            yield copy_path
        finally:
            copy_path.unlink(missing_ok=True)

"""Gives a repeated ``pool enroll`` the tokens of the interrupted run, whose request may still reach the pool."""

import errno
import fcntl
import os
import secrets
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from coframe.storage.files import (
    PRIVATE_DIRECTORY_MODE,
    PRIVATE_FILE_MODE,
    create_directory,
    fsync_directory,
    write_file_atomically,
)

SEED_FILE_NAME = ".coframe-invitation-seed"


@contextmanager
def hold_invitation_seed(output_directory: Path) -> Iterator[bytes]:
    """Wait until no other run uses ``output_directory``, and yield a secret that lasts until a run has succeeded."""
    create_directory(output_directory, PRIVATE_DIRECTORY_MODE)
    descriptor = os.open(output_directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        except OSError as error:  # NFS cannot lock a directory. Concurrent runs there still share the seed.
            if error.errno not in (errno.EBADF, errno.ENOLCK, errno.ENOTSUP):
                raise
        if not (path := output_directory / SEED_FILE_NAME).exists():
            write_file_atomically(path, secrets.token_bytes(32), PRIVATE_FILE_MODE)
        yield path.read_bytes()
        path.unlink(missing_ok=True)
        fsync_directory(output_directory)
    finally:
        os.close(descriptor)

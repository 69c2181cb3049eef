"""Which directory of an administrator is its witness. See journal/bugs/enrollment-missing-from-log.md.

Only the *original* acknowledges and promises, so the directory that answers a recovery has every acknowledged entry.
It has an empty file, and a record of that file's ``st_ctime_ns``, which no tool can copy.
"""

import os
from contextlib import suppress
from pathlib import Path

from msgspec import UNSET

from coframe.client.log_file import LogFile
from coframe.client.trust_store import TrustStore
from coframe.protocol.encoding import Digest, Message
from coframe.protocol.errors import CoframeError
from coframe.protocol.members import PoolIdentity, Role
from coframe.storage.files import PRIVATE_FILE_MODE, lock_file, write_file_atomically
from coframe.storage.record_file import CorruptFileError, read_record, write_record

STAMP_FILE_NAME = ".coframe-original"
CLAIM_FILE_NAME = ".coframe-original.json"
LOCK_FILE_NAME = ".coframe-original.lock"


class CopiedDirectoryError(CoframeError):
    """The operation needs the original directory."""


class OriginalClaim(Message, frozen=True):
    pool: Digest  # Two copies can each begin a founding, of which one is completed.
    stamp_ctime_ns: str | None  # In decimal. None in a directory that is known to be a copy.


def _write_claim(directory: Path, pool_id: str, is_original: bool) -> None:
    ctime_ns = None
    if is_original:
        write_file_atomically(directory / STAMP_FILE_NAME, b"", PRIVATE_FILE_MODE)
        ctime_ns = str((directory / STAMP_FILE_NAME).stat().st_ctime_ns)
    write_record(directory / CLAIM_FILE_NAME, OriginalClaim(pool_id, ctime_ns))


def write_claim(directory: Path, pool_id: str, is_original: bool = True, replaces_claim: bool = True) -> None:
    with lock_file(directory / LOCK_FILE_NAME):
        if replaces_claim or not (directory / CLAIM_FILE_NAME).exists():
            _write_claim(directory, pool_id, is_original)


def is_original(directory: Path, identity: PoolIdentity) -> bool:
    with suppress(FileNotFoundError, CorruptFileError):
        claim = read_record(directory / CLAIM_FILE_NAME, OriginalClaim)
        return claim == OriginalClaim(identity.pool_id, str((directory / STAMP_FILE_NAME).stat().st_ctime_ns))
    return False


def _precedes_pool_log(directory: Path, identity: PoolIdentity) -> bool:
    """Return whether only a release before 0.5.0, whose pools have no log, has used the directory."""
    chain = TrustStore(identity, directory, lambda: None).trust_root.chain
    is_earlier = identity.root_fingerprint is UNSET or (chain is not None and chain.origin is None)
    return is_earlier and not LogFile(directory, Role.ADMINISTRATOR).path.exists()


def release_claim(directory: Path, identity: PoolIdentity) -> bool:
    """Make a writable original a copy, and return whether it was one. Of concurrent callers, at most one gets True.

    Its log, if read after this call, has every entry that the directory has acknowledged or will acknowledge.
    """
    if not os.access(directory, os.W_OK):
        return False
    with lock_file(directory / LOCK_FILE_NAME):
        if was_original := is_original(directory, identity):
            _write_claim(directory, identity.pool_id, is_original=False)
    return was_original


def resolve_original(directory: Path, identity: PoolIdentity) -> bool:
    """Return ``is_original``, and store a missing claim. Call it before the log is stored, which changes the result.

    Nothing shows whether a directory that 0.5.0 has used is an outdated copy, so only its operator can claim it.
    """
    if not (directory / CLAIM_FILE_NAME).exists() and os.access(directory, os.W_OK):
        write_claim(directory, identity.pool_id, _precedes_pool_log(directory, identity), replaces_claim=False)
    return is_original(directory, identity)


def require_original(directory: Path, identity: PoolIdentity, is_storing: bool) -> None:
    """Raise ``CoframeError`` unless the directory can answer a recovery, and with ``is_storing`` also acknowledge."""
    if is_storing and not os.access(directory, os.W_OK):
        raise CoframeError(f"{directory} is read-only, and the pool waits until an administrator has stored its log")
    if not resolve_original(directory, identity):
        raise CopiedDirectoryError(
            f"{directory} is a copy of the administrator's directory, is of release 0.5.0, was the source of a "
            "restore, or its files' owner or mode has changed, so it may lack log entries of the original. Use the "
            "original, which the first restore from it leaves in its output. If that is lost, was moved or is of a "
            "trial, or after the upgrade from 0.5.0, keep only the copy with this pool's newest log, and run `coframe "
            "pool reconcile --no-other-copies` with write access to it"
        )

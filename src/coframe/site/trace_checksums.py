"""Checksums of a pending round's trace. An answer from a damaged trace would fail the audit, as a forgery does."""

from pathlib import Path
from typing import Literal

from blake3 import blake3

from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.encoding import Digest, Message, encode_message, hash_bytes
from coframe.protocol.errors import IntegrityError
from coframe.storage.files import PRIVATE_FILE_MODE, read_message_file, write_file_atomically

CHECKSUMS_FILE_NAME = "checksums.json"


class TraceChecksums(Message, frozen=True):
    digests: dict[str, Digest]  # By file name.
    version: Literal[1] = 1


def _hash_file(path: Path, thread_count: int) -> str:
    return blake3(max_threads=thread_count).update_mmap(path).hexdigest()


def _build_damage_error(path: Path, checksum_name: str) -> IntegrityError:
    return IntegrityError(
        f"{path} is missing or does not match its checksum in {checksum_name}, so the site does not answer the audit"
    )


def save_trace_checksums(directory: Path, thread_count: int) -> None:
    digests = {path.name: _hash_file(path, thread_count) for path in directory.iterdir()}
    write_file_atomically(directory / CHECKSUMS_FILE_NAME, encode_message(TraceChecksums(digests)), PRIVATE_FILE_MODE)


def verify_trace_checksums(directory: Path, thread_count: int) -> None:
    """Raise ``IntegrityError`` with the path of a damaged file."""
    if (directory / CHECKSUMS_FILE_NAME).exists():  # Releases up to 0.3.0 wrote none.
        for name, digest in read_message_file(directory / CHECKSUMS_FILE_NAME, TraceChecksums).digests.items():
            if not (path := directory / name).is_file() or _hash_file(path, thread_count) != digest:
                raise _build_damage_error(path, CHECKSUMS_FILE_NAME)


def save_seed_checksum(directory: Path, exchange_index: int, seed: bytes) -> None:
    """The checksum is the name of an empty file, which a crash cannot tear and which needs no disk block."""
    (directory / f"seed-{exchange_index}.{hash_bytes(seed)}").touch(PRIVATE_FILE_MODE)


def verify_seed_checksums(directory: Path) -> None:
    """Raise ``IntegrityError`` with the path of a damaged seed, on which all later answers depend."""
    for exchange_index in range(EXCHANGE_COUNT):
        path = directory / f"seed-{exchange_index}"
        for checksum_path in directory.glob(f"{path.name}.*"):
            if not path.is_file() or checksum_path.suffix != f".{hash_bytes(path.read_bytes())}":
                raise _build_damage_error(path, checksum_path.name)

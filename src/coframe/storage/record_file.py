"""Record files: one JSON envelope with a payload, its version and a checksum. ``docs/formats/messages.md`` has it."""

import errno
import re
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import TypeVar

import structlog

from coframe.protocol.encoding import DECODE_ERRORS, decode_message, derive_bytes, encode_message
from coframe.protocol.errors import CoframeError, IntegrityError, RefusalError
from coframe.protocol.releases import UPGRADE_ADVICE
from coframe.storage.files import PRIVATE_FILE_MODE, write_file_atomically

T = TypeVar("T")
Decoder = Callable[[bytes], T]

# Corruption of one key leaves the other, so a corrupt envelope is not decoded as a legacy file.
_ENVELOPE_KEYS = (b'"record_checksum"', b'"record_version"')
_PREFIX = b'{"content":'
_TRAILER = re.compile(rb',"record_checksum":"([0-9a-f]{64})","record_version":([0-9]{1,9})}\s*\Z')

logger = structlog.get_logger()


class CorruptFileError(IntegrityError):
    """A file fails its checksum, cannot be decoded, or returns an I/O error."""

    def __init__(self, path: Path, cause: str, remedy: str = "") -> None:
        super().__init__(f"{path} is corrupt: {cause}" + (f"; {remedy}" if remedy else ""))
        self.path, self.cause = path, cause


class RecordVersionError(CoframeError):
    """A record is intact, but has another version than the reader's. It must not be replaced as corrupt."""


def create_plain_decoder(message_type: type[T]) -> Decoder[T]:
    """Return a ``decode_legacy`` for a file that held the payload alone."""
    return partial(decode_message, message_type=message_type)


def _compute_checksum(payload: bytes, version: int) -> str:
    return derive_bytes("record", str(version).encode(), payload).hex()


def encode_record(payload: object, version: int = 1, is_inline: bool = False) -> bytes:
    """Return the envelope of ``payload``, which is any value that msgspec encodes.

    With ``is_inline``, the fields of ``payload`` stay at the top level. The first must not be named ``content``.
    """
    content = encode_message(payload)
    trailer = f',"record_checksum":"{_compute_checksum(content, version)}","record_version":{version}}}'
    return (content.removesuffix(b"}") if is_inline else _PREFIX + content) + trailer.encode()


def is_record(data: bytes) -> bool:
    """Return whether ``data`` has an envelope, which may be corrupt."""
    return any(key in data for key in _ENVELOPE_KEYS)


def decode_record(
    path: Path, data: bytes, payload_type: type[T], version: int = 1, decode_legacy: Decoder[T] | None = None
) -> T:
    """Return the payload of ``data``, which was read from ``path``. ``read_record`` describes the errors."""
    try:
        if decode_legacy is not None and not is_record(data):
            return decode_legacy(data)
        if (trailer := _TRAILER.search(data)) is None:
            raise ValueError("it does not end with a checksum and a version")
        body, stored_version = data[: trailer.start()], int(trailer[2])
        content = body.removeprefix(_PREFIX) if body.startswith(_PREFIX) else body + b"}"
        if trailer[1].decode() != _compute_checksum(content, stored_version):
            raise ValueError("its payload does not match its checksum")
        if stored_version != version:
            raise RecordVersionError(f"{path} has record version {stored_version}, expected {version} {UPGRADE_ADVICE}")
        return decode_message(content, payload_type)
    except RefusalError as error:
        raise CorruptFileError(path, error.message) from error
    except (ValueError, *DECODE_ERRORS) as error:
        raise CorruptFileError(path, str(error)) from error


def write_record(
    path: Path,
    payload: object,
    *,
    version: int = 1,
    copy_path: Path | None = None,
    mode: int = PRIVATE_FILE_MODE,
    is_inline: bool = False,
) -> None:
    """Durably and atomically replace ``path``. ``copy_path`` is written first, so it is never the older one."""
    content = encode_record(payload, version, is_inline)
    for target_path in filter(None, (copy_path, path)):
        write_file_atomically(target_path, content, mode)


def read_record(
    path: Path,
    payload_type: type[T],
    *,
    version: int = 1,
    copy_path: Path | None = None,
    decode_legacy: Decoder[T] | None = None,
    remedy: str = "",
) -> T:
    """Return the payload of ``path``, or that of ``copy_path`` if ``path`` is missing or corrupt. Nothing is written.

    ``decode_legacy`` decodes a file without an envelope, and raises ``ValueError`` or ``RefusalError`` if it is
    corrupt. Raises ``FileNotFoundError`` if no file exists, ``CorruptFileError`` with ``remedy`` if none is intact,
    and ``RecordVersionError``.
    """
    errors: list[CorruptFileError] = []
    for source_path in filter(None, (path, copy_path)):
        try:
            payload = decode_record(source_path, source_path.read_bytes(), payload_type, version, decode_legacy)
        except CorruptFileError as error:
            errors.append(error)
        except FileNotFoundError:
            continue
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            errors.append(CorruptFileError(source_path, str(error.strerror)))
        else:
            if source_path != path:
                logger.warning("using the copy of a corrupt or missing file", path=str(path), copy=str(copy_path))
            return payload
    if errors:
        raise CorruptFileError(errors[0].path, errors[0].cause, remedy) from errors[0]
    raise FileNotFoundError(errno.ENOENT, "No such file or directory", str(path))

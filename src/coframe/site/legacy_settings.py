"""Reads the files in which releases 0.2.0 to 0.4.0 kept what the manifest now holds."""

from contextlib import suppress
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

from coframe.client.network_settings import NetworkSettings
from coframe.protocol.encoding import Count, Digest, Message, decode_message, hash_bytes
from coframe.site.disclosure_policy import DisclosurePolicy, LimitPins, PinnedLimits
from coframe.site.input_layout import InputLayout
from coframe.storage.files import read_message_file

LIMITS_FILE_NAME = ".coframe-limits.json"
QUORUM_FILE_NAME = ".coframe-quorum.json"
SETTINGS_COPY_FILE_NAME = ".coframe-settings-copy.json"

T = TypeVar("T")


class _ChecksummedFile(msgspec.Struct):
    content: msgspec.Raw
    checksum: str
    version: Literal[1]


class _ConfirmedQuorum(Message, frozen=True):
    min_quorum: Count
    version: Literal[1] = 1


class SettingsCopy(msgspec.Struct):
    limit_files: dict[str, bytes]  # The content of the limits file and the quorum file.
    disclosure: DisclosurePolicy  # The limits of the last start.
    network: NetworkSettings | None
    thread_count: int


class StoredLayout(msgspec.Struct):
    layout: InputLayout
    match_hash: Digest | None
    naming_hashes: tuple[Digest, Digest]


def _decode_checksummed_file(data: bytes, content_type: type[T]) -> T:
    file = msgspec.json.decode(data, type=_ChecksummedFile)
    if file.checksum != hash_bytes(bytes(file.content)):
        raise ValueError("its content does not match its checksum")
    return msgspec.json.decode(file.content, type=content_type)


def decode_legacy_layout(data: bytes) -> StoredLayout:
    return _decode_checksummed_file(data, StoredLayout)


def read_settings_copy(directory: Path) -> SettingsCopy | None:
    """Return None if the copy is missing or corrupt."""
    with suppress(OSError, ValueError, msgspec.DecodeError):
        return _decode_checksummed_file((directory / SETTINGS_COPY_FILE_NAME).read_bytes(), SettingsCopy)
    return None


def read_legacy_pins(directory: Path, copy: SettingsCopy | None) -> LimitPins:
    """The two files have no checksum, so ``copy`` takes precedence."""

    def read_file(name: str, message_type: type[T]) -> T | None:
        if copy is not None and name in copy.limit_files:
            return decode_message(copy.limit_files[name], message_type)
        return read_message_file(directory / name, message_type) if (directory / name).exists() else None

    confirmed = read_file(QUORUM_FILE_NAME, _ConfirmedQuorum)
    return LimitPins(read_file(LIMITS_FILE_NAME, PinnedLimits), confirmed.min_quorum if confirmed else 0)


def remove_legacy_files(directory: Path) -> None:
    for name in (LIMITS_FILE_NAME, QUORUM_FILE_NAME, SETTINGS_COPY_FILE_NAME):
        (directory / name).unlink(missing_ok=True)

"""A checksummed copy of a site's limits. It is a separate file, because earlier releases refuse unknown fields."""

from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec
import structlog

from coframe.client.network_settings import SETTINGS_FILE_NAME, NetworkSettings
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.errors import IntegrityError
from coframe.site.disclosure_policy import CONFIRMED_QUORUM_FILE_NAME, PINNED_LIMITS_FILE_NAME, DisclosurePolicy
from coframe.storage.files import PRIVATE_FILE_MODE, write_file_atomically

SETTINGS_COPY_FILE_NAME = ".coframe-settings-copy.json"
_LIMIT_FILE_NAMES = (PINNED_LIMITS_FILE_NAME, CONFIRMED_QUORUM_FILE_NAME)

logger = structlog.get_logger()


class SettingsVersion(msgspec.Struct, frozen=True):
    modified_at_ns: int
    digest: str


class SettingsCopy(msgspec.Struct, frozen=True):
    limit_files: dict[str, bytes]  # The content of each existing file of ``_LIMIT_FILE_NAMES``.
    settings_version: SettingsVersion | None
    disclosure: DisclosurePolicy
    network: NetworkSettings | None  # None if the proxy URL has credentials, which only ``site.toml`` may hold.
    thread_count: int


class _CopyFile(msgspec.Struct, frozen=True):
    content: msgspec.Raw
    checksum: str
    version: Literal[1] = 1


def read_settings_version(directory: Path) -> SettingsVersion | None:
    """Return None if ``site.toml`` is missing or empty."""
    path = directory / SETTINGS_FILE_NAME
    if not path.exists():
        return None
    # In this order, a concurrent edit cannot pair the new time with the old content.
    modified_at_ns, content = path.stat().st_mtime_ns, path.read_bytes()
    return SettingsVersion(modified_at_ns, hash_bytes(content)) if content else None


def load_settings_copy(directory: Path) -> SettingsCopy | None:
    """Return None if the copy is missing or damaged. The daemon then replaces it."""
    with suppress(OSError, ValueError, msgspec.DecodeError):
        file = msgspec.json.decode((directory / SETTINGS_COPY_FILE_NAME).read_bytes(), type=_CopyFile)
        if file.checksum == hash_bytes(bytes(file.content)):
            return msgspec.json.decode(file.content, type=SettingsCopy)
    return None


def verify_settings_files(directory: Path) -> None:
    """Restore the two files of pinned limits. Raise ``IntegrityError`` if ``site.toml`` changed without a write."""
    if (copy := load_settings_copy(directory)) is None:
        return
    for name in _LIMIT_FILE_NAMES:
        if name in copy.limit_files:
            _restore_file(directory / name, copy.limit_files[name])
    expected, actual = copy.settings_version, read_settings_version(directory)
    if expected is None or actual is None or actual.digest == expected.digest:
        return
    # Two edits can share a time in whole seconds: on a coarse file system, or in a reproducible image.
    if actual.modified_at_ns == expected.modified_at_ns and actual.modified_at_ns % 10**9:
        raise IntegrityError(
            f"{directory / SETTINGS_FILE_NAME} is damaged: its content has changed, but its modification time has "
            "not; check each value, and save the file again"
        )


def _restore_file(path: Path, content: bytes) -> None:
    with suppress(OSError):
        if path.read_bytes() == content:
            return
    try:
        write_file_atomically(path, content, PRIVATE_FILE_MODE)
    except OSError as error:
        raise IntegrityError(f"{path} is damaged or missing, and cannot be restored: {error.strerror}") from error
    logger.warning("a damaged or missing file was restored", path=str(path), source=SETTINGS_COPY_FILE_NAME)


def save_settings_copy(
    directory: Path,
    disclosure: DisclosurePolicy,
    network: NetworkSettings,
    thread_count: int,
    records_time: bool = True,
) -> None:
    """A failure is only logged: neither a full disk nor later damage to ``site.toml`` may stop a running site."""
    path = directory / SETTINGS_COPY_FILE_NAME
    try:
        verify_settings_files(directory)
        copy = SettingsCopy(
            {name: (directory / name).read_bytes() for name in _LIMIT_FILE_NAMES if (directory / name).exists()},
            read_settings_version(directory) if records_time else None,
            disclosure,
            None if "@" in (network.proxy or "") else network,
            thread_count,
        )
        if copy != load_settings_copy(directory):
            content = msgspec.json.encode(copy)
            file = _CopyFile(msgspec.Raw(content), hash_bytes(content))
            write_file_atomically(path, msgspec.json.encode(file), PRIVATE_FILE_MODE)
    except (IntegrityError, OSError) as error:
        logger.warning("the copy of the settings was not updated", path=str(path), cause=str(error))

"""What a site knows of the readers of its deltas, and its check of them against ``readers`` in ``site.toml``."""

import asyncio
import re
import unicodedata
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path

import structlog
from msgspec.structs import replace

from coframe.audit.disclosure import DisclosureError
from coframe.client.transport import PoolClient
from coframe.protocol.errors import IntegrityError
from coframe.protocol.readers import READER_HISTORY_PATH, ReaderChange, ReaderHistory
from coframe.site.manifest import read_manifest, update_manifest
from coframe.storage.clock import format_time
from coframe.storage.record_file import read_record, write_record

READERS_FILE_NAME = ".coframe-readers.json"
_KEY_PATTERN = re.compile("[0-9a-fA-F]{64}")

logger = structlog.get_logger()


async def fetch_reader_history(pool: PoolClient) -> ReaderHistory:
    return await pool.request("GET", READER_HISTORY_PATH, ReaderHistory)


async def record_readers(pool: PoolClient, directory: Path) -> None:
    await asyncio.to_thread(save_reader_history, directory, await fetch_reader_history(pool))


def load_reader_history(directory: Path) -> ReaderHistory | None:
    """Return None before the site has run."""
    with suppress(FileNotFoundError, IntegrityError):
        return read_record(directory / READERS_FILE_NAME, ReaderHistory)
    return None


def _describe_change(change: ReaderChange, history: ReaderHistory) -> str:
    text = f"{format_time(change.time_ms / 1000)}: {change.actor or 'an administrator'} {change.action}"
    text += f" the {change.role} {change.name!r}"
    if change.action == "removed" and 0 < (read_time_ms := history.read_times_ms.get(change.name, 0)) <= change.time_ms:
        text += f", which read deltas at {format_time(read_time_ms / 1000)}"
    return text


def describe_reader_changes(history: ReaderHistory) -> list[str]:
    return [_describe_change(change, history) for change in history.changes]


def save_reader_history(directory: Path, history: ReaderHistory) -> None:
    """Log each new change. The stored ones stay, even if the pool has lost them."""
    stored = load_reader_history(directory)
    known = set(stored.changes if stored else ())
    for change in history.changes if stored else ():
        if change not in known:
            logger.warning("the readers of the deltas changed", change=_describe_change(change, history))
    changes = tuple(sorted(known.union(history.changes), key=lambda item: (item.round_number, item.time_ms, item.name)))
    read_times_ms = (stored.read_times_ms if stored else {}) | history.read_times_ms
    if (merged := ReaderHistory(history.readers, changes, read_times_ms)) != stored:
        write_record(directory / READERS_FILE_NAME, merged)


def _list_names(accepted: Sequence[str]) -> set[str]:
    return {unicodedata.normalize("NFC", entry.strip()) for entry in accepted if not _KEY_PATTERN.fullmatch(entry)}


def _has_other_holder(history: ReaderHistory, name: str, grant_times_ms: Mapping[str, int]) -> bool:
    """A name without a time in ``grant_times_ms`` stands for its first holder."""
    if name in grant_times_ms:
        return grant_times_ms[name] != history.get_grant_time(name)
    return any(change.name == name and change.action != "added" for change in history.changes)


def renew_grant_times(
    directory: Path, grant_times_ms: Mapping[str, int], accepted: Sequence[str]
) -> tuple[dict[str, int], list[str]]:
    """Return the times of the ``accepted`` readers as the site last saw them, and the names that have a new holder."""
    if (history := load_reader_history(directory)) is None:
        return dict(grant_times_ms), []
    names = grant_times_ms.keys() | (_list_names(accepted) & {reader.name for reader in history.readers})
    renewed = {name: history.get_grant_time(name) for name in sorted(names)}
    return renewed, [name for name in renewed if _has_other_holder(history, name, grant_times_ms)]


def check_readers(
    history: ReaderHistory, accepted: Sequence[str], grant_times_ms: Mapping[str, int], round_number: int | None = None
) -> dict[str, int]:
    """Raise ``DisclosureError`` if the round has a reader that ``accepted`` lists neither by name nor by key.

    A name stands for whoever held it at the time in ``grant_times_ms``, or else for its first holder. Returns those
    times with the present readers'. A ``round_number`` of None stands for the next round.
    """
    keys = {entry.lower() for entry in accepted if _KEY_PATTERN.fullmatch(entry)}
    names = _list_names(accepted)
    readers = [
        reader
        for reader in history.readers
        if reader.public_key not in keys
        and (round_number is None or history.get_first_round(reader.name) <= round_number)
    ]
    if unlisted := [f"the {reader.role} {reader.name!r}" for reader in readers if reader.name not in names]:
        raise DisclosureError(
            f"{', '.join(unlisted)} could read the delta, but readers under [disclosure] in site.toml does not list "
            "that name or key; to accept the reader, add it and run `coframe site apply`"
        )
    present = {reader.name: history.get_grant_time(reader.name) for reader in readers}
    if replaced := [repr(name) for name in present if _has_other_holder(history, name, grant_times_ms)]:
        raise DisclosureError(
            f"an administrator has enrolled {', '.join(replaced)} again, so another party may have the name; "
            "to accept it, run `coframe site apply`"
        )
    return {**grant_times_ms, **present}


def accept_readers(directory: Path, history: ReaderHistory, accepted: Sequence[str], round_number: int) -> None:
    """As ``check_readers``, with the times in the manifest. A name that is accepted for the first time gets one."""
    save_reader_history(directory, history)  # ``site apply`` accepts only what the site has shown its operator.
    known = read_manifest(directory).reader_grant_times_ms
    if (times_ms := check_readers(history, accepted, known, round_number)) != known:
        update_manifest(directory, lambda manifest: replace(manifest, reader_grant_times_ms=times_ms))

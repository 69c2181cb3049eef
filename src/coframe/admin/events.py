"""Downloads a pool's events to a file, one page at a time. A pool can have more than fit in memory."""

import asyncio
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Annotated
from urllib.parse import urlencode

from msgspec import Meta

from coframe.client.transport import PoolClient
from coframe.protocol.encoding import Message
from coframe.protocol.events import EVENTS_PATH, Event, EventPage
from coframe.storage.record_file import CorruptFileError, decode_record, encode_record


class _EventRecords(Message, frozen=True):
    """One line of the file."""

    records: dict[Annotated[str, Meta(pattern="^events/")], list[Event]]
    is_last: bool = True  # Release 0.5.0 wrote only one line, without this field.


async def download_events(client: PoolClient, file: IO[bytes]) -> None:
    """Write all events to ``file``, oldest first."""
    start: int | None = 0
    after_key = ""
    while start is not None:
        query = urlencode({"start": start, "after": after_key})
        page = await client.request("GET", f"{EVENTS_PATH}?{query}", EventPage)
        start, after_key = (start, page.next_key) if page.next_key else (page.next_start, "")
        await asyncio.to_thread(file.write, encode_record(_EventRecords(page.records, start is None)) + b"\n")


def read_event_records(file: IO[bytes], path: Path) -> Iterator[tuple[str, list[Event]]]:
    """Yield each metadata key of ``file`` with its events. Raises ``CorruptFileError``, which names ``path``."""
    file.seek(0)
    for line in file:
        content = decode_record(path, line, _EventRecords)
        yield from sorted(content.records.items())
        if content.is_last:
            return
    raise CorruptFileError(path, "it ends before its last page of events")

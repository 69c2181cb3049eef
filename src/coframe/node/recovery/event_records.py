"""The metadata records of the events. An entry carries those of its write, and a snapshot none."""

from bisect import bisect_right
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from itertools import accumulate, islice

from msgspec import UNSET
from msgspec.structs import replace

from coframe.node.recovery.entry_content import get_actor
from coframe.protocol.encoding import decode_message, encode_message, hash_bytes
from coframe.protocol.events import Event, EventKind, EventPage
from coframe.storage.clock import get_unix_time_ms
from coframe.storage.metadata import MetadataStore

EVENT_PREFIX = "events/"  # By the index of the log's newest entry, the time and the hash. Each is a list of events.
PAGE_INDEX_COUNT = 4096
MAX_PAGE_RECORD_COUNT = 4096
MAX_PAGE_BYTES = 4 << 20  # Unless one record is larger.

_APPROVER: ContextVar[str | None] = ContextVar("event_approver", default=None)


@contextmanager
def attribute_approval(approver: str) -> Iterator[None]:
    token = _APPROVER.set(approver)
    try:
        yield
    finally:
        _APPROVER.reset(token)


def build_event_record(entry_index: int, events: Sequence[Event]) -> dict[str, bytes]:
    """The key follows from the value, so no record replaces another, even after a return to older disks."""
    if not events:
        return {}
    time_ms, actor, approver = get_unix_time_ms(), get_actor(), _APPROVER.get()
    value = encode_message(
        [replace(event, time_ms=time_ms, actor=event.actor or actor, approver=approver) for event in events]
    )
    return {f"{EVENT_PREFIX}{entry_index:016d}-{time_ms:016d}-{hash_bytes(value)[:16]}": value}


def build_gap_record(stored_index: int, snapshot_index: int) -> dict[str, bytes]:
    """Return the record that marks the entries between ``stored_index`` and an adopted snapshot, if there are any."""
    indices = f"{stored_index + 1} to {snapshot_index - 1}"
    description = f"the pool returned to older data, and any events of log entries {indices} are lost"
    return build_event_record(
        stored_index, [Event(EventKind.EVENTS_LOST, description)] * (snapshot_index > stored_index + 1)
    )


async def read_event_page(
    metadata: MetadataStore, start_index: int, newest_index: int, after_key: str | None = None
) -> EventPage:
    """The last page is open-ended, since an adopted log can be shorter than the one that it replaced.

    Reads add records and no log entry, so only ``after_key`` bounds the size of a page.
    """
    next_start = start_index + PAGE_INDEX_COUNT if start_index + PAGE_INDEX_COUNT <= newest_index else None
    end_key = EVENT_PREFIX + (":" if next_start is None else f"{next_start:016d}")  # ":" follows the digits.
    start_key = f"{EVENT_PREFIX}{start_index:016d}"
    if after_key is None:
        values = await metadata.get_range(start_key, end_key)
    else:
        values = await metadata.get_first_records(max(start_key, after_key + "\0"), end_key, MAX_PAGE_RECORD_COUNT)
        kept_count = bisect_right(list(accumulate(map(len, values.values()))), MAX_PAGE_BYTES)
        values = dict(islice(values.items(), max(1, kept_count)))
    records = {key: decode_message(value, list[Event]) for key, value in values.items()}
    return EventPage(records, next_start, max(records) if records and after_key is not None else UNSET)

"""Downloads a pool's events."""

from coframe.client.transport import PoolClient
from coframe.protocol.events import EVENTS_PATH, Event, EventPage


async def fetch_event_records(client: PoolClient) -> dict[str, list[Event]]:
    """Return all events by metadata key, oldest first."""
    records: dict[str, list[Event]] = {}
    start: int | None = 0
    while start is not None:
        page = await client.request("GET", f"{EVENTS_PATH}?start={start}", EventPage)
        records |= page.records
        start = page.next_start
    return dict(sorted(records.items()))

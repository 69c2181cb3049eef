"""The endpoints of the pool's events, and of the history of its readers."""

from coframe.node.api.calls import ANY_ROLE, STATUS_READER_ROLES, Call, Route
from coframe.node.recovery.event_records import read_event_page
from coframe.protocol.events import EVENTS_PATH, EventPage
from coframe.protocol.members import Member
from coframe.protocol.readers import READER_HISTORY_PATH, ReaderHistory


async def list_events(call: Call, _: Member) -> EventPage:
    newest_index = (await call.context.ledger.log.refresh()).tail.index
    start_index, after_key = call.get_count("start", 0), call.request.query.get("after")
    return await read_event_page(call.context.runtime.metadata, start_index, newest_index, after_key)


async def get_reader_history(call: Call, _: Member) -> ReaderHistory:
    return await call.context.delta_reads.fetch_history()


ROUTES = [
    Route("GET", EVENTS_PATH, STATUS_READER_ROLES, list_events),
    Route("GET", READER_HISTORY_PATH, ANY_ROLE, get_reader_history),
]

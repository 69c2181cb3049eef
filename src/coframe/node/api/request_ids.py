"""The parameter ``request``, with which a later copy of an administrator's completed request changes nothing."""

from collections.abc import Awaitable, Callable

from coframe.node.api.calls import Call
from coframe.node.state.completed_requests import apply_once
from coframe.protocol.encoding import derive_bytes


def derive_request_id(call: Call) -> str | None:
    if "request" not in call.request.query:
        return None
    # A client repeats a request with another ``after``, which it appends.
    parts = call.public_key, call.request.raw_path.partition("&after=")[0], call.require_body_hash()
    return derive_bytes("request", *(part.encode(errors="replace") for part in parts), length=16).hex()


async def apply_request_once(call: Call, change: Callable[[], Awaitable[None]]) -> None:
    if (request_id := derive_request_id(call)) is None:
        await change()
    else:
        await apply_once(call.context.runtime.metadata, request_id, change)

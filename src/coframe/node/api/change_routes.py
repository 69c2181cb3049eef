"""Reads a request that changes members or settings, and lets the root adopt their stored state."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import TypeVar

from coframe.node.api.calls import ADMINISTRATOR_ROLE, ANY_STATE, MAX_MESSAGE_SIZE, Call, Route
from coframe.node.state.adoption import adopt_stored_state
from coframe.node.state.change_records import authorize_writes
from coframe.node.state.member_barriers import create_barrier, list_unconfirmed_nodes
from coframe.protocol.administration import (
    ADOPTIONS_PATH,
    MAX_CHANGED_MEMBER_COUNT,
    MEMBER_BARRIER_PATH,
    REQUEST_HASH_PATH,
    Adoption,
    ChangeProof,
    MemberBarrier,
)
from coframe.protocol.authorization import SignedRequest
from coframe.protocol.encoding import decode_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.members import Member
from coframe.protocol.signatures import Signed

MAX_STORED_BODY_SIZE = 768 << 10  # A transaction has it in the change and in the log entry.
MAX_STORED_TARGET_LENGTH = 512

T = TypeVar("T")


@asynccontextmanager
async def read_change(call: Call, body_type: type[T], size_limit: int = MAX_MESSAGE_SIZE) -> AsyncIterator[T]:
    """Yield the decoded body. The writes of members and settings in the block store the request."""
    body, request = bytes(await call.read_body(size_limit)), call.request
    message = decode_message(body, body_type)
    item_count = len(message) if isinstance(message, list | dict) else 1
    for name, value, limit in (
        ("members", item_count, MAX_CHANGED_MEMBER_COUNT),
        ("bytes in its body", len(body), MAX_STORED_BODY_SIZE),
        ("characters in its target", len(request.raw_path), MAX_STORED_TARGET_LENGTH),
    ):
        if value > limit and await call.context.ledger.get_request_hash() is not None:
            cause = f"the request has {value} {name}; the limit in a pool of several regions is {limit}"
            raise RefusalError(Reason.REQUEST_TOO_LARGE, cause)
    signed = SignedRequest.from_header(request.headers["Authorization"], request.method, request.raw_path, body)
    if signed.path != request.path or "#" in signed.target:  # The regions would read it as another request.
        cause = f"the target is {signed.target[:200]!a}, expected the path {request.path} and no fragment"
        raise RefusalError(Reason.MALFORMED_REQUEST, cause)
    with authorize_writes(signed):
        yield message


async def get_request_hash(call: Call, _: Member) -> str | None:
    return await call.context.ledger.get_request_hash()


async def poll_member_barrier(call: Call, _: Member) -> MemberBarrier:
    runtime = call.context.runtime
    number = (await call.read_message(MemberBarrier)).number or await create_barrier(runtime.metadata)
    return MemberBarrier(number, await list_unconfirmed_nodes(runtime.metadata, number, runtime.settings.node_count))


async def adopt_state(call: Call, _: Member) -> ChangeProof:
    signed, context = await call.read_message(Signed[Adoption]), call.context
    await context.runtime.key_store.refresh_keys()
    trust_root = context.runtime.keys.trust_root
    if (adoption := trust_root.verify_root_request(signed)).trust_version != trust_root.trust_version:
        message = f"the adoption is for key set {adoption.trust_version}, but the pool has {trust_root.trust_version}"
        raise RefusalError(Reason.CONFLICT, message)
    return await adopt_stored_state(context.runtime.metadata, context.ledger, context.records, adoption.request_hash)


ROUTES = [
    Route("GET", REQUEST_HASH_PATH, ADMINISTRATOR_ROLE, get_request_hash, ANY_STATE),
    Route("POST", MEMBER_BARRIER_PATH, ADMINISTRATOR_ROLE, poll_member_barrier, ANY_STATE),
    Route("POST", ADOPTIONS_PATH, ADMINISTRATOR_ROLE, adopt_state),
]

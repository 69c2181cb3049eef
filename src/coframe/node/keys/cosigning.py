"""The control requests with which a node gets another region's signature, and their handlers."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Iterable, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, Generic, TypeVar

from aiohttp import web

from coframe.concurrency.retries import RetryPolicy, retry_operation
from coframe.concurrency.tasks import map_in_slices, run_until_first
from coframe.concurrency.timing import HEARTBEAT_INTERVAL_S
from coframe.node.http_buffers import build_reply
from coframe.node.keys.history_checker import Decision, HistoryChecker, build_log_head
from coframe.node.keys.node_keys import NodeKeys
from coframe.node.recovery.pool_log import PoolLog
from coframe.node.rpc import Handler
from coframe.protocol.encoding import Count, Message, decode_message
from coframe.protocol.errors import CoframeError, UnavailableError
from coframe.protocol.pool_log import LogHead
from coframe.protocol.rounds import Revision, RoundRecord, RoundResult
from coframe.protocol.signatures import MessageT, Signed, merge_signatures
from coframe.protocol.trust import TrustRoot
from coframe.storage.metadata import MAX_STALL_S

SIGNATURE_PATHS: dict[type[Any], str] = {
    Revision: "/signatures/revisions",
    RoundResult: "/signatures/results",
    RoundRecord: "/signatures/records",
    LogHead: "/signatures/log-heads",
}
PUBLICATION_HEAD_PATH = "/signatures/next-publication"
PUBLICATION_POLL_S = 25.0

T = TypeVar("T")


class SignatureRequest(Message, Generic[MessageT], frozen=True):
    messages: tuple[MessageT, ...]


class PublicationPoll(Message, frozen=True):
    """Asks for the signed log head as soon as an entry publishes another revision than ``known_revision``."""

    known_revision: Count


def list_cosigners(trust_root: TrustRoot, node_index: int, candidates: Iterable[int]) -> list[int]:
    """Return those of ``candidates`` that have a certified key, and another region than node ``node_index``."""
    key_set = trust_root.chain and trust_root.chain.key_set.message
    own_region = trust_root.get_region(node_index)
    return [
        index
        for index in candidates
        if key_set and key_set.get_node_keys(index) and trust_root.get_region(index) != own_region
    ]


def merge_regions(trust_root: TrustRoot, items: Sequence[Signed[MessageT]]) -> Signed[MessageT]:
    """Raises ``RefusalError`` unless valid keys of the threshold of regions have signed the first item's message."""
    trust_root.verify_message(merged := merge_signatures(items), trust_root.region_threshold)
    return merged


async def request_from_any(node_indices: Collection[int], send_request: Callable[[int], Awaitable[T]]) -> T:
    """Return the first reply. Raises ``UnavailableError`` once every node has failed, or after ``MAX_STALL_S``.

    A node that has failed is asked again while another one is silent.
    """
    errors: dict[int, str] = {}

    def record_error(index: int, error: CoframeError, _: int) -> None:
        errors[index] = str(error)
        if len(errors) == len(node_indices):
            raise error

    policy = RetryPolicy(HEARTBEAT_INTERVAL_S)
    requests = [
        retry_operation(partial(send_request, index), policy, CoframeError, partial(record_error, index))
        for index in node_indices
    ]
    if not requests:
        raise UnavailableError("a second region must sign, but none has an available node with a certified key")
    with suppress(CoframeError, TimeoutError):
        async with asyncio.timeout(MAX_STALL_S):
            return await run_until_first(*requests)
    causes = "; ".join(errors.get(index, f"node {index} did not answer") for index in node_indices)
    raise UnavailableError(f"no second region has signed: {causes}")


class Cosigner:
    """Signs for other nodes what ``checker`` accepts."""

    def __init__(self, keys: NodeKeys, log: PoolLog, checker: HistoryChecker) -> None:
        self._keys, self._log, self._checker = keys, log, checker

    def get_routes(self) -> dict[str, Handler]:
        routes: dict[str, Handler] = {
            path: partial(self._handle_request, message_type) for message_type, path in SIGNATURE_PATHS.items()
        }
        return routes | {PUBLICATION_HEAD_PATH: self._handle_poll}

    async def _handle_request(self, message_type: Any, request: web.Request) -> web.Response:
        messages = decode_message(await request.read(), SignatureRequest[message_type]).messages
        return build_reply(await self.sign_messages(messages))

    async def sign_messages(self, messages: Sequence[Decision]) -> list[Signed[Any]]:
        await self._checker.check_messages(messages)
        return await map_in_slices(self._keys.signer.sign_message, messages)

    async def _handle_poll(self, request: web.Request) -> web.Response:
        known_revision, log = decode_message(await request.read(), PublicationPoll).known_revision, self._log

        def has_publication() -> bool:
            return log.state.is_serving and log.state.pending is not None and log.state.pending.number != known_revision

        if not await log.changes.wait_until(has_publication, PUBLICATION_POLL_S) or log.state.pending is None:
            return build_reply(None)
        head = self._keys.signer.sign_message(build_log_head(self._keys.trust_root.pool_id, log.state))
        return build_reply((log.state.pending.number, head))

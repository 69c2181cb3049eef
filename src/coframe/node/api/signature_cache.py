"""The signatures that an API worker serves. It makes or gathers those of each message once for each key set."""

import asyncio
from collections.abc import Hashable, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

from msgspec.structs import replace

from coframe.concurrency.tasks import Notifier, TaskCache, map_in_slices, run_until_first
from coframe.concurrency.timing import FAILURE_TIMEOUT_S
from coframe.node.control import ControlClient
from coframe.node.keys.cosigning import (
    PUBLICATION_HEAD_PATH,
    PUBLICATION_POLL_S,
    SIGNATURE_PATHS,
    PublicationPoll,
    SignatureRequest,
    list_cosigners,
    merge_regions,
    request_from_any,
)
from coframe.node.keys.history_checker import HistoryChecker
from coframe.node.runtime import NodeRuntime
from coframe.node.state.ledger import Ledger
from coframe.node.state.records import Records
from coframe.node.state.round_view import RoundView
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import CoframeError, RefusalError, UnavailableError
from coframe.protocol.pool_log import LogHead
from coframe.protocol.rounds import Revision, RoundRecord, RoundResult
from coframe.protocol.signatures import Signed

MAX_MESSAGE_COUNT = 1 << 15  # About 50 MB, and half a year of the default rounds' revisions and results.
MAX_REQUEST_COUNT = 16
PUBLICATION_REPLY_TYPE: Any = tuple[int, Signed[LogHead]] | None

DecisionT = TypeVar("DecisionT", Revision, RoundResult, RoundRecord, LogHead)


class SignatureCache:
    def __init__(
        self, runtime: NodeRuntime, ledger: Ledger, view: RoundView, records: Records, control: ControlClient
    ) -> None:
        self._keys, self._settings, self._view, self._control = runtime.keys, runtime.settings, view, control
        self._checker = HistoryChecker(runtime.keys, ledger, view, records)
        self._signed: dict[str, Signed[Any]] = {}  # By the message's hash, oldest first.
        self._requests: TaskCache[Hashable, list[Signed[Any]]] = TaskCache(MAX_REQUEST_COUNT)
        self._publication_heads: dict[int, Signed[LogHead]] = {}  # The newest from each node.
        self._publications = Notifier()

    async def get_signed(self, message: DecisionT) -> Signed[DecisionT]:
        return (await self.list_signed([message]))[0]

    async def list_signed(self, messages: Sequence[DecisionT]) -> list[Signed[DecisionT]]:
        """Return the stored ``messages``, signed by as many regions as a client requires. Results are consecutive."""
        self._keys.require_certified_key()
        version, digests = self._keys.trust_root.trust_version, tuple(map(hash_message, messages))
        cached = [item for item in map(self._signed.get, digests) if item and item.trust_version == version]
        if len(cached) == len(messages):
            return cached
        gathered = await self._requests.get_result((version, digests), partial(self._gather_signatures, messages))
        self._signed.update(zip(digests, gathered, strict=True))
        while len(self._signed) > MAX_MESSAGE_COUNT:
            del self._signed[next(iter(self._signed))]
        return gathered

    async def _gather_signatures(self, messages: Sequence[DecisionT]) -> list[Signed[Any]]:
        trust_root, signer = self._keys.trust_root, self._keys.signer
        if trust_root.region_threshold == 1:
            return await map_in_slices(signer.sign_message, messages)
        if len(messages) == 1 and (stored := self._view.state.find_signed(messages[0])) is not None:
            with suppress(RefusalError):  # A rotation has revoked one of the keys.
                trust_root.verify_message(stored, trust_root.region_threshold)
                return [replace(stored, trust_version=trust_root.trust_version)]
        await self._checker.check_messages(messages)
        own = await map_in_slices(signer.sign_message, messages)
        cosigners = list_cosigners(trust_root, self._settings.node_index, range(self._settings.node_count))
        request = request_from_any(cosigners, partial(self._request_signatures, own))
        if isinstance(messages[0], LogHead):
            return await run_until_first(request, self._wait_for_publication_head(own[0]))
        return await request

    async def _request_signatures(self, own: Sequence[Signed[Any]], node_index: int) -> list[Signed[Any]]:
        request, message_type = SignatureRequest(tuple(item.message for item in own)), type(own[0].message)
        reply_type: Any = list[Signed[message_type]]  # type: ignore[valid-type]
        reply = await self._control.call(node_index, SIGNATURE_PATHS[message_type], reply_type, request)
        if len(reply) != len(own):
            raise UnavailableError(f"node {node_index} signed {len(reply)} messages, expected {len(own)}")
        return await map_in_slices(partial(merge_regions, self._keys.trust_root), list(zip(own, reply, strict=True)))

    async def _wait_for_publication_head(self, own: Signed[Any]) -> list[Signed[Any]]:
        while True:
            for signed in self._publication_heads.values():
                if signed.message == own.message:
                    with suppress(RefusalError):
                        return [merge_regions(self._keys.trust_root, (own, signed))]
            await self._publications.wait_for_change(PUBLICATION_POLL_S)

    async def run(self) -> None:
        """Keep a request waiting in each other region, so that a publication's log head needs no round trip."""
        await run_until_first(*map(self._poll_publications, range(self._settings.node_count)))

    async def _poll_publications(self, node_index: int) -> None:
        known_revision = 0
        while True:
            with suppress(CoframeError, TimeoutError):
                if list_cosigners(self._keys.trust_root, self._settings.node_index, [node_index]):
                    async with asyncio.timeout(PUBLICATION_POLL_S + FAILURE_TIMEOUT_S):
                        poll = PublicationPoll(known_revision)
                        reply = await self._control.call(
                            node_index, PUBLICATION_HEAD_PATH, PUBLICATION_REPLY_TYPE, poll
                        )
                    if reply is not None:
                        known_revision, self._publication_heads[node_index] = reply
                        self._publications.notify()
                    continue
            await asyncio.sleep(FAILURE_TIMEOUT_S)

"""Gets a round's update to the nodes that do not check it, before the sites' downloads fill the links.

Such a node always long-polls the nearest checking node for the next update, on connections that the last one warmed.
The reply needs no trust: blobs are named by their hashes, and a site reads only those that a committed round names.
"""

import asyncio
import math
import time
from contextlib import suppress
from http import HTTPStatus
from typing import NoReturn

import structlog
from aiohttp import web

from coframe.concurrency.tasks import Notifier, run_until_first
from coframe.concurrency.timing import FAILURE_TIMEOUT_S, SLOW_NODE_EXPIRY_S
from coframe.node.control import ControlClient
from coframe.node.http_buffers import build_reply, receive_buffer, send_buffer
from coframe.node.rounds.checking_regions import CheckerSelection
from coframe.node.rounds.peers import Peers
from coframe.node.rpc import Handler
from coframe.node.state.round_view import RoundView
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.encoding import Bytes, Count, Message, decode_message
from coframe.protocol.errors import CoframeError, UnavailableError
from coframe.protocol.health import HealthView
from coframe.storage.blobs import BlobStore
from coframe.storage.blobs.placement import has_distant_regions
from coframe.storage.blobs.scheduling import run_tasks
from coframe.storage.blobs.shared_reader import SharedReader
from coframe.storage.congestion import MIN_LONG_NODE_PATH_S

UPDATE_PART_PATH = "/update-part"
FETCH_UPDATE_PATH = "/fetch-update"
DISTANT_PART_COUNT = 8  # Each part has a connection, and each doubling of them saves a round trip of TCP's slow start.
# A prefetch that takes longer than these round trips and its bytes at this rate gets a second fetch beside it.
PREFETCH_ROUND_TRIP_COUNT = 4
PREFETCH_BYTES_PER_S = 100e6
MIN_FETCH_BYTES_PER_S = 10e6  # Below this, an API worker stops waiting for its core worker.

logger = structlog.get_logger()


class PartRequest(Message, frozen=True):
    round_number: Count
    part_index: Count
    part_count: Count


def is_distant_standby(view: HealthView) -> bool:
    """In one data centre, the copy that follows the first result is as fast as the commit."""
    return bool(view.checking_nodes) and view.node_index not in view.checking_nodes and has_distant_regions(view)


async def read_head_update(blobs: BlobStore, control: ControlClient, update: BlobRef) -> memoryview:
    """For an API worker. On a node that checks nothing, the core worker fetches ``update`` once for all of them."""
    if (content := await blobs.read_local_blob(update)) is not None:
        return content.toreadonly()
    view = blobs.peers.health.view
    if is_distant_standby(view):
        with suppress(CoframeError, TimeoutError):
            async with asyncio.timeout(FAILURE_TIMEOUT_S + update.size / MIN_FETCH_BYTES_PER_S):
                await control.call(view.node_index, FETCH_UPDATE_PATH, type(None), update)
    return await blobs.get(update)


class UpdatePrefetcher:
    def __init__(
        self, blobs: BlobStore, control: ControlClient, peers: Peers, checkers: CheckerSelection, view: RoundView
    ) -> None:
        self._blobs, self._control, self._peers, self._checkers, self._view = blobs, control, peers, checkers, view
        self._offers: dict[int, Bytes] = {}  # The first update that this node has computed, by round.
        self._prefetched: BlobRef | None = None
        self._expected_at = -math.inf  # When the prefetch whose bytes are arriving should end.
        self._changes = Notifier()
        self._reader = SharedReader(self._fetch_update, 2)

    def get_routes(self) -> dict[str, Handler]:
        return {UPDATE_PART_PATH: self._handle_part, FETCH_UPDATE_PATH: self._handle_fetch}

    def offer_update(self, round_number: int, update: Bytes) -> None:
        """``update`` is not validated yet. If the round publishes another, the other nodes fetch that one too."""
        if self._offers.setdefault(round_number, update) is update:
            asyncio.get_running_loop().call_later(FAILURE_TIMEOUT_S, self._offers.pop, round_number, None)
            self._changes.notify()

    async def read_update(self, update: BlobRef) -> memoryview:
        """Like ``BlobStore.get``, but all callers share one fetch, or the prefetch."""
        if (content := await self._reader.read_blob(update)) is None:
            raise UnavailableError(f"no node has the update {update.digest}")
        return content

    async def run(self) -> NoReturn:
        while True:
            round_number = self._view.state.ended_round_number + 1
            await run_until_first(self._follow_checkers(round_number), self._wait_for_end(round_number))

    async def _wait_for_end(self, round_number: int) -> None:
        await self._view.changes.wait_until(lambda: self._view.state.ended_round_number >= round_number)
        await self._changes.wait_until(lambda: math.isinf(self._expected_at), SLOW_NODE_EXPIRY_S)

    async def _follow_checkers(self, round_number: int) -> None:
        while self._prefetched is None or self._prefetched.round_number != round_number:
            if not is_distant_standby(health := self._peers.get_health_view()):
                await self._checkers.changes.wait_for_change(FAILURE_TIMEOUT_S)
                continue
            try:
                await run_until_first(
                    self._prefetch_update(round_number, health), self._checkers.wait_for_other_nodes()
                )
            except (CoframeError, TimeoutError):  # Meanwhile ``read_update`` can fetch it from any node.
                await asyncio.sleep(FAILURE_TIMEOUT_S)
        await asyncio.Future()

    async def _prefetch_update(self, round_number: int, health: HealthView) -> None:
        """Return without an update if the source has computed none within ``SLOW_NODE_EXPIRY_S``."""
        source_index = min(health.checking_nodes, key=health.get_round_trip_s)
        max_size = self._view.state.head.weights.size
        round_trip_s = health.get_round_trip_s(source_index)
        parts: list[Bytes] = [b""] * (DISTANT_PART_COUNT if round_trip_s >= MIN_LONG_NODE_PATH_S else 1)
        part_durations_s: list[float] = []

        async def fetch_part(part_index: int) -> None:
            request = PartRequest(round_number, part_index, len(parts))
            async with self._control.open_reply(source_index, UPDATE_PART_PATH, request, is_update=True) as response:
                if (size := (response.content_length or 0) * len(parts)) > max_size:
                    raise UnavailableError(f"node {source_index} sends {size} bytes, expected at most {max_size}")
                if size:
                    duration_s = PREFETCH_ROUND_TRIP_COUNT * round_trip_s + size / PREFETCH_BYTES_PER_S
                    self._expected_at = time.monotonic() + duration_s
                    began_at = time.monotonic()
                    parts[part_index] = await receive_buffer(response)
                    part_durations_s.append(round(time.monotonic() - began_at, 2))

        started_at = time.monotonic()
        try:
            async with asyncio.timeout(2 * SLOW_NODE_EXPIRY_S):
                await run_tasks(map(fetch_part, range(len(parts))))
            if all(parts):
                self._prefetched = await self._blobs.put_local(BlobKind.REVISION, round_number, b"".join(parts))
                logger.info("update_prefetched", round=round_number, source=source_index, parts_s=part_durations_s)
            elif time.monotonic() - started_at < FAILURE_TIMEOUT_S:
                raise UnavailableError(f"node {source_index} has sent an empty part of the update")
        finally:
            self._expected_at = -math.inf
            self._changes.notify()

    async def _fetch_update(self, update: BlobRef) -> memoryview:
        async def read_prefetched() -> memoryview:
            await self._changes.wait_until(lambda: self._prefetched == update)
            return await self._blobs.get(update)

        if (remaining_s := self._expected_at - time.monotonic()) > 0:
            await self._changes.wait_until(lambda: math.isinf(self._expected_at), remaining_s)
        if self._prefetched == update:
            return await self._blobs.get(update)
        return await run_until_first(self._blobs.get(update), read_prefetched())

    async def _handle_part(self, request: web.Request) -> web.StreamResponse:
        part = decode_message(await request.read(), PartRequest)
        if not await self._changes.wait_until(lambda: part.round_number in self._offers, SLOW_NODE_EXPIRY_S):
            return web.Response(status=HTTPStatus.NO_CONTENT)
        update = memoryview(self._offers[part.round_number])
        start, end = (len(update) * index // part.part_count for index in (part.part_index, part.part_index + 1))
        return await send_buffer(request, update[start:end])

    async def _handle_fetch(self, request: web.Request) -> web.StreamResponse:
        await self.read_update(decode_message(await request.read(), BlobRef))
        return build_reply(None)

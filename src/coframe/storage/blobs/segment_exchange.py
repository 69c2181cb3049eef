"""Moves the segments of unfinished uploads between nodes, so that an upload resumes on any node.

The receiving node copies each segment to a mirror on its nearest peer. A node that continues an upload fetches nothing
until it has received the last byte. So a segment moves at most twice, however often the connection breaks.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from coframe.concurrency.tasks import map_concurrently, start_task
from coframe.concurrency.timing import FAILURE_TIMEOUT_S
from coframe.protocol.blobs import BlobRef
from coframe.protocol.errors import Reason, RefusalError
from coframe.storage.blobs.file_io import run_disk_task
from coframe.storage.blobs.messages import (
    DiscardUpload,
    ListSegments,
    MirroredPrefix,
    MirrorSegment,
    Ping,
    ReadSegment,
    Reply,
)
from coframe.storage.blobs.peers import PeerGroup
from coframe.storage.blobs.placement import list_bypassed_peers
from coframe.storage.blobs.segments import Segment, get_prefix_size, select_prefix
from coframe.storage.blobs.space import WriteClass
from coframe.storage.blobs.upload_scheduler import Permit, Priority, UploadScheduler
from coframe.storage.blobs.working_copies import WorkingCopies

# A slow minority must not delay every failover. Its replies may take this much more than twice a majority's time.
LAST_REPLY_GRACE_S = 0.25
CONCURRENT_FETCH_COUNT = 32


class SegmentExchange:
    """The state that all uploads of one process share."""

    def __init__(self, peers: PeerGroup, working_copies: WorkingCopies) -> None:
        self.peers = peers
        self.working_copies = working_copies
        self.mirror_tasks: set[asyncio.Task[None]] = set()
        self._scheduler = UploadScheduler()

    async def close(self) -> None:
        for task in self.mirror_tasks:
            task.cancel()
        await asyncio.gather(*self.mirror_tasks, return_exceptions=True)

    @asynccontextmanager
    async def reserve_memory(self, segment: Segment, priority: Priority) -> AsyncIterator[None]:
        """Bound the bytes of all segments in flight."""
        permit = Permit(self._scheduler, priority, segment.size)
        try:
            await permit.acquire()
            yield
        finally:
            permit.release()

    async def get_offset(self, upload_key: str) -> int:
        """Return how many bytes from the start of the upload the nodes hold between them."""
        loop, replies = asyncio.get_running_loop(), dict[int, Reply]()
        started_at, nodes = loop.time(), self._list_source_nodes()
        round_trips_s = {index: self.peers.health.view.get_round_trip_s(index) for index in nodes}

        def record_replies(current: dict[int, Reply]) -> bool:
            replies.update(current)
            if len(replies) > self.peers.fault_tolerance:
                link_s = max((round_trips_s[index] for index in nodes if index not in replies), default=0)
                reply_s = max(loop.time() - started_at, link_s)
                timeout.reschedule(started_at + min(2 * reply_s + LAST_REPLY_GRACE_S, FAILURE_TIMEOUT_S))
            return False

        with suppress(TimeoutError):
            async with asyncio.timeout(FAILURE_TIMEOUT_S) as timeout:
                replies |= await self.peers.query_nodes(ListSegments(upload_key), nodes, record_replies)
        return get_prefix_size(select_prefix(_list_holders(replies)))

    async def fetch_missing_segments(self, upload_key: str, blob: BlobRef, write_class: WriteClass) -> None:
        """Return once this node has all of the upload. The refusal for a gap is ``OFFSET_MISMATCH``."""
        tried: set[tuple[int, Segment]] = set()
        local: list[tuple[int | None, Segment]]

        def select_sources(replies: dict[int, Reply]) -> list[tuple[int | None, Segment]]:
            return select_prefix([*local, *(holder for holder in _list_holders(replies) if holder not in tried)])

        def is_complete(replies: dict[int, Reply]) -> bool:
            return get_prefix_size(select_sources(replies)) >= blob.size

        async def fetch_segment(holder: tuple[int, Segment]) -> None:
            node_index, segment = holder
            tried.add(holder)
            async with self.reserve_memory(segment, Priority.STARTED_PAYLOAD):
                try:
                    _, data = await self.peers.send_request(node_index, ReadSegment(upload_key, segment))
                except RefusalError:
                    return
                if segment.has_content(data):
                    store_range = self.working_copies.store_range
                    await run_disk_task(store_range, upload_key, blob, segment.start, data, write_class)

        while True:
            local = [(None, segment) for segment in await run_disk_task(self.working_copies.list_segments, upload_key)]
            if is_complete({}):
                return
            replies = await self.peers.query_nodes(ListSegments(upload_key), self._list_source_nodes(), is_complete)
            sources = select_sources(replies)
            if (offset := get_prefix_size(sources)) < blob.size:
                message = f"the reachable nodes have the upload up to offset {offset}, expected {blob.size}"
                raise RefusalError(Reason.OFFSET_MISMATCH, message)
            holders = [(node_index, segment) for node_index, segment in sources if node_index is not None]
            await map_concurrently(fetch_segment, holders, CONCURRENT_FETCH_COUNT)

    async def discard_upload(self, upload_key: str) -> None:
        await self.peers.query_nodes(DiscardUpload(upload_key), timeout_s=FAILURE_TIMEOUT_S)

    def _list_source_nodes(self) -> list[int]:
        """A site sends its bytes again sooner than a congested link delivers them."""
        return sorted(set(range(self.peers.node_count)) - list_bypassed_peers(self.peers.health.view))


class Mirror:
    """Copies one stream's segments to a peer, in the background. A failure costs only a repeated upload."""

    def __init__(self, exchange: SegmentExchange, upload_key: str, blob: BlobRef) -> None:
        self.unsent_segments: list[Segment] = []
        self._exchange = exchange
        self._peers = exchange.peers
        self._upload_key = upload_key
        self._blob = blob
        self._failed_nodes = {self._peers.node_index}
        self._stored_segments: list[tuple[int, Segment]] = []  # With the node that has acknowledged each.
        self._selection: asyncio.Task[int | None] | None = None

    def get_prefix(self, node_index: int) -> MirroredPrefix | None:
        """Return the start of the upload that the node has acknowledged, if any."""
        size = get_prefix_size(select_prefix([item for item in self._stored_segments if item[0] == node_index]))
        return MirroredPrefix(self._upload_key, size) if size else None

    def send_segments(self) -> None:
        segments, self.unsent_segments = self.unsent_segments, []
        for segment in segments if self._peers.node_count > 1 else ():
            task = start_task(self._send_segment(segment))
            self._exchange.mirror_tasks.add(task)
            task.add_done_callback(self._exchange.mirror_tasks.discard)

    async def _send_segment(self, segment: Segment) -> None:
        exchange, request = self._exchange, MirrorSegment(self._upload_key, self._blob, segment)
        while True:
            self._selection = self._selection or start_task(self._select_nearest_node())
            if (node_index := await self._selection) is None:
                return
            async with exchange.reserve_memory(segment, Priority.NEW_PAYLOAD):
                # This raises once the upload is complete or discarded.
                data = await run_disk_task(exchange.working_copies.read_segment, self._upload_key, segment)
                with suppress(RefusalError):
                    await self._peers.send_request(node_index, request, data)
                    self._stored_segments.append((node_index, segment))
                    return
            if node_index not in self._failed_nodes:
                self._failed_nodes.add(node_index)
                self._selection = None

    async def _select_nearest_node(self) -> int | None:
        """Return the first healthy peer to answer, which is in this node's region if the region has another node."""
        nodes = set(self._peers.list_live_nodes()) - self._failed_nodes
        healthy_nodes = [node for node in nodes if not self._peers.health.is_avoided(node)]
        return next(iter(await self._peers.query_nodes(Ping(), healthy_nodes, bool)), None)


def _list_holders(replies: dict[int, Reply]) -> list[tuple[int, Segment]]:
    """The result is in the order of the replies, so the nearest holder is first."""
    return [(node_index, segment) for node_index, reply in replies.items() for segment in reply.segments]

"""A slow download of the update gets a second stream, from another region's node and from the update's end.

The two streams meet wherever their rates take them, so the client needs no estimate of a node or a link.
"""

import asyncio
import math
import random
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress

from blake3 import blake3

from coframe.client.attempt import Attempt
from coframe.client.connection import Connection
from coframe.client.node_order import SIMILAR_ROUND_TRIP_S
from coframe.client.requests import Request
from coframe.concurrency.tasks import run_until_first
from coframe.protocol.api import REVERSED_BLOCK_SIZE, format_reversed_target
from coframe.protocol.blobs import BlobRef
from coframe.protocol.errors import CoframeError, IntegrityError

FIRST_SAMPLE_DELAY_S = 0.25  # For the request's round trip and the first of TCP's slow start.
SAMPLE_INTERVAL_S = 0.5
# A second stream gains nothing unless the first needs this long, and these round trips to the second node, to finish.
MIN_REMAINING_S, SETUP_ROUND_TRIP_COUNT = 0.6, 5
MAX_DOWNLINK_FRACTION = 0.7  # Of the client's bandwidth cap. Above it, a second stream gains nothing.
# The second stream ends unless it raises the total rate by this factor, because the site's own link is then the limit.
MIN_GAIN_FACTOR = 1.15
GAIN_INTERVAL_S = 1.0


class BlobPrefix:
    """The bytes of a blob that have arrived in order."""

    def __init__(self, blob: BlobRef, write_chunk: Callable[[int, bytes], None]) -> None:
        self.blob, self.size, self.hasher = blob, 0, blake3()
        self._write_chunk = write_chunk

    def append_chunk(self, chunk: bytes) -> None:
        if self.size + len(chunk) > self.blob.size:
            raise IntegrityError(f"the node sent more than the {self.blob.size} bytes of blob {self.blob.digest}")
        self.hasher.update(chunk)
        self._write_chunk(self.size, chunk)
        self.size += len(chunk)

    def verify_hash(self) -> None:
        if (digest := self.hasher.hexdigest()) != self.blob.digest:
            raise IntegrityError(f"the downloaded blob has hash {digest}, expected {self.blob.digest}")


def select_second_node(connection: Connection, remaining_s: float) -> int | None:
    """Return a node of another tier that is near enough, if any. Those of the same tier share the first node's links.

    The sites spread over all such nodes, and more go to the nearer ones.
    """
    monitor, weights = connection.monitor, {}
    for tier in monitor.distances.tiers:
        for index in () if connection.node_index in tier or max(tier) >= len(connection.node_urls) else tier:
            round_trip_s = max(SIMILAR_ROUND_TRIP_S, monitor.distances.get_round_trip_s(index))
            is_usable = not (monitor.is_suspected(index) or monitor.is_avoided(index))
            if is_usable and remaining_s > MIN_REMAINING_S + SETUP_ROUND_TRIP_COUNT * round_trip_s:
                weights[index] = 1 / round_trip_s
    return random.choices(list(weights), list(weights.values()))[0] if weights else None


class ReverseDownload:
    """An error or wrong bytes of the second node cost nothing: the first stream continues until the hash matches."""

    def __init__(self, connection: Connection, prefix: BlobPrefix) -> None:
        self._connection, self._prefix = connection, prefix
        self._blocks: deque[bytes] = deque()  # The complete ones, in the blob's order.
        self._start = prefix.blob.size  # The offset of the first of them.
        self._buffer = bytearray()
        self._is_wrong = False
        self._is_complete = asyncio.Event()
        self._has_begun = False

    def check_completion(self) -> None:
        """Call it whenever the prefix has grown."""
        if self._blocks and self._start <= self._prefix.size and not self._is_complete.is_set():
            hasher = self._prefix.hasher.copy()
            for chunk in self.list_missing_chunks():
                hasher.update(chunk)
            if hasher.hexdigest() == self._prefix.blob.digest:
                self._is_complete.set()
            else:
                self._blocks, self._start, self._is_wrong = deque(), self._prefix.blob.size, True

    def list_missing_chunks(self) -> list[bytes]:
        """Return the bytes after the prefix, once the streams have met."""
        chunks, offset = [], self._start
        for block in self._blocks:
            if offset + len(block) > self._prefix.size:
                chunks.append(block[max(0, self._prefix.size - offset) :])
            offset += len(block)
        return chunks

    async def wait_for_completion(self) -> None:
        """Return once the prefix and ``list_missing_chunks`` have the blob's hash."""
        download = asyncio.create_task(self._download_if_slow())
        try:
            await self._is_complete.wait()
        finally:
            download.cancel()
            await asyncio.wait([download])
            if not download.cancelled():
                download.result()

    async def _measure_rate(self, duration_s: float) -> float:
        """Return the bytes a second of both streams."""
        started_at, missing_size = time.monotonic(), self._start - self._prefix.size
        await asyncio.sleep(duration_s)
        return (missing_size - (self._start - self._prefix.size)) / (time.monotonic() - started_at)

    async def _download_if_slow(self) -> None:
        max_rate = MAX_DOWNLINK_FRACTION * (self._connection.options.link.downlink.bytes_per_s or math.inf)
        await asyncio.sleep(FIRST_SAMPLE_DELAY_S)
        while True:
            rate = await self._measure_rate(SAMPLE_INTERVAL_S)
            remaining_s = (self._start - self._prefix.size) / rate if rate else math.inf
            if rate < max_rate and (node_index := select_second_node(self._connection, remaining_s)) is not None:
                break
        attempt = Attempt(self._connection, node_index, self._connection.node_urls[node_index])
        request = Request("GET", format_reversed_target(self._prefix.blob), receive_chunk=self._receive_chunk)
        with suppress(CoframeError):
            await run_until_first(attempt.send_download(request), self._wait_for_no_gain(rate))

    async def _wait_for_no_gain(self, first_rate: float) -> None:
        rate = first_rate
        while not self._has_begun:
            first_rate, rate = rate, await self._measure_rate(SAMPLE_INTERVAL_S)
        while await self._measure_rate(GAIN_INTERVAL_S) >= MIN_GAIN_FACTOR * first_rate:
            pass

    def _receive_chunk(self, chunk: bytes) -> None:
        self._has_begun = True
        if self._is_wrong:
            raise IntegrityError(f"the two streams of blob {self._prefix.blob.digest} have another hash")
        if self._start <= self._prefix.size:
            return
        self._buffer += chunk
        while self._start and len(self._buffer) >= (size := min(REVERSED_BLOCK_SIZE, self._start)):
            self._blocks.appendleft(bytes(self._buffer[:size]))
            self._start -= size
            del self._buffer[:size]
        self.check_completion()

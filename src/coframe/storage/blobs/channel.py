"""Pipelined requests on one connection to a peer.

Under packet loss, more connections make a burst slower (``journal/data-path.md``).
"""

import asyncio
import itertools
from collections.abc import Callable

import msgspec

from coframe.storage.blobs.connection import STAGING_SIZE, Connection
from coframe.storage.blobs.messages import Hello, Reply, Request
from coframe.storage.blobs.options import PeerNetwork
from coframe.storage.tls import connect_protocol

_REPLY_DECODER = msgspec.msgpack.Decoder(Reply)


class Channel:
    """Connects when it is created, and never reconnects. Once it has failed, every request raises ``OSError``."""

    def __init__(self, network: PeerNetwork, node_index: int, on_reply: Callable[[], None]) -> None:
        self._on_reply = on_reply
        self._connection: Connection | None = None
        self._error: OSError | None = None
        self._acknowledged_bytes = 0
        self._request_ids = itertools.count(1)
        self._replies: dict[int, asyncio.Future[tuple[Reply, memoryview] | OSError]] = {}
        self._unsent_frames: dict[int, tuple[Request, memoryview]] = {}
        self._reader = asyncio.create_task(self._read_replies(network, node_index))

    @property
    def is_closed(self) -> bool:
        return self._error is not None

    @property
    def pending_count(self) -> int:
        return len(self._replies)

    def take_acknowledged_bytes(self) -> int:
        """Return how many bytes the peer's TCP has acknowledged since the previous call."""
        previous_count = self._acknowledged_bytes
        if self._connection is not None and not self._connection.is_closed:
            self._acknowledged_bytes = max(previous_count, self._connection.count_acknowledged_bytes())
        return self._acknowledged_bytes - previous_count

    async def send_request(self, request: Request, body: memoryview) -> tuple[Reply, memoryview]:
        if self._error is not None:
            raise ConnectionResetError(*self._error.args)
        request_id = next(self._request_ids)
        self._replies[request_id] = asyncio.get_running_loop().create_future()
        try:
            if self._connection is None:
                self._unsent_frames[request_id] = request, body
            else:
                self._connection.write_frame(request_id, request, body)
            result = await self._replies[request_id]
        except asyncio.CancelledError:
            # On a slow link, chunks that nobody awaits would delay etcd and the heartbeats for many seconds.
            if len(body) > STAGING_SIZE and self.pending_count == 1:
                self.close(ConnectionAbortedError("every request was cancelled"))
            raise
        finally:
            del self._replies[request_id]
            self._unsent_frames.pop(request_id, None)
        if isinstance(result, OSError):
            raise type(result)(*result.args)  # A shared exception would keep every waiter's buffers alive.
        return result

    def close(self, error: OSError) -> None:
        """Fail the pending requests with ``error``."""
        self._error = self._error or error
        self._reader.cancel()
        if self._connection is not None:
            self._connection.close()
        for reply in self._replies.values():
            if not reply.done():
                reply.set_result(error)

    async def _read_replies(self, network: PeerNetwork, node_index: int) -> None:
        try:
            host, port = network.all_addresses[node_index]
            self._connection = await connect_protocol(Connection(), host, port, network.client_ssl_context)
            self._connection.write_frame(0, Hello(network.token, node_index, network.node_index))
            for request_id in list(self._unsent_frames):
                self._connection.write_frame(request_id, *self._unsent_frames.pop(request_id))
            while True:
                self._deliver_reply(*await self._connection.read_frame(_REPLY_DECODER))
        except OSError as error:
            self.close(error)

    def _deliver_reply(self, request_id: int, header: Reply, body: memoryview) -> None:
        self._on_reply()
        if (reply := self._replies.get(request_id)) is not None and not reply.done():
            reply.set_result((header, body))

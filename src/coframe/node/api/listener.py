"""Accepts waiting connections in batches. ``journal/upload-scheduler.md`` has the measurements.

libuv accepts one connection in each iteration of the event loop. An iteration of a saturated worker takes tens of
milliseconds, so the sites that leave a failed node would wait for seconds behind those that are already connected.
"""

import asyncio
import os
import resource
import select
import socket
from collections import OrderedDict, deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from coframe.concurrency.tasks import start_task
from coframe.storage.congestion import measure_receive_idle_time

ACCEPT_BATCH_SIZE = 16  # Their handshakes delay the established connections by about 40 ms.
OVERLOADED_BATCH_SIZE = 2
MAX_QUEUE_SIZE = 4096  # Each holds a file descriptor. Further ones wait in the kernel's queue.
DESCRIPTORS_PER_QUEUED_CONNECTION = 4  # The queue takes at most a quarter of RLIMIT_NOFILE.
MAX_SHED_COUNT = 1024  # In one batch. Each takes about 10 microseconds.
MAX_QUEUE_TIME_S = 4.0  # Well below the 10 s after which a site abandons a probe.


def _is_closed_by_peer(connection: socket.socket) -> bool:
    """Return whether the peer has sent FIN or RST, even if its TLS ClientHello is still unread."""
    poller = select.poll()
    poller.register(connection, select.POLLRDHUP)
    return bool(poller.poll(0))


class _AddressQueue:
    """Round robin over the source addresses, and first in, first out for each. No key is known before a handshake."""

    def __init__(self) -> None:
        self._connections: OrderedDict[str, deque[socket.socket]] = OrderedDict()
        self.size = 0

    def add_connection(self, connection: socket.socket, host: str) -> None:
        self._connections.setdefault(host, deque()).append(connection)
        self.size += 1

    def pop_connection(self) -> socket.socket:
        host, connections = self._connections.popitem(last=False)
        if len(connections) > 1:
            self._connections[host] = connections
        self.size -= 1
        return connections.popleft()


@contextmanager
def accept_in_batches(
    listener_descriptor: int,
    create_protocol: Callable[[], asyncio.BaseProtocol],
    is_overloaded: Callable[[], bool] = lambda: False,
    has_tls: bool = True,
    on_expiry: Callable[[], None] = lambda: None,
    is_flooded: Callable[[], bool] = lambda: False,
) -> Iterator[None]:
    """Accept from a server's socket beside the server itself, which still handles a lack of file descriptors.

    A connection gets no handshake if its client has closed it, or if it has waited for MAX_QUEUE_TIME_S. Otherwise the
    queue would grow to the clients' timeout, and every handshake would be for a client that is about to give up.
    While ``is_overloaded``, a batch is small: a site whose probe times out would need another handshake.
    While ``is_flooded``, it is one connection, since most handshakes only delay the members.
    Without TLS nothing is shed: there is no handshake to save, and a closed connection can hold a part of an upload.
    """
    loop, queue = asyncio.get_running_loop(), _AddressQueue()
    next_batch: asyncio.Handle | None = None
    descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    max_queue_size = min(MAX_QUEUE_SIZE, descriptor_limit // DESCRIPTORS_PER_QUEUED_CONNECTION)

    def start_batch() -> None:
        nonlocal next_batch
        started_count, shed_count = 0, 0
        batch_size = 1 if is_flooded() else OVERLOADED_BATCH_SIZE if is_overloaded() else ACCEPT_BATCH_SIZE
        while queue.size and started_count < batch_size and shed_count < MAX_SHED_COUNT:
            connection = queue.pop_connection()
            if is_expired := has_tls and measure_receive_idle_time(connection) > MAX_QUEUE_TIME_S:
                on_expiry()
            if is_expired or (has_tls and _is_closed_by_peer(connection)):
                connection.close()
                shed_count += 1
            else:
                start_task(loop.connect_accepted_socket(create_protocol, connection))
                started_count += 1
        next_batch = loop.call_soon(start_batch) if queue.size else None

    def accept_connections(listener: socket.socket) -> None:
        with suppress(OSError):
            for _ in range(min(MAX_SHED_COUNT, max_queue_size - queue.size)):
                connection, address = listener.accept()
                queue.add_connection(connection, address[0])
        if next_batch is None:
            start_batch()

    with socket.socket(fileno=os.dup(listener_descriptor)) as listener:
        listener.setblocking(False)
        loop.add_reader(listener.fileno(), accept_connections, listener)
        try:
            yield
        finally:
            loop.remove_reader(listener.fileno())
            if next_batch is not None:
                next_batch.cancel()
            while queue.size:
                queue.pop_connection().close()

"""Accepts waiting connections in batches. ``journal/upload-scheduler.md`` has the measurements.

libuv accepts one connection in each iteration of the event loop. An iteration of a saturated worker takes tens of
milliseconds, so the sites that leave a failed node would wait for seconds behind those that are already connected.
"""

import asyncio
import os
import select
import socket
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from coframe.concurrency.tasks import start_task
from coframe.storage.congestion import measure_receive_idle_time

ACCEPT_BATCH_SIZE = 16  # Their handshakes delay the established connections by about 40 ms.
MAX_SHED_COUNT = 1024  # In one batch. Each takes about 10 microseconds.
MAX_QUEUE_TIME_S = 4.0  # Well below the 10 s after which a site abandons a probe.


def _is_closed_by_peer(connection: socket.socket) -> bool:
    """Return whether the peer has sent FIN or RST, even if its TLS ClientHello is still unread."""
    poller = select.poll()
    poller.register(connection, select.POLLRDHUP)
    return bool(poller.poll(0))


@contextmanager
def accept_in_batches(
    listener_descriptor: int,
    create_protocol: Callable[[], asyncio.BaseProtocol],
    is_overloaded: Callable[[], bool] = lambda: False,
    has_tls: bool = True,
    on_expiry: Callable[[], None] = lambda: None,
) -> Iterator[None]:
    """Accept from a server's socket beside the server itself, which still handles a lack of file descriptors.

    A connection gets no handshake if its client has closed it, or if it has waited for MAX_QUEUE_TIME_S. Otherwise the
    queue would grow to the clients' timeout, and every handshake would be for a client that is about to give up.
    While ``is_overloaded``, a batch is one connection: a site whose probe times out would need another handshake.
    Without TLS nothing is shed: there is no handshake to save, and a closed connection can hold a part of an upload.
    """
    loop = asyncio.get_running_loop()

    def accept_batch(listener: socket.socket) -> None:
        accepted_count, shed_count, batch_size = 0, 0, 1 if is_overloaded() else ACCEPT_BATCH_SIZE
        with suppress(OSError):
            while accepted_count < batch_size and shed_count < MAX_SHED_COUNT:
                connection, _address = listener.accept()
                if is_expired := has_tls and measure_receive_idle_time(connection) > MAX_QUEUE_TIME_S:
                    on_expiry()
                if is_expired or (has_tls and _is_closed_by_peer(connection)):
                    connection.close()
                    shed_count += 1
                else:
                    start_task(loop.connect_accepted_socket(create_protocol, connection))
                    accepted_count += 1

    with socket.socket(fileno=os.dup(listener_descriptor)) as listener:
        listener.setblocking(False)
        loop.add_reader(listener.fileno(), accept_batch, listener)
        try:
            yield
        finally:
            loop.remove_reader(listener.fileno())

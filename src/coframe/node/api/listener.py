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

ACCEPT_BATCH_SIZE = 16  # Their handshakes delay the established connections by about 40 ms.
MAX_SHED_COUNT = 1024  # In one batch. Each takes about 10 microseconds.


def _is_closed_by_peer(connection: socket.socket) -> bool:
    """Return whether the peer has sent FIN or RST, even if its TLS ClientHello is still unread."""
    poller = select.poll()
    poller.register(connection, select.POLLRDHUP)
    return bool(poller.poll(0))


@contextmanager
def accept_in_batches(listener_descriptor: int, create_protocol: Callable[[], asyncio.BaseProtocol]) -> Iterator[None]:
    """Accept from a server's socket beside the server itself, which still handles a lack of file descriptors.

    A connection whose client gave up in the accept queue gets no handshake. Otherwise a queue that is longer than the
    clients' timeout would never drain, since every handshake would be for a closed connection.
    """
    loop = asyncio.get_running_loop()

    def accept_batch(listener: socket.socket) -> None:
        accepted_count = shed_count = 0
        with suppress(OSError):
            while accepted_count < ACCEPT_BATCH_SIZE and shed_count < MAX_SHED_COUNT:
                connection, _address = listener.accept()
                if _is_closed_by_peer(connection):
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

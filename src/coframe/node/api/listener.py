"""Accepts waiting connections in batches. ``journal/upload-scheduler.md`` has the measurements.

libuv accepts one connection in each iteration of the event loop. An iteration of a saturated worker takes tens of
milliseconds, so the sites that leave a failed node would wait for seconds behind those that are already connected.
"""

import asyncio
import os
import socket
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from coframe.concurrency.tasks import start_task

ACCEPT_BATCH_SIZE = 16  # Their handshakes delay the established connections by about 40 ms.


@contextmanager
def accept_in_batches(listener_descriptor: int, create_protocol: Callable[[], asyncio.BaseProtocol]) -> Iterator[None]:
    """Accept from a server's socket beside the server itself, which still handles a lack of file descriptors."""
    loop = asyncio.get_running_loop()

    def accept_batch(listener: socket.socket) -> None:
        with suppress(OSError):
            for _ in range(ACCEPT_BATCH_SIZE):
                connection, _address = listener.accept()
                start_task(loop.connect_accepted_socket(create_protocol, connection))

    with socket.socket(fileno=os.dup(listener_descriptor)) as listener:
        listener.setblocking(False)
        loop.add_reader(listener.fileno(), accept_batch, listener)
        try:
            yield
        finally:
            loop.remove_reader(listener.fileno())

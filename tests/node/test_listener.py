import asyncio
import socket
from contextlib import ExitStack

import uvloop

from coframe.node.api.listener import accept_in_batches

CONNECTION_COUNT = 100


def test_waiting_connections_are_accepted_within_few_iterations_of_the_event_loop():
    transports = []

    class Protocol(asyncio.Protocol):
        def connection_made(self, transport):
            transports.append(transport)

    async def count_iterations():
        server = await asyncio.get_running_loop().create_server(Protocol, "127.0.0.1", 0, backlog=2 * CONNECTION_COUNT)
        (listener,), iteration_count = server.sockets, 0
        with ExitStack() as stack:
            stack.enter_context(accept_in_batches(listener.fileno(), Protocol))
            for _ in range(CONNECTION_COUNT):
                stack.enter_context(socket.create_connection(listener.getsockname()))
            while len(transports) < CONNECTION_COUNT:
                iteration_count += 1
                await asyncio.sleep(0)
        for closable in (server, *transports):
            closable.close()
        return iteration_count

    assert uvloop.run(count_iterations()) < CONNECTION_COUNT / 4

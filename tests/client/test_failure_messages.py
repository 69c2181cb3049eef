"""The error of a command that reaches no node."""

import socket
from contextlib import ExitStack

import pytest

from coframe.client.connection import CLOSED_PORT_ADVICE
from coframe.client.credentials import Credentials
from coframe.client.transport import ClientOptions, PoolClient
from coframe.protocol.errors import UnavailableError
from coframe.protocol.members import PoolIdentity
from coframe.protocol.signatures import SigningKey


async def test_refused_connections_give_one_cause_and_the_advice() -> None:
    with ExitStack() as stack:
        closed_ports = [stack.enter_context(socket.socket()) for _ in range(2)]
        for item in closed_ports:
            item.bind(("127.0.0.1", 0))
        urls = sorted(f"http://127.0.0.1:{item.getsockname()[1]}" for item in closed_ports)
        credentials = Credentials(PoolIdentity("0" * 64, tuple(urls), None), "admin", SigningKey(bytes(32)))
        async with PoolClient(credentials, ClientOptions(retry_timeout_s=0.3)) as client:
            with pytest.raises(UnavailableError) as error:
                await client.get_head()
    assert error.value.message.endswith(f"({', '.join(urls)}: the connection was refused). {CLOSED_PORT_ADVICE}")

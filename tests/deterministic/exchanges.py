"""HTTP without sockets: the parts of aiohttp's requests and responses that the nodes and the sites' client use."""

import asyncio
import traceback
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Self

from aiohttp import web
from multidict import CIMultiDict

from tests.deterministic.loop import PROCESS, Process
from tests.deterministic.world import World


class Listener:
    """A port of one process. The kernel refuses or resets its connections once the process has died."""

    def __init__(self, world: World, process: Process, handle: Callable[["Exchange"], Awaitable[web.Response]]) -> None:
        self.world = world
        self.process = process
        self.handle = handle
        self.exchanges: dict[Exchange, None] = {}

    def reset_connections(self) -> None:
        for exchange in self.exchanges:
            exchange.send_reply(None)


class _Content:
    """A body that arrives in one piece."""

    def __init__(self, data: bytes, arrives_at: float = 0.0) -> None:
        self._data = data
        self._arrives_at = arrives_at

    def at_eof(self) -> bool:
        return not self._data

    async def readany(self) -> bytes:
        if (remaining_s := self._arrives_at - asyncio.get_running_loop().time()) > 0:
            await asyncio.sleep(remaining_s)
        data, self._data = self._data, b""
        return data

    async def readchunk(self) -> tuple[bytes, bool]:
        return await self.readany(), True

    async def iter_chunks(self):
        yield await self.readchunk()


class SlowContent(_Content):
    """A body whose bytes arrive one by one over ``duration_s``."""

    def __init__(self, data: bytes, duration_s: float) -> None:
        self._interval_s = duration_s / max(1, len(data))
        super().__init__(data, asyncio.get_running_loop().time() + self._interval_s)

    async def readany(self) -> bytes:
        while (remaining_s := self._arrives_at - asyncio.get_running_loop().time()) > 0:
            await asyncio.sleep(min(remaining_s, 1.0) + 1e-6)
        data, self._data = self._data[:1], self._data[1:]
        self._arrives_at += self._interval_s
        return data


class Reply:
    def __init__(self, response: web.Response) -> None:
        self._body = bytes(response.body or b"")
        self.status, self.headers, self.content_length = response.status, response.headers, len(self._body)
        self.content = _Content(self._body)

    async def read(self) -> bytes:
        return self._body

    async def text(self) -> str:
        return self._body.decode()


class Exchange(dict):
    """One connection with one request. The client enters it, and the handler takes it as its request."""

    __hash__, __eq__ = object.__hash__, object.__eq__
    secure, protocol = False, None

    def __init__(
        self,
        world: World,
        host: int,
        listener: Listener | None,
        method: str,
        target: str,
        body: bytes,
        headers: dict[str, str] | None = None,
        upload_s: float = 0.0,
    ) -> None:
        self.method, self.raw_path = method, target
        self.path, _, query = target.partition("?")
        self.query = dict(item.split("=") for item in query.split("&")) if query else {}
        self.headers, self.match_info = CIMultiDict(headers or ()), {}
        self.content_length = len(body)
        loop = asyncio.get_running_loop()
        self.content = _Content(body, loop.time() + upload_s)
        self.received_at = -float("inf")  # When an interim reply last reached the client.
        self._world, self._host, self._listener = world, host, listener
        self._client = PROCESS.get()
        self._reply: asyncio.Future[web.Response | None] = loop.create_future()
        self._handler: asyncio.Task | None = None
        self._is_closed = False

    # The client's side.

    async def __aenter__(self) -> Reply:
        world = self._world
        if self._listener is None or not self._listener.process.is_alive:
            self.send_reply(None)
        else:
            self._listener.exchanges[self] = None
            world.send_message(self._client.host, self._listener.process, self._start_handler)
        try:
            response = await self._reply
        except asyncio.CancelledError:
            self.close_connection()
            raise
        if response is None:
            raise ConnectionResetError(f"the connection to node {self._host} was refused or reset")
        return Reply(response)

    async def __aexit__(self, *_: object) -> None:
        pass

    def close_connection(self) -> None:
        if self._listener is not None:
            self._world.send_message(self._client.host, self._listener.process, self._cancel_handler)

    # The server's side.

    @property
    def transport(self) -> Self:
        return self

    def is_closing(self) -> bool:
        return self._is_closed

    def write(self, _interim_reply: bytes) -> None:
        def record_arrival() -> None:
            self.received_at = asyncio.get_running_loop().time()

        self._world.send_message(self._host, self._client, record_arrival)

    async def read(self) -> bytes:
        return await self.content.readany()

    def send_reply(self, response: web.Response | None) -> None:
        """None resets the connection."""
        self._world.send_message(self._host, self._client, self._deliver_reply, response)

    def _deliver_reply(self, response: web.Response | None) -> None:
        with suppress(asyncio.InvalidStateError):
            self._reply.set_result(response)

    def _is_reset(self, sender: int) -> bool:
        probability = self._world.hosts[sender].reset_probability
        return bool(probability) and self._world.random.random() < probability

    def _start_handler(self) -> None:
        if self._is_closed or self._is_reset(self._client.host):
            self._listener.exchanges.pop(self)
            self.send_reply(None)
        else:
            self._handler = self._listener.process.start_task(self._run_handler())

    def _cancel_handler(self) -> None:
        self._is_closed = True
        if self._handler is not None:
            self._handler.cancel()

    async def _run_handler(self) -> None:
        try:
            response = await self._listener.handle(self)
            self.send_reply(None if self._is_reset(self._host) else response)
        except Exception:
            asyncio.get_running_loop().call_exception_handler({"message": f"{self.path}: {traceback.format_exc()}"})
        finally:
            self._listener.exchanges.pop(self)

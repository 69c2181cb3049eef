"""Named counters that synchronize the site workers with the runner, on one machine or on several.

Each worker reports its own absolute value, so a repeated request changes nothing. The server also gives the run's
clock and collects the history. It sends only numbers.
"""

import asyncio
import contextlib
import hmac
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable

import aiohttp
import msgspec
from aiohttp import web

from coframe.concurrency.retries import RetryPolicy, retry_operation
from coframe.protocol.encoding import derive_bytes
from coframe.protocol.errors import CoframeError
from coframe.protocol.signatures import SigningKey
from coframe.testbed.workload import Workload

LONG_POLL_S = 20
CONNECT_TIMEOUT_S = 900  # The runner may still be starting on another machine.
RETRY_INTERVAL_S = 0.2
CLOCK_SAMPLE_COUNT = 8
MAX_HISTORY_PART_BYTES = 1 << 30
TOKEN_HEADER = "Barrier-Token"


def derive_barrier_token(administrator_key: SigningKey, workload: Workload) -> str:
    """Return a token that only machines with the same credentials and the same workload can derive."""
    # Decoding gives 10 and 10.0 the same type, and so the same encoding.
    normalized = msgspec.json.decode(msgspec.json.encode(workload), type=Workload)
    return derive_bytes("simulation barrier", administrator_key.seed, msgspec.json.encode(normalized)).hex()


class BarrierServer:
    def __init__(self, token: str, on_history: Callable[[bytes], None]) -> None:
        self.epoch = time.monotonic()
        self._token = token
        self._on_history = on_history
        self._values: defaultdict[str, dict[str, int]] = defaultdict(dict)
        self._changed: defaultdict[str, asyncio.Event] = defaultdict(asyncio.Event)
        self._received_parts: set[str] = set()

    def get_time(self) -> float:
        """Return the seconds since the start of the run."""
        return time.monotonic() - self.epoch

    def get_total(self, name: str) -> int:
        return sum(self._values[name].values())

    def set_value(self, name: str, value: int, worker: str = "runner") -> None:
        self._values[name][worker] = max(value, self._values[name].get(worker, 0))
        if name in self._changed:
            self._changed.pop(name).set()

    async def wait_for_total(self, name: str, minimum: float) -> int:
        while (total := self.get_total(name)) < minimum:
            await self._changed[name].wait()
        return total

    @contextlib.asynccontextmanager
    async def serve(self, host: str, port: int) -> AsyncIterator[int]:
        """Listen on ``host`` and ``port``, and yield the bound port. Port 0 selects a free one."""
        application = web.Application(middlewares=[self._check_token], client_max_size=MAX_HISTORY_PART_BYTES)
        application.router.add_get("/clock", self._get_clock)
        application.router.add_get("/counters/{name}", self._get_counter)
        application.router.add_put("/workers/{worker}/counters", self._put_counters)
        application.router.add_put("/workers/{worker}/history/{part}", self._put_history)
        runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1, handler_cancellation=True)
        await runner.setup()
        try:
            await web.TCPSite(runner, host, port, backlog=1024).start()
            yield runner.addresses[0][1]
        finally:
            await runner.cleanup()

    @web.middleware
    async def _check_token(
        self, request: web.Request, handler: Callable[[web.Request], Awaitable[web.StreamResponse]]
    ) -> web.StreamResponse:
        if not hmac.compare_digest(
            request.headers.get(TOKEN_HEADER, "").encode(errors="replace"), self._token.encode()
        ):
            raise web.HTTPForbidden(text="the workload file or the credentials differ from those of shard 0")
        return await handler(request)

    async def _get_clock(self, _request: web.Request) -> web.Response:
        return web.json_response(self.get_time())

    async def _get_counter(self, request: web.Request) -> web.Response:
        name = request.match_info["name"]
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self.wait_for_total(name, int(request.query["minimum"])), LONG_POLL_S)
        return web.json_response(self.get_total(name))

    async def _put_counters(self, request: web.Request) -> web.Response:
        for name, value in msgspec.json.decode(await request.read(), type=dict[str, int]).items():
            self.set_value(name, value, request.match_info["worker"])
        return web.json_response(0)

    async def _put_history(self, request: web.Request) -> web.Response:
        lines = await request.read()
        if request.path not in self._received_parts:
            self._received_parts.add(request.path)
            self._on_history(lines)
        return web.json_response(0)


class BarrierClient:
    """One worker's connection. ``send_counters`` must run as a task."""

    def __init__(self, session: aiohttp.ClientSession, url: str, token: str, worker_name: str) -> None:
        self._session = session
        self._url = url
        self._token = token
        self._worker_name = worker_name
        self._values: Counter[str] = Counter()
        self._unsent_names: set[str] = set()
        self._has_unsent_names = asyncio.Event()
        self._waiters: dict[tuple[str, int], asyncio.Task[int]] = {}

    def add(self, name: str, amount: int = 1) -> None:
        self._values[name] += amount
        self._unsent_names.add(name)
        self._has_unsent_names.set()

    async def send_counters(self) -> None:
        """Send changed counters until cancelled. Changes made during one request share the next request."""
        while True:
            await self._has_unsent_names.wait()
            self._has_unsent_names.clear()
            body = msgspec.json.encode({name: self._values[name] for name in self._unsent_names})
            self._unsent_names.clear()
            await self._send_request("PUT", f"/workers/{self._worker_name}/counters", body)

    async def flush_counters(self) -> None:
        await self._send_request("PUT", f"/workers/{self._worker_name}/counters", msgspec.json.encode(self._values))

    async def wait_for_total(self, name: str, minimum: int) -> int:
        """Return the total once it has reached ``minimum``. All sites of a worker share one long poll."""
        if (name, minimum) not in self._waiters:
            self._waiters[name, minimum] = asyncio.create_task(self._poll_total(name, minimum))
        return await asyncio.shield(self._waiters[name, minimum])

    async def wait_for_new_run(self, name: str, final_total: int) -> None:
        """Return once ``name`` is below ``final_total``, which it cannot reach without this worker.

        The runner of an earlier run with the same token keeps listening while it replays its rounds.
        """
        deadline = time.monotonic() + CONNECT_TIMEOUT_S
        while await self._poll_total(name, 0) >= final_total:
            if time.monotonic() > deadline:
                raise CoframeError(f"the barrier at {self._url} still serves another run after {CONNECT_TIMEOUT_S} s")
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def send_history(self, part: int, lines: bytes) -> None:
        await self._send_request("PUT", f"/workers/{self._worker_name}/history/{part}", lines)

    async def estimate_epoch(self) -> float:
        """Return the start of the run on this machine's monotonic clock, within half the shortest round trip."""
        samples = []
        for _ in range(CLOCK_SAMPLE_COUNT):
            sent_at = time.monotonic()
            run_time = await self._send_request("GET", "/clock")
            round_trip = time.monotonic() - sent_at
            samples.append((round_trip, sent_at + round_trip / 2 - run_time))
        return min(samples)[1]

    async def _poll_total(self, name: str, minimum: int) -> int:
        while (total := await self._send_request("GET", f"/counters/{name}?minimum={minimum}")) < minimum:
            pass
        return int(total)

    async def _send_request(self, method: str, target: str, body: bytes | None = None) -> float:
        timeout = aiohttp.ClientTimeout(sock_connect=5, sock_read=2 * LONG_POLL_S)
        url, errors = self._url + target, (aiohttp.ClientError, TimeoutError)

        async def send_once() -> float:
            headers = {TOKEN_HEADER: self._token}
            async with self._session.request(method, url, data=body, headers=headers, timeout=timeout) as response:
                if response.status != 200:
                    raise CoframeError(f"the barrier at {self._url} refused the request: {await response.text()}")
                return float(await response.text())

        timeout_s = 2 * LONG_POLL_S if self._values else CONNECT_TIMEOUT_S
        try:
            return await retry_operation(send_once, RetryPolicy(RETRY_INTERVAL_S), errors, timeout_s=timeout_s)
        except errors as error:
            raise CoframeError(f"the barrier at {self._url} is unreachable: {error!r}") from error

"""Replaces the edges of the ``coframe`` modules for one run: clock, randomness, logs, sockets and arithmetic."""

import math
import random
import secrets
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from functools import cache, partial
from types import ModuleType, SimpleNamespace

from structlog._config import BoundLoggerLazyProxy

from coframe.aggregation.rules import CombiningRules
from coframe.aggregation.update import UpdateCodec
from coframe.client import attempt
from coframe.client.http_session import create_session
from coframe.concurrency.core_groups import restrict_thread, split_cores
from coframe.concurrency.resources import count_available_cores
from coframe.formats import RoundFormat
from coframe.formats.loading import ContextLoader
from coframe.node.api.refusal_pauses import create_pause_middleware
from coframe.node.http_buffers import send_buffer
from coframe.node.recovery.lost_updates import recompute_update
from coframe.node.state.base_converter import needs_conversion
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.errors import IntegrityError
from coframe.storage.congestion import measure_receive_idle_time, reset_connection
from coframe.storage.crash_points import is_fault_injected
from tests.deterministic import control
from tests.deterministic.evaluation import ANSWER_SIZE, PAYLOAD_SIZE, SimulatedLoader, apply_update
from tests.deterministic.loop import PROCESS, VirtualLoop
from tests.deterministic.world import World

UNIX_TIME_AT_START_S = 1_800_000_000
CORE_COUNT = 8


class _TraceLogger:
    def __init__(self, world: World) -> None:
        self.debug = self.info = self.warning = self.error = self.exception = world.record_event
        self.log = lambda _level, event, **fields: world.record_event(event, **fields)


async def _refuse_recomputation(*_: object) -> bytes:
    raise IntegrityError("the simulated model cannot recompute an update")


@cache
def _find_references(edges: tuple[object, ...]) -> list[tuple[ModuleType, str, object]]:
    """Return each module, the name of one of its attributes, and the edge that the attribute is."""
    return [
        (module, name, edge)
        for module_name, module in list(sys.modules.items())
        if module_name.startswith("coframe.")
        for name, value in vars(module).items()
        for edge in edges
        if value is edge or (edge is BoundLoggerLazyProxy and type(value) is edge)
    ]


@contextmanager
def replace_attributes(replacements: list[tuple[object, str, object]]) -> Iterator[None]:
    originals = [(owner, name, vars(owner)[name]) for owner, name, _ in replacements]
    for owner, name, value in replacements:
        setattr(owner, name, value)
    try:
        yield
    finally:
        for owner, name, value in originals:
            setattr(owner, name, value)


@contextmanager
def inject_edges(world: World, loop: VirtualLoop, create_site_session) -> Iterator[None]:
    def get_unix_time() -> float:
        process = PROCESS.get()
        return UNIX_TIME_AT_START_S + loop.now + (world.hosts[process.host].clock_offset_s if process else 0.0)

    def get_monotonic_time() -> float:
        process = PROCESS.get()
        return loop.now * (world.hosts[process.host].clock_rate if process else 1.0)

    edges = {
        time: SimpleNamespace(
            monotonic=get_monotonic_time if any(host.clock_rate != 1 for host in world.hosts) else loop.time,
            thread_time=lambda: 0.0,
            time=get_unix_time,
            time_ns=lambda: int(1e9 * get_unix_time()),
            strftime=time.strftime,
            gmtime=time.gmtime,
        ),
        random: world.random,
        secrets: SimpleNamespace(
            token_bytes=world.random.randbytes, token_hex=lambda size=32: world.random.randbytes(size).hex()
        ),
        BoundLoggerLazyProxy: _TraceLogger(world),
        count_available_cores: lambda: CORE_COUNT,
        split_cores: lambda: ({0}, {1}),
        restrict_thread: nullcontext,
        send_buffer: control.send_buffer,
        create_session: create_site_session,
        measure_receive_idle_time: lambda exchange: (
            loop.now - exchange.received_at if exchange is not None else math.inf
        ),
        ContextLoader: partial(SimulatedLoader, world),
        recompute_update: _refuse_recomputation,
        needs_conversion: lambda *_: False,
        is_fault_injected: lambda fault: getattr(world.hosts[PROCESS.get().host], fault),
        reset_connection: lambda _: None,
        create_pause_middleware: lambda _: lambda request, handler: handler(request),  # No connection is reused.
    }
    with replace_attributes(
        [
            *((module, name, edges[edge]) for module, name, edge in _find_references(tuple(edges))),
            (attempt, "MAX_INLINE_BODY_BYTES", math.inf),
            (RoundFormat, "get_payload_size", lambda *_: PAYLOAD_SIZE),
            (RoundFormat, "get_answer_size_limits", lambda *_: (ANSWER_SIZE,) * EXCHANGE_COUNT),
            (CombiningRules, "check_payload_size", lambda *_: None),
            (UpdateCodec, "apply_update", apply_update),
        ]
    ):
        yield

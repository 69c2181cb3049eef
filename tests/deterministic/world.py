"""The hosts of one schedule, the links between them, its random numbers and its trace."""

import asyncio
import contextvars
import math
import random
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from coframe.protocol.blobs import BlobRef
from tests.deterministic.loop import PROCESS, START_TIME_S, Process

SITE_HOST = -1
POLL_INTERVAL_S = 0.1


class Event(NamedTuple):
    time_s: float
    process: str
    name: str
    fields: dict

    def __str__(self) -> str:
        fields = " ".join(f"{name}={value}" for name, value in self.fields.items())
        return f"{self.time_s:9.4f} {self.process:<12} {self.name} {fields}"


@dataclass
class Host:
    """The faults that are in effect on one machine. Several faults of one kind add up."""

    index: int
    is_running: bool = True
    is_powered: bool = True  # Without power, a host closes and refuses no connection.
    freeze_count: int = 0
    link_delay_s: float = 0.0
    reset_probability: float = 0.0  # Of each message that it sends.
    metadata_delay_s: float = 0.0
    metadata_error_probability: float = 0.0
    write_delay_s: float = 0.0
    read_delay_s: float = 0.0
    disk_error_probability: float = 0.0
    job_delay_s: float = 0.0
    evaluation_error_probability: float = 0.0
    clock_offset_s: float = 0.0
    clock_rate: float = 1.0  # Of ``time.monotonic``, but not of the timers. Set it before the run.
    has_api_worker: bool = True  # Without one, its peer port stores nothing.
    record_delay_s: float = 0.0  # Of each record that it writes to the blob store.
    is_full: bool = False
    fails_stripes: bool = False
    damages_update_stripes: bool = False
    wrong_sum: bool = False  # One attribute for each ``InjectedFault``.
    wrong_verdicts: bool = False
    flips_payload_bit: bool = False  # In each evaluation, which changes the measurements and the sum alike.
    accepts_forgeries: bool = False
    disk: dict[BlobRef, bytes] = field(default_factory=dict)
    uploads: dict[str, bytearray] = field(default_factory=dict)


class World:
    """It works on any event loop, so that the contract tests can compare its parts with the real ones."""

    def __init__(self, seed: int, node_count: int) -> None:
        self.random = random.Random(seed)
        self.nodes = [Host(index) for index in range(node_count)]
        self.hosts = [*self.nodes, Host(SITE_HOST)]  # So SITE_HOST is an index too.
        self.majority = node_count // 2 + 1
        self.node_keys: list = []  # Of the simulated pool.
        self.wrong_nodes: set[int] = set()  # They have had a fault that causes wrong results.
        self.cut_links: Counter[tuple[int, int]] = Counter()  # By source and destination.
        self.latency_s = self.random.choice([0.0005, 0.003, 0.015])
        self.payload_upload_s = self.answer_upload_s = 0.0  # If set, each body takes this long, a byte at a time.
        self.context = contextvars.Context()  # Of whatever no fault stops.
        self.trace: list[Event] = []
        self.observers: list[Callable[[Event], None]] = []
        self.is_recording = True
        self._held_messages: list[tuple] = []

    def record_event(self, name: str, /, **fields: object) -> None:
        if self.is_recording:
            process, time_s = PROCESS.get(), asyncio.get_running_loop().time() - START_TIME_S
            self.trace.append(event := Event(time_s, process.name if process else "world", name, fields))
            for observe_event in self.observers:
                observe_event(event)

    def draw_delay(self, typical_s: float, fault_s: float = 0.0) -> float:
        """The tail is long, so that any two messages are reordered in some schedule."""
        draw = self.random.random
        return typical_s * (0.5 + min(30.0, 0.5 / math.sqrt(1 - draw()))) + (fault_s and fault_s * draw())

    def draw_job_duration(self, process: Process, _function: Callable) -> float:
        return self.draw_delay(0.01, self.hosts[process.host].job_delay_s)

    def is_responsive(self, index: int) -> bool:
        return self.hosts[index].is_running and not self.hosts[index].freeze_count

    def is_connected(self, first: int, second: int) -> bool:
        is_cut = self.cut_links.get((first, second)) or self.cut_links.get((second, first))
        return not is_cut and self.is_responsive(first) and self.is_responsive(second)

    def list_connected_nodes(self, index: int) -> list[int]:
        return [other for other in range(len(self.nodes)) if self.is_connected(index, other)]

    def send_message(self, source: int, destination: Process, callback: Callable, *arguments: object) -> None:
        """Run ``callback`` in ``destination``. As with TCP, a message on a link that is cut arrives once it heals."""
        fault_s = 0.0
        if source != destination.host:
            fault_s = self.hosts[source].link_delay_s + self.hosts[destination.host].link_delay_s
        asyncio.get_running_loop().call_later(
            self.draw_delay(self.latency_s, fault_s),
            self._deliver_message,
            (source, destination, callback, *arguments),
            context=destination.context,
        )

    def resend_held_messages(self) -> None:
        messages, self._held_messages = self._held_messages, []
        for message in messages:
            self.send_message(*message)

    def _deliver_message(self, message: tuple) -> None:
        source, destination, callback, *arguments = message
        is_powered = self.hosts[source].is_powered and self.hosts[destination.host].is_powered
        if is_powered and not self.cut_links.get((source, destination.host)):
            callback(*arguments)
        else:
            self._held_messages.append(message)


async def poll_until(predicate: Callable[[], object], timeout_s: float) -> bool:
    loop = asyncio.get_running_loop()
    deadline = loop.time() + timeout_s
    while not predicate():
        if loop.time() >= deadline:
            return False
        await asyncio.sleep(POLL_INTERVAL_S)
    return True

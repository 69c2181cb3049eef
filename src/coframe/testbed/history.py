"""The events in ``history.jsonl``, one JSON object a line. Times are seconds since the start of the run."""

import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Literal

import msgspec

from coframe.client.transport import Exchange
from coframe.protocol.encoding import describe_decode_error
from coframe.protocol.errors import IntegrityError
from coframe.testbed.workload import Action, Workload

HISTORY_FILE_NAME = "history.jsonl"
RUNNER_CLIENT_NAME = "runner"
TIME_DIGITS = 4
NO_BODY = msgspec.Raw(b"null")


class BaseEvent(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, tag_field="event"):
    time_s: float


class RunStarted(BaseEvent, frozen=True, kw_only=True, tag="run_started"):
    version: Literal[1]
    unix_time_s: float  # The wall clock at time 0.
    pool: str
    first_round: int  # The pool's number for round 1 of the workload.
    workload: Workload


class RequestEnded(BaseEvent, frozen=True, kw_only=True, tag="request"):
    """One request to one node. ``time_s`` is when the reply or the error arrived."""

    client: str
    node: int
    method: str
    target: str
    started_s: float
    sent_s: float | None = None  # When the last sent byte was passed to the socket.
    sent_bytes: int = 0
    received_bytes: int = 0
    status: int | None = None
    error: str | None = None
    request: msgspec.Raw = NO_BODY  # Payloads, answers and downloaded blobs are omitted.
    reply: msgspec.Raw = NO_BODY


class UploadsReleased(BaseEvent, frozen=True, kw_only=True, tag="uploads_released"):
    """In a burst, every site has finished training and may now upload."""

    round: int


class RevisionHeld(BaseEvent, frozen=True, kw_only=True, tag="revision_held"):
    """A site has verified the head of the chain and its weights, at the end of ``round``."""

    client: str
    round: int
    revision: int
    revision_hash: str


class CanaryDeclared(BaseEvent, frozen=True, kw_only=True, tag="canary"):
    """Byte strings from a site's private data, which must appear in nothing that it sends."""

    client: str
    patterns: tuple[bytes, ...]


class SiteFailed(BaseEvent, frozen=True, kw_only=True, tag="site_failed"):
    """The site client found a fork, an invalid signature or another integrity error."""

    client: str
    round: int
    message: str


class FaultChanged(BaseEvent, frozen=True, kw_only=True, tag="fault"):
    phase: Literal["injected", "ended", "not_triggered"]
    index: int  # In the workload's list of faults.
    action: Action
    nodes: tuple[int, ...]


Event = RunStarted | RequestEnded | UploadsReleased | RevisionHeld | CanaryDeclared | SiteFailed | FaultChanged

_ENCODER = msgspec.json.Encoder()
_DECODER = msgspec.json.Decoder(Event)


class HistoryRecorder:
    """Keeps events in memory. They are encoded between rounds, so recording costs one append on the timed path."""

    def __init__(self, epoch: float) -> None:
        self._epoch = epoch
        self._events: list[Event] = []
        self._exchanges: list[tuple[str, Exchange]] = []

    def get_time(self) -> float:
        return self._convert_time(time.monotonic())

    def record_event(self, event: Event) -> None:
        self._events.append(event)

    def create_observer(self, client: str) -> Callable[[Exchange], None]:
        return lambda exchange: self._exchanges.append((client, exchange))

    def drain_lines(self) -> bytes:
        """Return the events since the last call, in the order of their times."""
        events = [*self._events, *(self._convert_exchange(*item) for item in self._exchanges)]
        self._events.clear()
        self._exchanges.clear()
        return _ENCODER.encode_lines(sorted(events, key=lambda event: event.time_s))

    def _convert_time(self, monotonic_time: float) -> float:
        return round(monotonic_time - self._epoch, TIME_DIGITS)

    def _convert_exchange(self, client: str, exchange: Exchange) -> RequestEnded:
        return RequestEnded(
            time_s=self._convert_time(exchange.ended_at),
            client=client,
            node=exchange.node_index,
            method=exchange.method,
            target=exchange.target,
            started_s=self._convert_time(exchange.started_at),
            sent_s=self._convert_time(exchange.sent_at) if exchange.sent_at and exchange.sent_bytes else None,
            sent_bytes=exchange.sent_bytes,
            received_bytes=exchange.received_bytes,
            status=exchange.status,
            error=exchange.error,
            request=encode_body(exchange.request),
            reply=encode_body(exchange.reply),
        )


def encode_body(message: object) -> msgspec.Raw:
    return NO_BODY if message is None else msgspec.Raw(_ENCODER.encode(message))


def decode_events(lines: bytes) -> list[Event]:
    return _DECODER.decode_lines(lines)


def read_history(path: Path) -> Iterator[Event]:
    with path.open("rb") as file:
        for line_number, line in enumerate(file, 1):
            try:
                yield _DECODER.decode(line)
            except msgspec.DecodeError as error:
                cause = describe_decode_error(line, error)
                raise IntegrityError(f"{path}: line {line_number} is not a history event: {cause}") from error

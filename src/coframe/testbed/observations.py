"""An index of a history by round and by site, which the summary and the checker share. Events may come in any order."""

import math
import re
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any

import msgspec

from coframe.protocol.api import RoundOutcome, RoundStatus, SubmissionStatus
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import IntegrityError, Reason
from coframe.protocol.rounds import Commitment, Receipt, Refusal, Revision, RoundResult, Verdict
from coframe.protocol.signatures import Signed
from coframe.testbed.history import (
    NO_BODY,
    CanaryDeclared,
    Event,
    FaultChanged,
    RequestEnded,
    RevisionHeld,
    RunStarted,
    SiteFailed,
    UploadsReleased,
)

_TARGET_PATTERN = re.compile(
    r"/v1/(?:rounds/(?P<round>\d+)/)?(?P<endpoint>\w+)(?:/(?P<exchange>\d+)|\?offset=(?P<offset>\d+))?"
)
_REPLY_TYPES: dict[str, Any] = {
    "round": RoundStatus,
    "commitment": SubmissionStatus,
    "payload": SubmissionStatus,
    "answers": SubmissionStatus,
    "submission": SubmissionStatus,
    "outcome": RoundOutcome,
    "head": Signed[Revision],
    "revisions": list[Signed[Revision]],
    "results": list[Signed[RoundResult]],
}


@dataclass
class SiteRound:
    """What one site sent and received under ``/v1/rounds/N/``. Dictionaries of times keep the earliest."""

    commitments: dict[str, Commitment] = field(default_factory=dict)  # By hash.
    refusals: dict[str | None, tuple[Reason, float]] = field(default_factory=dict)  # Key None: of an upload.
    receipts: dict[Receipt, float] = field(default_factory=dict)
    verdicts: set[Verdict] = field(default_factory=set)
    challenges: defaultdict[int, dict[str, float]] = field(default_factory=lambda: defaultdict(dict))  # Seed to time.
    answers_sent_s: dict[int, float] = field(default_factory=dict)
    upload_ends: dict[int, float] = field(default_factory=dict)  # The offset that an upload reached, and when.
    first_request_s: float = math.inf
    sent_bytes: int = 0

    def get_last_byte_time(self) -> float | None:
        """Return when the site first passed the last byte of its payload to a socket."""
        sizes = [commitment.payload_size for commitment in self.commitments.values()]
        return min((self.upload_ends[size] for size in sizes if size in self.upload_ends), default=None)


@dataclass
class RoundObservations:
    record_hashes: set[str] = field(default_factory=set)
    results: set[RoundResult] = field(default_factory=set)
    opened_s: float = math.inf  # When any client first received the record.
    deadline_s: float = math.inf
    released_s: float | None = None
    ended_s: float = math.inf  # When any client first received the result.
    held_s: dict[str, float] = field(default_factory=dict)
    record_readers: set[str] = field(default_factory=set)  # The clients that received the record.
    sites: defaultdict[str, SiteRound] = field(default_factory=lambda: defaultdict(SiteRound))


class Observations:
    def __init__(self, events: Iterable[Event] = ()) -> None:
        self._start: RunStarted | None = None
        self.rounds: defaultdict[int, RoundObservations] = defaultdict(RoundObservations)
        self.revisions: defaultdict[int, set[Revision]] = defaultdict(set)
        self.held_revisions: defaultdict[str, list[RevisionHeld]] = defaultdict(list)
        self.head_reads: defaultdict[str, list[tuple[float, float, int]]] = defaultdict(list)  # Start, end, number.
        self.round_request_times: defaultdict[str, list[float]] = defaultdict(list)  # Of GET /v1/round, by client.
        self.canaries: dict[str, tuple[bytes, ...]] = {}
        self.failures: list[SiteFailed] = []
        self.faults: list[FaultChanged] = []
        self.add_events(events)

    @property
    def start(self) -> RunStarted:
        if self._start is None:
            raise IntegrityError("the history has no run_started event")
        return self._start

    def add_events(self, events: Iterable[Event]) -> None:
        for event in events:
            match event:
                case RequestEnded():
                    self._add_request(event)
                case RevisionHeld():
                    self.held_revisions[event.client].append(event)
                    _keep_earliest(self.rounds[event.round].held_s, event.client, event.time_s)
                case RunStarted():
                    self._start = event
                case UploadsReleased():
                    self.rounds[event.round].released_s = event.time_s
                case CanaryDeclared():
                    self.canaries[event.client] = event.patterns
                case SiteFailed():
                    self.failures.append(event)
                case FaultChanged():
                    self.faults.append(event)

    def _add_request(self, event: RequestEnded) -> None:
        target = _TARGET_PATTERN.match(event.target)
        if target is None or target["endpoint"] not in _REPLY_TYPES:
            return
        reply = None
        if event.reply != NO_BODY and event.status is not None:
            reply_type = _REPLY_TYPES[target["endpoint"]] if event.status < 300 else Refusal
            reply = msgspec.json.decode(event.reply, type=reply_type)
        if target["endpoint"] == "round":
            self.round_request_times[event.client].append(event.started_s)
        if target["round"] is None:
            self._add_chain_reply(event, reply)
            return
        status = reply
        if isinstance(reply, RoundOutcome):
            self._add_chain_reply(event, [reply.result, reply.revision])
            status = reply.submission
        if event.method != "GET":
            _add_write(self.rounds[int(target["round"])].sites[event.client], event, target, reply)
        if isinstance(status, SubmissionStatus):
            _add_status(self.rounds[int(target["round"])].sites[event.client], event.time_s, status)

    def _add_chain_reply(self, event: RequestEnded, reply: object) -> None:
        if isinstance(reply, RoundStatus) and reply.record is not None:
            observed = self.rounds[reply.record.message.round_number]
            observed.record_hashes.add(hash_message(reply.record.message))
            observed.record_readers.add(event.client)
            observed.opened_s = min(observed.opened_s, event.time_s)
            if reply.phase == "open" and reply.remaining_ms > 0:
                observed.deadline_s = min(observed.deadline_s, event.time_s + reply.remaining_ms / 1000)
        elif isinstance(reply, Signed):
            self.head_reads[event.client].append((event.started_s, event.time_s, reply.message.number))
            self.revisions[reply.message.number].add(reply.message)
        elif isinstance(reply, list):
            for signed in filter(None, reply):
                if isinstance(signed.message, Revision):
                    self.revisions[signed.message.number].add(signed.message)
                else:
                    observed = self.rounds[signed.message.round_number]
                    observed.results.add(signed.message)
                    observed.ended_s = min(observed.ended_s, event.time_s)


def _keep_earliest(times: dict[Any, float], key: object, time_s: float) -> None:
    times[key] = min(time_s, times.get(key, math.inf))


def _add_write(site: SiteRound, event: RequestEnded, target: re.Match[str], reply: object) -> None:
    site.sent_bytes += event.sent_bytes
    site.first_request_s = min(site.first_request_s, event.started_s)
    commitment_hash = None
    if target["endpoint"] == "commitment":
        commitment = msgspec.json.decode(event.request, type=Signed[Commitment]).message
        commitment_hash = hash_message(commitment)
        site.commitments[commitment_hash] = commitment
    elif target["offset"] is not None and event.sent_s is not None:
        _keep_earliest(site.upload_ends, int(target["offset"]) + event.sent_bytes, event.sent_s)
    elif target["exchange"] is not None and event.sent_s is not None:
        _keep_earliest(site.answers_sent_s, int(target["exchange"]), event.sent_s)
    if isinstance(reply, Refusal) and not reply.reason.is_retryable and target["endpoint"] != "answers":
        site.refusals.setdefault(commitment_hash, (reply.reason, event.time_s))


def _add_status(site: SiteRound, time_s: float, status: SubmissionStatus) -> None:
    if status.receipt is not None:
        _keep_earliest(site.receipts, status.receipt.message, time_s)
    if status.challenge is not None:
        _keep_earliest(site.challenges[status.challenge.exchange_index], status.challenge.seed, time_s)
    if status.verdict is not None:
        site.verdicts.add(status.verdict)

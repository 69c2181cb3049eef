"""The timing definitions, on a constructed history whose answers are known."""

import pytest

from coframe.protocol.api import RoundOutcome, RoundStatus, SubmissionStatus
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.encoding import hash_message
from coframe.protocol.rounds import (
    ZERO_DIGEST,
    Commitment,
    Receipt,
    RoundRecord,
    RoundReport,
    RoundResult,
    Submission,
    Verdict,
)
from coframe.protocol.signatures import SigningKey
from coframe.testbed.history import Event, RequestEnded, RevisionHeld, RunStarted, UploadsReleased, encode_body
from coframe.testbed.observations import Observations
from coframe.testbed.summary import RoundSummary, summarize_round
from coframe.testbed.workload import RunSpec, Workload

SITE_COUNT = 20
PAYLOAD_SIZE = 1000
UNIX_TIME_S = 1_000_000
DEADLINE_S = 100
KEY = SigningKey(bytes(32))
BLOB = BlobRef(BlobKind.RECORD, 0, ZERO_DIGEST, 0)
RECORD = RoundRecord(ZERO_DIGEST, 1, 0, ZERO_DIGEST, 0, BLOB, 0, BLOB, BLOB, BLOB, 1, DEADLINE_S * 1000, ZERO_DIGEST)
RESULT = RoundResult(1, BLOB, 1, ZERO_DIGEST, None)


def build_request(client: str, request_line: str, time_s: float, reply: object, **fields: object) -> RequestEnded:
    method, target = request_line.split()
    fields = {"started_s": time_s, "node": 0, "status": 200, "reply": encode_body(reply), **fields}
    return RequestEnded(time_s=time_s, client=client, method=method, target=target, **fields)


def summarize_example(ended_s: float, roster_size: int) -> RoundSummary:
    """Uploads start at 10 s. Site i sends its last byte at 11 + i s, and holds the revision i s after the end."""
    workload = Workload(run=RunSpec(participant_count=SITE_COUNT))
    events: list[Event] = [
        RunStarted(time_s=0, version=1, unix_time_s=UNIX_TIME_S, pool=ZERO_DIGEST, first_round=1, workload=workload),
        build_request("runner", "GET /v1/round", 0, RoundStatus(KEY.sign_message(RECORD), "open", DEADLINE_S * 1000)),
        UploadsReleased(time_s=10, round=1),
        build_request(
            "runner", "GET /v1/rounds/1/outcome", ended_s, RoundOutcome(KEY.sign_message(RESULT), None, None)
        ),
    ]
    submissions = []
    for index in range(SITE_COUNT):
        name = f"site-{index}"
        commitment = Commitment(1, ZERO_DIGEST, 0, name, ZERO_DIGEST, PAYLOAD_SIZE, ZERO_DIGEST)
        signed = KEY.sign_message(commitment)
        receipt = KEY.sign_message(Receipt(1, name, hash_message(commitment)))
        status = SubmissionStatus(ZERO_DIGEST, PAYLOAD_SIZE, receipt, None, None)
        upload = {"sent_s": 11 + index, "sent_bytes": PAYLOAD_SIZE}
        events += [
            build_request(name, "POST /v1/rounds/1/commitment", 10.5, None, request=encode_body(signed)),
            build_request(name, "PUT /v1/rounds/1/payload?offset=0", 11.25 + index, status, **upload),
            build_request(name, "GET /v1/rounds/1/submission", 33, status),
            RevisionHeld(time_s=ended_s + index, client=name, round=1, revision=1, revision_hash=ZERO_DIGEST),
        ]
        submissions.append(Submission(signed, (), Verdict(None), (UNIX_TIME_S + 14 + index) * 1000))
    report = RoundReport(RECORD, ZERO_DIGEST, tuple(submissions), None, None, None, 0, {})
    return summarize_round(Observations(reversed(events)), RESULT, report, roster_size)


def test_round_that_closes_early_is_timed_from_its_last_receipt() -> None:
    summary = summarize_example(ended_s=35, roster_size=SITE_COUNT)
    assert (summary.burst_s, summary.round_s, summary.publish_s, summary.ack_p99_s) == (25, 44, 2, 0.25)
    assert summary.overhead_s == pytest.approx(35 + 18 - 30.25)  # The 19th of 20 sites makes 95%.


def test_round_with_an_absent_site_is_timed_from_its_deadline() -> None:
    summary = summarize_example(ended_s=DEADLINE_S + 3, roster_size=SITE_COUNT + 1)
    assert (summary.overhead_s, summary.publish_s) == (3 + 18, 3)


def test_backlog_past_the_deadline_counts_as_overhead() -> None:
    summary = summarize_example(ended_s=DEADLINE_S + 3, roster_size=SITE_COUNT)
    assert summary.overhead_s == pytest.approx(DEADLINE_S + 3 + 18 - 30.25)

"""Verifies late audits in the core worker, whose memory budget covers a round's weights."""

import asyncio
from functools import partial
from itertools import accumulate, pairwise

import structlog
from aiohttp import web
from msgspec import Raw

from coframe.aggregation.context import RoundContext
from coframe.concurrency.memory_budget import MemoryBudget
from coframe.concurrency.tasks import TaskCache
from coframe.formats.loading import ContextLoader
from coframe.node.http_buffers import build_reply
from coframe.node.rounds.accumulator import EVALUATION_BYTES_PER_WEIGHT
from coframe.node.state.records import Records
from coframe.node.state.round_view import RoundView
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Message, PositiveCount, decode_message, encode_message
from coframe.protocol.errors import RefusalError
from coframe.protocol.members import MemberName
from coframe.protocol.standings import VERSION_3_FORGERY_REASONS
from coframe.storage.blobs import BlobStore
from coframe.storage.blobs.presence import is_proof_of_absence

LATE_AUDIT_PATH = "/late-audit"
CACHED_RESULT_COUNT = 8192  # One for each site of the largest pool, so that a repeated request costs no evaluation.
WEIGHT_SIZE = 4

logger = structlog.get_logger()


class LateAuditRequest(Message, frozen=True):
    round_number: PositiveCount
    participant: MemberName
    answers: tuple[BlobRef, ...]

    def encode_body(self, transcript: memoryview) -> Raw:
        """``transcript`` has the contents of ``answers``, whose hashes the sender has checked.

        It follows a line break as it is, since its Base64 would block both workers' event loops.
        """
        return Raw(b"".join((encode_message(self), b"\n", transcript)))


def split_transcript(answers: tuple[BlobRef, ...], transcript: bytes | memoryview) -> list[memoryview]:
    offsets = accumulate((answer.size for answer in answers), initial=0)
    return [memoryview(transcript)[start:end] for start, end in pairwise(offsets)]


class LateAuditVerifier:
    """It evaluates one delta at a time, and keeps a round's context only while requests are waiting."""

    def __init__(self, blobs: BlobStore, view: RoundView, records: Records, memory: MemoryBudget) -> None:
        self._blobs, self._view, self._records, self._memory = blobs, view, records, memory
        self._results: TaskCache[tuple[int, str, tuple[BlobRef, ...]], bool] = TaskCache(CACHED_RESULT_COUNT)
        self._lock = asyncio.Lock()
        self._request_count = 0
        self._context: RoundContext | None = None

    async def handle_request(self, request: web.Request) -> web.Response:
        """Reply whether the audit has passed."""
        end = (body := await request.read()).index(b"\n")
        message, transcript = decode_message(body[:end], LateAuditRequest), memoryview(body)[end + 1 :]
        key = message.round_number, message.participant, message.answers
        try:
            return build_reply(await self._results.get_result(key, partial(self._verify_in_turn, message, transcript)))
        except RefusalError as error:  # It is not cached, since the site may yet return its delta.
            if not is_proof_of_absence(error, True):
                raise
            logger.warning("late_audit_unverifiable", round=message.round_number, cause=error.message)
            return build_reply(False)

    async def _verify_in_turn(self, message: LateAuditRequest, transcript: memoryview) -> bool:
        self._request_count += 1
        try:
            async with self._lock:
                return await self._verify_audit(message, transcript)
        finally:
            self._request_count -= 1
            if not self._request_count:
                self._context = None

    async def _verify_audit(self, message: LateAuditRequest, transcript: memoryview) -> bool:
        ended = await self._records.get_ended_round(await self._view.refresh(), message.round_number)
        record, commitment = (
            ended.report.get_private_record(),
            ended.submissions[message.participant].commitment.message,
        )
        if self._context is None or self._context.record != record:
            self._context, loader = None, ContextLoader(self._blobs.get, asyncio.to_thread)
            self._context = await loader.load_context(record, ended.report.secret, is_for_verdicts=True)
        payload = await self._blobs.get(commitment.payload)
        arguments = commitment, payload, split_transcript(message.answers, transcript), None, 1, None
        async with self._memory.reserve_bytes(EVALUATION_BYTES_PER_WEIGHT * record.base_weights.size // WEIGHT_SIZE):
            refusal = (await asyncio.to_thread(self._context.evaluate_submission, *arguments)).refusal
        has_passed = refusal is None or refusal.reason not in VERSION_3_FORGERY_REASONS
        cause = refusal and refusal.message
        logger.info("late_audit", round=record.round_number, site=message.participant, passed=has_passed, cause=cause)
        return has_passed

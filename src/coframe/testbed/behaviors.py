"""How a simulated site uses the real client in one round. ``contributors.py`` decides what it computes."""

import asyncio
import contextlib
import dataclasses
import shutil
import time
from collections.abc import Awaitable, Callable, Coroutine
from functools import partial
from typing import Any

from msgspec.structs import replace

from coframe.client.attempt import INITIAL_CHUNK_BYTES, Attempt
from coframe.client.requests import Request
from coframe.client.transport import PoolClient
from coframe.protocol.api import Challenge, RoundOutcome, SubmissionStatus
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.errors import RefusalError
from coframe.protocol.rounds import Commitment
from coframe.site.client import PreparedSubmission, SiteClient
from coframe.site.follower import Round
from coframe.testbed.contributors import CopyingContributor
from coframe.testbed.population import SiteProfile, create_generator
from coframe.testbed.workload import Behavior

DEFAULT_PAUSE_S = 2.0
DEFAULT_MARGIN_S = 1.0
DEFAULT_STORM_CONCURRENCY = 8
STORM_REQUEST_COUNT = 25

UploadProgress = Callable[[float], None]
"""Receives the fraction of the payload that has been sent."""


class InterruptedSubmissionError(Exception):
    """Raised from a client hook to abandon an upload or an audit."""


class SimulatedSite:
    """Follows the protocol. Subclasses deviate from it in one stage or more."""

    def __init__(self, profile: SiteProfile, client: SiteClient) -> None:
        self.profile = profile
        self.client = client
        self.copiers: list[CopyingSite] = []
        self.on_upload_progress: UploadProgress | None = None
        self._generator = create_generator(profile.data_seed, "behavior")

    async def prepare_submission(self, current: Round) -> PreparedSubmission | None:
        """Return what the site will submit in this round, or None."""
        if not (current.is_open and current.is_on_roster):
            return None
        submission = await self.client.prepare_submission(current)
        for copier in self.copiers:
            await copier.copy_submission(submission)
        return submission

    async def deliver_submission(self, submission: PreparedSubmission) -> None:
        await self.client.answer_audit(submission, await self._upload_payload(submission))

    async def resubmit_after_round(self, submission: PreparedSubmission) -> None:
        """Called once every site holds the round's revision."""

    async def answer_late_audit(self, outcome: RoundOutcome) -> None:
        await self.client.answer_late_audit(outcome)

    async def _upload_payload(
        self, submission: PreparedSubmission, before_fraction: Callable[[float], Awaitable[None]] | None = None
    ) -> SubmissionStatus:
        async def report_offset(offset: int) -> None:
            fraction = offset / len(submission.payload)
            if self.on_upload_progress is not None:
                self.on_upload_progress(fraction)
            if before_fraction is not None:
                await before_fraction(fraction)

        # A hook makes the client send smaller chunks, so a round that needs none runs without it.
        needs_hook = before_fraction is not None or self.on_upload_progress is not None
        status = await self.client.submit(submission, report_offset if needs_hook else None)
        if self.on_upload_progress is not None:
            self.on_upload_progress(1.0)
        return status

    def _get_strength(self, default: float) -> float:
        return default if self.profile.strength is None else self.profile.strength

    async def _pause(self, default_s: float) -> None:
        await asyncio.sleep(self._get_strength(default_s) * self._generator.uniform(0.5, 1.5))

    def _leave_node(self) -> None:
        self.client.pool.connection.leave_node(self.client.pool.connection.node_index)

    def _open_second_connection(self) -> PoolClient:
        """Return a client with the same identity and link, on another node."""
        pool = PoolClient(self.client.pool.credentials, self.client.pool.connection.options)
        pool.connection.select_node(self.client.pool.connection.node_index + 1)
        return pool

    def _sign_variant(self, submission: PreparedSubmission, **changes: Any) -> PreparedSubmission:
        commitment: Commitment = replace(submission.commitment.message, **changes)
        signed = self.client.pool.credentials.key.sign_message(commitment)
        return dataclasses.replace(submission, commitment=signed)


class StragglingSite(SimulatedSite):
    """Pauses during the upload or the audit, then submits again, on another node half of the time."""

    async def deliver_submission(self, submission: PreparedSubmission) -> None:
        pauses_in_upload = self._generator.random() < 0.5
        pause_fraction = self._generator.uniform(0.1, 0.8)
        pause_exchange = self._generator.randrange(EXCHANGE_COUNT)

        async def interrupt_if(is_due: bool) -> None:
            if is_due:
                await self._pause(DEFAULT_PAUSE_S)
                raise InterruptedSubmissionError

        with contextlib.suppress(InterruptedSubmissionError):
            status = await self._upload_payload(
                submission, lambda fraction: interrupt_if(pauses_in_upload and fraction >= pause_fraction)
            )
            await self.client.answer_audit(
                submission, status, lambda challenge: interrupt_if(challenge.exchange_index == pause_exchange)
            )
        if self._generator.random() < 0.5:
            self._leave_node()
        await super().deliver_submission(submission)


class DuplicatingSite(SimulatedSite):
    """Uploads to two nodes at once, and later sends the same commitment and a changed one again."""

    async def deliver_submission(self, submission: PreparedSubmission) -> None:
        async with self._open_second_connection() as other, asyncio.TaskGroup() as tasks:
            tasks.create_task(_ignore_refusal(other.submit_payload(submission.commitment, submission.payload)))
            tasks.create_task(_ignore_refusal(self._upload_payload(submission)))
        await self._pause(0)
        changed = self._sign_variant(submission, trace_root=hash_bytes(self._generator.randbytes(32)))
        # Pinning the original first ensures that the changed commitment is the one in conflict.
        status = await self._upload_payload(submission)
        self._leave_node()
        await _ignore_refusal(self.client.pool.submit_payload(changed.commitment, changed.payload))
        await self.client.answer_audit(submission, status)

    async def resubmit_after_round(self, submission: PreparedSubmission) -> None:
        await _ignore_refusal(self.client.pool.submit_payload(submission.commitment, submission.payload))


class StaleSite(SimulatedSite):
    """Is always one round behind: it submits the delta that it trained for the previous round."""

    _previous: PreparedSubmission | None = None

    async def prepare_submission(self, current: Round) -> PreparedSubmission | None:
        previous, self._previous = self._previous, await super().prepare_submission(current)
        return None if previous is None else self._sign_variant(previous, round_number=current.record.round_number)

    async def deliver_submission(self, submission: PreparedSubmission) -> None:
        await self._pause(0)
        await self._upload_payload(submission)


class RetryingSite(SimulatedSite):
    """Repeats its commitment and polls its status on several connections while it submits."""

    async def deliver_submission(self, submission: PreparedSubmission) -> None:
        async def repeat_requests() -> None:
            async with self._open_second_connection() as pool:
                for _ in range(STORM_REQUEST_COUNT):
                    await _ignore_refusal(pool.send_commitment(submission.commitment))
                    await _ignore_refusal(pool.get_submission(submission.commitment.message.round_number))

        tasks = [
            asyncio.create_task(repeat_requests()) for _ in range(round(self._get_strength(DEFAULT_STORM_CONCURRENCY)))
        ]
        try:
            await super().deliver_submission(submission)
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)


class SilentSite(SimulatedSite):
    """Answers ``strength`` challenges, then asks another node for a second draw and never answers."""

    async def deliver_submission(self, submission: PreparedSubmission) -> None:
        async def stop_answering(challenge: Challenge) -> None:
            if challenge.exchange_index >= self._get_strength(0):
                raise InterruptedSubmissionError

        with contextlib.suppress(InterruptedSubmissionError):
            await self.client.answer_audit(submission, await self._upload_payload(submission), stop_answering)
        self._leave_node()
        await self._upload_payload(submission)

    async def answer_late_audit(self, outcome: RoundOutcome) -> None:
        """It never completes the audit."""


class SlowSite(SimulatedSite):
    """Finishes its upload, and its answers, ``strength`` seconds before each limit that the pool has stated."""

    async def deliver_submission(self, submission: PreparedSubmission) -> None:
        pool, round_number = self.client.pool, submission.commitment.message.round_number
        current = await pool.get_round()
        if current.record is not None and current.record.message.round_number == round_number:
            await asyncio.sleep(self._get_spare_time(current.remaining_ms, len(submission.payload)))
        status = await self._upload_payload(submission)
        while status.challenge is not None:
            status = await self._send_slow_answer(submission, status.challenge)

    async def _send_slow_answer(self, submission: PreparedSubmission, challenge: Challenge) -> SubmissionStatus:
        received_at = time.monotonic()
        answer = await asyncio.to_thread(submission.compute_answer, challenge)
        spare_s = self._get_spare_time(challenge.timeout_ms // EXCHANGE_COUNT, len(answer))

        async def delay_chunk(offset: int) -> None:
            fraction = min(1.0, (offset + INITIAL_CHUNK_BYTES) / len(answer))
            await asyncio.sleep(received_at + fraction * spare_s - time.monotonic())

        target = f"/v1/rounds/{submission.commitment.message.round_number}/answers/{challenge.exchange_index}"
        request = Request("PUT", target, SubmissionStatus, body=answer, before_chunk=delay_chunk)
        status: SubmissionStatus = await self.client.pool.connection.run_operation(
            partial(Attempt.send_request, request=request)
        )
        return status

    def _get_spare_time(self, limit_ms: int, byte_count: int) -> float:
        rate_mbit_s = self.profile.uplink_mbit_s
        transfer_s = 2 * self.profile.round_trip_ms / 1000 + (8 * byte_count / 1e6 / rate_mbit_s if rate_mbit_s else 0)
        return limit_ms / 1000 - transfer_s - self._get_strength(DEFAULT_MARGIN_S)


class CopyingSite(SimulatedSite):
    """Signs another site's payload and trace root as its own, and answers the audit from a copy of that trace."""

    _contributor: CopyingContributor | None = None

    async def copy_submission(self, original: PreparedSubmission) -> None:
        directory = self.client.store.directory / "copied-trace"
        await asyncio.to_thread(shutil.rmtree, directory, ignore_errors=True)
        await asyncio.to_thread(shutil.copytree, original.directory, directory)
        self._contributor = CopyingContributor(self.client.contributor.source, original, directory)

    async def prepare_submission(self, current: Round) -> PreparedSubmission | None:
        contributor, self._contributor = self._contributor, None
        if contributor is None or not (current.is_open and current.is_on_roster):
            return None
        return await self.client.prepare_submission(current, contributor)


async def _ignore_refusal(request: Coroutine[Any, Any, object]) -> None:
    """The history records the refusal."""
    with contextlib.suppress(RefusalError):
        await request


_SITE_TYPES: dict[Behavior, type[SimulatedSite]] = {
    Behavior.STRAGGLER: StragglingSite,
    Behavior.DUPLICATE: DuplicatingSite,
    Behavior.STALE_PARENT: StaleSite,
    Behavior.RETRY_STORM: RetryingSite,
    Behavior.SILENT_AFTER_CHALLENGE: SilentSite,
    Behavior.SLOW_ANSWERS: SlowSite,
    Behavior.COPIED_DELTA: CopyingSite,
}


def create_site(profile: SiteProfile, client: SiteClient) -> SimulatedSite:
    return _SITE_TYPES.get(profile.behavior, SimulatedSite)(profile, client)

"""One site's part in a round, as separate stages. Each stage is safe to repeat, also after a restart."""

import asyncio
import secrets
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import structlog
from msgspec import UNSET
from msgspec.structs import replace

from coframe.audit.commitment import get_trace_size
from coframe.audit.disclosure import DisclosureError
from coframe.client.credentials import Credentials
from coframe.client.late_audit import complete_late_audit
from coframe.client.transport import PoolClient, UploadHook
from coframe.concurrency.retries import RetryPolicy, retry_operation
from coframe.concurrency.tasks import run_until_first
from coframe.formats import get_round_format
from coframe.protocol.api import MAX_WAIT_MS, Challenge, RoundOutcome, SubmissionStatus
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob
from coframe.protocol.challenges import (
    FIRST_LATE_AUDIT_VERSION,
    build_proof_trailer,
    get_challenge_keys,
    verify_challenge,
)
from coframe.protocol.encoding import MAX_INTEGER, Bytes, hash_bytes, hash_message
from coframe.protocol.errors import CoframeError, IntegrityError, Reason, RefusalError, UnavailableError
from coframe.protocol.pool_log import Epoch
from coframe.protocol.rounds import (
    Commitment,
    PassSignatures,
    Receipt,
    Refusal,
    RoundRecord,
    Verdict,
    derive_trace_context,
)
from coframe.protocol.signatures import Signed
from coframe.protocol.standings import TIMEOUT_REASONS
from coframe.site.abandonment import RoundAbandonedError, build_abandoned_entry
from coframe.site.advice import classify_failure
from coframe.site.chain import LAGGING_NODE_DELAY_S
from coframe.site.contributor import AuditResponder, Contributor, TrainingJob
from coframe.site.disclosure_policy import check_submission, check_submission_rate
from coframe.site.evidence import Violation, save_evidence
from coframe.site.follower import PoolFollower, Round
from coframe.site.options import SiteOptions
from coframe.site.passed_late_audit import PassedLateAudit, load_late_audit, save_late_audit
from coframe.site.payload_file import load_payload, write_payload
from coframe.site.readers import accept_readers, fetch_reader_history
from coframe.site.reports import LOST_IN_RECOVERY, check_outcome, has_recovered_before_end
from coframe.site.state import MAX_HISTORY_LENGTH, UNCHECKED_CODE, HistoryEntry, PendingSubmission
from coframe.storage.clock import format_time, get_unix_time_ms
from coframe.storage.files import PRIVATE_DIRECTORY_MODE, create_directory

__all__ = ["PreparedSubmission", "Round", "SiteClient", "SiteOptions"]

RETRY_INTERVAL_MS = 500  # After a local I/O error, while a delta is pending.
LATE_ANSWER_RETRY_TIMEOUT_S = 30.0  # After a local I/O error. The site does not train meanwhile.
MIN_LATE_AUDIT_TIMEOUT_S = 180.0  # For short rounds. The site's next delta would make the offense final.
DEFERRED_CHECK_TIMEOUT_S = 1.0  # The next round starts the check again.

logger = structlog.get_logger()


@dataclass
class PreparedSubmission:
    """A signed commitment whose payload and trace are durable."""

    commitment: Signed[Commitment]
    payload: memoryview
    directory: Path
    contributor: Contributor
    challenge_key: str  # Of the round record to which the trace is bound.
    warning: Refusal | None = None
    transition_count: int | None = None
    _prover: AuditResponder | None = field(default=None, init=False)
    _answers: list[BlobRef] = field(default_factory=list, init=False)

    def compute_answer(self, challenge: Challenge) -> Bytes:
        """Raises ``DisclosureError`` for any but the one valid challenge: two could open every share of a column.

        A seed depends on the earlier answers, so a restarted site first computes those again. The proofs of answered
        exchanges are verified too: the last answer may contain them, and an invalid one would fail the audit.
        """
        commitment, exchange_index = self.commitment.message, challenge.exchange_index
        if exchange_index >= EXCHANGE_COUNT or len(challenge.proofs) != exchange_index + 1:
            raise DisclosureError(
                f"challenge {exchange_index} has {len(challenge.proofs)} proofs, expected one for each exchange up to "
                f"it, and at most {EXCHANGE_COUNT}"
            )
        self._prover = self._prover or self.contributor.create_verifying_prover(self.directory, commitment)
        for index in range(exchange_index + 1):
            proof = bytes.fromhex(challenge.proofs[index])
            try:
                seed = verify_challenge(self.challenge_key, commitment, self._answers[:index], proof)
            except IntegrityError as error:
                raise DisclosureError(f"challenge {index} is not the one that the round fixes: {error}") from error
            if index < min(len(self._answers), exchange_index):
                continue
            answer = self._prover.answer(index, seed)
            if index == EXCHANGE_COUNT - 1 and (trailer := build_proof_trailer(self.challenge_key, challenge.proofs)):
                answer = b"".join((answer, trailer))
            if index == len(self._answers):
                self._answers.append(describe_blob(BlobKind.SUBMISSION, commitment.round_number, answer))
        return answer

    def release_prover(self) -> None:
        """Free the trace's memory. The traceback of a retried request can hold this object until a full collection."""
        self._prover = None
        self._answers.clear()


def _require_challenge_key(record: RoundRecord) -> str:
    if (keys := get_challenge_keys(record)) is UNSET:
        raise DisclosureError(f"round {record.round_number} has no challenge_key, so its challenges cannot be verified")
    return keys


class SiteClient(PoolFollower):
    """Use as ``async with SiteClient(...) as site``. ``run_round`` shows the order of the stages."""

    def __init__(
        self, directory: Path, credentials: Credentials, contributor: Contributor, options: SiteOptions | None = None
    ) -> None:
        super().__init__(directory, credentials, options)
        self.contributor = contributor
        self.delay_cause: Exception | None = None  # Recorded in place of ``late``, if the site misses the round.
        # Awaited before a permitted round trains. It may raise ``CoframeError`` to submit nothing in that round.
        self.before_training: Callable[[Round], Awaitable[None]] | None = None
        self._outcome_check: asyncio.Task[None] | None = None
        self._submission_epoch: Epoch | None = None  # When the newest upload began.
        self._newest_submission: PreparedSubmission | None = None
        self._late_audit = load_late_audit(self.store.work_directory)

    async def run_round(self, current: Round | None = None) -> HistoryEntry:
        """Take part in ``current``. With None, finish the pending round, or else take part in the next one."""
        pending = self.store.state.pending
        if current is None and pending is not None:
            round_number = pending.record.message.round_number
        else:
            current = current or await self.wait_for_round()
            round_number = current.record.round_number
        if self.store.state.unchecked and (self._outcome_check is None or self._outcome_check.done()):
            self._outcome_check = asyncio.create_task(self._check_deferred_outcomes())
        entry = await run_until_first(
            self._complete_round(current, round_number), self._wait_for_outage(round_number + 1)
        )
        return entry or await self._defer_outcome(round_number)

    async def close(self) -> None:
        if self._outcome_check is not None and self._outcome_check.cancel():
            await asyncio.wait([self._outcome_check])
        await super().close()

    async def _defer_outcome(self, round_number: int) -> HistoryEntry:
        """Keep the record and the receipt, so that a pool cannot escape their check by withholding the outcome."""
        pending, unchecked = self._get_pending_submission(round_number), self.store.state.unchecked or ()
        message = "the pool cannot serve the outcome of this round; the site checks its delta's verdict once it can"
        receipt = None if pending is None else pending.receipt
        entry = HistoryEntry(round_number, get_unix_time_ms(), None, None, receipt, None, None, UNCHECKED_CODE, message)
        if pending is not None:
            await self.store.update_state(pending=None, unchecked=(*unchecked, pending)[-MAX_HISTORY_LENGTH:])
        await asyncio.to_thread(self.store.append_history, entry)
        await asyncio.to_thread(self.store.remove_round_directories)
        return entry

    async def _check_deferred_outcomes(self) -> None:
        """It has its own connection, since each failure would move the site's uploads to another node."""
        options = self.pool.connection.derive_options(DEFERRED_CHECK_TIMEOUT_S)
        async with PoolClient(self.pool.credentials, options) as pool:
            pool.connection.set_node_urls(self.pool.connection.node_urls)
            for pending in self.store.state.unchecked or ():
                round_number = pending.record.message.round_number
                try:
                    outcome = await pool.get_outcome(round_number)
                    if outcome is None or outcome.result.message.round_number != round_number:
                        continue
                    entry = await self._record_outcome(pool, outcome, pending, None)
                    others = tuple(other for other in self.store.state.unchecked or () if other != pending)
                    await self.store.update_state(unchecked=others or UNSET)
                except (CoframeError, OSError) as error:
                    logger.warning("the outcome is still unavailable", round=round_number, cause=str(error))
                    continue
                log = logger.info if entry.error_code is None else logger.error
                log("the deferred outcome was checked", round=round_number, cause=entry.error_message)

    def _get_pending_submission(self, round_number: int) -> PendingSubmission | None:
        pending = self.store.state.pending
        return pending if pending is not None and pending.record.message.round_number == round_number else None

    async def _complete_round(self, current: Round | None, round_number: int) -> HistoryEntry | None:
        failure: Exception | None = None

        async def contribute_delta(opened: Round | None) -> None:
            nonlocal failure
            try:
                await self._contribute_until_done(opened, round_number)
                failure = None
            except (CoframeError, OSError) as error:
                logger.warning("no delta was completed", round=round_number, cause=str(error))
                failure = error

        async def repeat_submission() -> None:
            if self.should_repeat_submission(round_number):
                await contribute_delta(None)

        await contribute_delta(current)
        try:
            outcome = await self.wait_for_outcome(round_number, repeat_submission)
        except RoundAbandonedError:
            return build_abandoned_entry(round_number, None)
        if current is None:
            # The pending round may be long past. Without this, the site would first download its obsolete weights.
            await self.chain.follow_revision(await self.pool.get_head())
        try:
            await self.apply_outcome(outcome)
        except RefusalError as error:
            if error.reason != Reason.NOT_FOUND:
                raise
            logger.warning("the pool no longer has the revision's weights", round=round_number, cause=error.message)
        await self.answer_late_audit(outcome)
        return await self.finish_round(outcome, failure)

    async def answer_late_audit(self, outcome: RoundOutcome) -> None:
        """Complete an audit that has timed out, before ``finish_round`` deletes the trace."""
        pending = self._get_pending_submission(outcome.result.message.round_number)
        refusal = outcome.submission and outcome.submission.verdict and outcome.submission.verdict.refusal
        if pending is None or not refusal or refusal.reason not in TIMEOUT_REASONS:
            return
        if pending.record.message.version < FIRST_LATE_AUDIT_VERSION:
            return
        commitment = pending.commitment.message
        self.contributor.release_memory_trace()
        if self._newest_submission is not None:
            self._newest_submission.release_prover()

        answers: list[Bytes] = []
        epoch = self.witness.get_epoch()

        async def read_answer(challenge: Challenge) -> Bytes:
            if challenge.exchange_index == 0:
                self._newest_submission = await self.load_submission()
            assert self._newest_submission is not None
            try:
                return await asyncio.to_thread(self._newest_submission.compute_answer, challenge)
            except OSError:
                self._newest_submission.release_prover()
                raise

        async def compute_answer(challenge: Challenge) -> Bytes:
            read, policy = partial(read_answer, challenge), RetryPolicy(RETRY_INTERVAL_MS / 1000)
            answers.append(await retry_operation(read, policy, OSError, timeout_s=LATE_ANSWER_RETRY_TIMEOUT_S))
            return answers[-1]

        signatures: list[PassSignatures] = []
        has_passed = await self._send_late_audit(commitment, compute_answer, signatures.append)
        if (has_passed or signatures) and len(answers) == EXCHANGE_COUNT:
            contents = tuple(map(bytes, answers))
            await self._keep_late_audit(PassedLateAudit(commitment, contents, epoch, next(iter(signatures), None)))

    async def _keep_late_audit(self, audit: PassedLateAudit | None) -> None:
        self._late_audit = audit
        await asyncio.to_thread(save_late_audit, self.store.work_directory, audit)

    async def _repeat_late_audit(self) -> None:
        """A recovery may have lost the pass. Without it, the site's next delta would make the timeout an offense."""
        if (audit := self._late_audit) is None or audit.epoch == (epoch := self.witness.get_epoch()):
            return
        has_passed = await self._send_late_audit(
            audit.commitment,
            lambda challenge: asyncio.sleep(0, audit.answers[challenge.exchange_index]),
            lambda _: None,
        )
        await self._keep_late_audit(replace(audit, epoch=epoch) if has_passed else None)

    async def _send_late_audit(
        self,
        commitment: Commitment,
        compute_answer: Callable[[Challenge], Awaitable[Bytes]],
        keep_signatures: Callable[[PassSignatures], None],
    ) -> bool:
        try:
            async with PoolClient(self.pool.credentials, self.pool.connection.derive_options(None)) as pool:
                pool.connection.set_node_urls(self.pool.connection.node_urls)
                has_passed = await run_until_first(
                    complete_late_audit(pool, commitment, compute_answer, self.kept_rounds.read_blob, keep_signatures),
                    self._wait_for_second_opening(),
                )
        except (CoframeError, OSError) as error:
            logger.warning("the late audit has not passed", round=commitment.round_number, cause=str(error))
            return False
        logger.info("late audit ended", round=commitment.round_number, has_passed=has_passed)
        return has_passed

    async def _wait_for_second_opening(self) -> bool:
        """Return False once two more rounds have opened, and ``MIN_LATE_AUDIT_TIMEOUT_S`` have passed."""
        deadline = time.monotonic() + MIN_LATE_AUDIT_TIMEOUT_S
        first_number: int | None = None
        round_number = 0
        while first_number is None or round_number < first_number + 2:
            if (record := (await self.pool.get_round(round_number, MAX_WAIT_MS)).record) is not None:
                round_number = record.message.round_number
                first_number = first_number or round_number
            await asyncio.sleep(LAGGING_NODE_DELAY_S)
        return await asyncio.sleep(deadline - time.monotonic(), False)

    def should_repeat_submission(self, round_number: int) -> bool:
        """Return whether the pool has recovered since the upload began. It may then lack the delta or an answer."""
        is_pending = self._get_pending_submission(round_number) is not None
        return is_pending and self._submission_epoch != self.witness.get_epoch()

    async def _contribute_until_done(self, current: Round | None, round_number: int) -> None:
        """Resume a pending delta after each I/O error, as a restart would. An unanswered audit is an offense."""
        is_first_error = True
        while True:
            try:
                return await self._contribute_delta(current)
            except OSError as error:
                pending, current = self.store.state.pending, None
                if pending is None or pending.record.message.round_number != round_number:
                    raise
                if is_first_error:
                    logger.warning("retrying until the round ends", round=round_number, cause=str(error))
                    is_first_error = False
                if await self.pool.get_outcome(round_number, RETRY_INTERVAL_MS) is not None:
                    raise
                await asyncio.sleep(LAGGING_NODE_DELAY_S)

    async def restore_weights(self, weights: BlobRef) -> None:
        """Like ``synchronize_weights``, and also download them again if the file was damaged since.

        Raises ``UnavailableError`` if the download keeps failing after the pool has opened a later round.
        """
        await asyncio.to_thread(self.weights.verify_content)
        record = self.store.state.record
        round_number = record.message.round_number if record else self.get_head().round_number
        await run_until_first(self.synchronize_weights(weights), self._wait_for_outage(round_number))
        if self.weights.digest != weights.digest:
            raise UnavailableError(f"no node serves the weights {weights.digest}, and round {round_number} has ended")

    async def _contribute_delta(self, current: Round | None) -> None:
        if current is not None:
            get_round_format(current.record.version).require_training()
        if current is None:
            submission = await self.load_submission()
        elif not current.is_on_roster:
            message = f"the site's key is not on the roster of round {current.record.round_number}"
            raise RefusalError(Reason.NOT_ON_ROSTER, message)
        elif not current.is_open:
            raise RefusalError(
                Reason.LATE,
                f"round {current.record.round_number} had closed when the site saw it, at "
                f"{format_time(get_unix_time_ms() / 1000)}; its deadline was {current.record.deadline_ms / 1000:g} s "
                "after it opened",
            )
        else:
            logger.info("training", round=current.record.round_number, base_revision=current.record.base_revision)
            submission = await self.prepare_submission(current)
        status = await self.submit(submission)
        logger.info("delta saved", round=submission.commitment.message.round_number)
        await self.answer_audit(submission, status)
        logger.info("audit answered", round=submission.commitment.message.round_number)

    async def prepare_submission(self, current: Round, contributor: Contributor | None = None) -> PreparedSubmission:
        """Train, commit to the trace, and make the signed commitment durable. Nothing is sent."""
        record, config, credentials = current.record, current.config, self.pool.credentials
        contributor, challenge_key = contributor or self.contributor, _require_challenge_key(record)
        await self._correct_future_times()
        commitment_times_ms = self._check_commitment_limits(current)
        has_reader_list = await self._check_readers(record)
        round_format = get_round_format(record.version)
        trace_size = get_trace_size(config.model, config.recipe, config.audit)
        self.check_disk_limit(
            round_size := record.base_weights.size + round_format.get_payload_size(config) + trace_size
        )
        remove_rounds = self.kept_rounds.remove_oldest_rounds
        await asyncio.to_thread(remove_rounds, record.round_number, round_size, self.options.max_disk_bytes)
        if self.before_training is not None:
            await self.before_training(current)
        if self._newest_submission is not None:
            self._newest_submission.release_prover()
        await self.restore_weights(record.base_weights)
        await self._keep_best_weights(record, round_size)
        clock_offset_ms = await self._measure_clock_offset()
        job = TrainingJob(
            record,
            config,
            current.assets,
            self.weights.get_weights(),
            derive_trace_context(record, credentials.name),
            secrets.token_bytes(32),
            self.store.get_round_directory(record.round_number),
        )

        late_audit = self._late_audit if record.version >= FIRST_LATE_AUDIT_VERSION else None
        late_audit_signatures = late_audit.signatures if late_audit else None

        def build_submission() -> PreparedSubmission:
            self.store.remove_round_directories()
            create_directory(job.directory, PRIVATE_DIRECTORY_MODE)
            try:
                contribution = contributor.build_contribution(job)
                payload = write_payload(job.directory, contribution.payload)
                contributor.protect_files(job.directory)
                self.kept_rounds.keep_payload(record.round_number, job.directory)
            except OSError:
                self.store.remove_round_directories()  # The trace may have filled the disk that records the cause.
                raise
            commitment = Commitment(
                record.round_number,
                hash_message(record),
                record.parent_revision,
                credentials.name,
                hash_bytes(payload),
                len(payload),
                contribution.trace_root,
                approves_base=contribution.approves_base,
                has_reader_list=True if has_reader_list else UNSET,
                late_audit_signatures=late_audit_signatures or UNSET,
            )
            signed = credentials.key.sign_message(commitment)
            warning, count = contribution.warning, contribution.transition_count
            return PreparedSubmission(signed, payload, job.directory, contributor, challenge_key, warning, count)

        submission = await asyncio.get_running_loop().run_in_executor(self.options.training_executor, build_submission)
        count = UNSET if submission.transition_count is None else submission.transition_count
        await self.store.update_state(
            pending=PendingSubmission(current.signed_record, submission.commitment, None, submission.warning, count),
            last_committed_round=record.round_number,
            commitment_times_ms=(*commitment_times_ms, get_unix_time_ms()),
            node_commitment_time_ms=UNSET
            if clock_offset_ms is None
            else min(max(0, get_unix_time_ms() + clock_offset_ms), MAX_INTEGER),
        )
        self.pool.connection.return_to_first_node()  # A node that was slow before the training may have recovered.
        return submission

    async def _measure_clock_offset(self) -> int | None:
        """Return by how much a node's clock is ahead of the site's, if the site has a daily limit."""
        if self.options.max_submissions_per_day is None:
            return None
        try:
            return await self.pool.request("GET", "/v1/time", int) - get_unix_time_ms()
        except RefusalError as error:
            if error.reason != Reason.NOT_FOUND:
                raise
            return None

    async def _correct_future_times(self) -> None:
        """Replace the times of a clock that was ahead. The pool's clock has no effect on any other time."""
        state, now_ms = self.store.state, get_unix_time_ms()
        if max(state.commitment_times_ms, default=0) > now_ms:
            latest_ms = now_ms if state.node_commitment_time_ms is UNSET else min(now_ms, state.node_commitment_time_ms)
            times_ms = tuple(latest_ms if time_ms > now_ms else time_ms for time_ms in state.commitment_times_ms)
            await self.store.update_state(commitment_times_ms=times_ms)

    def _check_commitment_limits(self, current: Round) -> list[int]:
        """Raise ``DisclosureError`` unless the site may commit. Return the commitment times that count."""
        state, config, round_number = self.store.state, current.config, current.record.round_number
        if round_number <= state.last_committed_round:
            raise DisclosureError(
                f"the site has committed in round {state.last_committed_round}, so it cannot in round {round_number}"
            )
        check_submission(config, current.record.quorum, None, self.options.disclosure_limits)
        return check_submission_rate(state.commitment_times_ms, self.options.max_submissions_per_day)

    async def _check_readers(self, record: RoundRecord) -> bool:
        """Return whether the site lists its readers. Raises ``DisclosureError`` if the round has another."""
        if (accepted := self.options.disclosure_limits.readers) is not None:
            history = await fetch_reader_history(self.pool)
            await asyncio.to_thread(accept_readers, self.store.directory, history, accepted, record.round_number)
        return accepted is not None

    async def _check_pending_limits(self, pending: PendingSubmission) -> None:
        """The limits may have changed since the commitment. An unanswered audit keeps a saved delta from a revision."""
        record, count = pending.record.message, None if pending.transition_count is UNSET else pending.transition_count
        config = await self.options.cache.get_config(self.pool, record.config)
        check_submission(config, record.quorum, count, self.options.disclosure_limits)
        if pending.receipt is None:
            check_submission_rate(self.store.state.commitment_times_ms[:-1], self.options.max_submissions_per_day)
            if await self._check_readers(record) and not pending.commitment.message.has_reader_list:
                raise DisclosureError(
                    "the site committed before it listed its readers, so a later one could read the delta"
                )

    async def load_submission(self) -> PreparedSubmission:
        """Return the pending submission. Raises ``DisclosureError``, or ``IntegrityError`` for a lost payload."""
        pending = self.store.state.pending
        if pending is None:
            raise CoframeError(f"{self.store.directory} has no pending submission")
        get_round_format(pending.record.message.version).require_training()
        await self._check_pending_limits(pending)
        await self.store.update_state()  # The write that created ``pending`` may have failed.
        commitment = pending.commitment.message
        directory = self.store.get_round_directory(commitment.round_number)
        self.contributor.fit_thread_count(pending.record.message.base_weights.size // 4)
        await asyncio.to_thread(self.contributor.restore_files, directory)
        payload = await asyncio.to_thread(load_payload, directory, commitment.payload)
        challenge_key = _require_challenge_key(pending.record.message)
        return PreparedSubmission(
            pending.commitment, payload, directory, self.contributor, challenge_key, pending.warning
        )

    async def submit(self, submission: PreparedSubmission, before_chunk: UploadHook | None = None) -> SubmissionStatus:
        """Upload the payload. Return once the site has the pool's receipt on its own disk."""
        epoch = self._submission_epoch = self.witness.get_epoch()
        await self._repeat_late_audit()
        self._newest_submission = submission
        self.pool.connection.monitor.is_idle = False
        self.pool.connection.set_uploading(True)
        status = await self.pool.submit_payload(submission.commitment, submission.payload, before_chunk)
        commitment = submission.commitment.message
        expected = Receipt(commitment.round_number, commitment.participant, hash_message(commitment))
        if status.receipt is None or status.receipt.message != expected:
            raise IntegrityError(f"the pool returned the receipt {status.receipt}, expected {expected}")
        pending = self.store.state.pending
        if pending is not None and pending.commitment == submission.commitment:
            updated = replace(pending, receipt=pending.receipt or status.receipt, receipt_epoch=epoch or UNSET)
            if updated != pending:
                await self.store.update_state(pending=updated)
        return status

    async def answer_audit(
        self,
        submission: PreparedSubmission,
        status: SubmissionStatus,
        before_answer: Callable[[Challenge], Awaitable[None]] | None = None,
    ) -> SubmissionStatus:
        round_number = submission.commitment.message.round_number
        connection, refusal_count = self.pool.connection, 0
        while (challenge := status.challenge) is not None and status.verdict is None:
            if before_answer is not None:
                await before_answer(challenge)
            try:
                answer = await asyncio.to_thread(submission.compute_answer, challenge)
            except DisclosureError:  # One node or region may have sent a wrong challenge.
                refusal_count += 1
                if refusal_count >= connection.count_majority_attempts():
                    raise
                connection.leave_node(connection.node_index)
                status = await self.pool.get_submission(round_number)
            else:
                refusal_count = 0
                await asyncio.to_thread(self.kept_rounds.keep_answer, round_number, challenge.exchange_index, answer)
                status = await self.pool.send_answer(round_number, challenge.exchange_index, answer)
        return status

    async def finish_round(self, outcome: RoundOutcome, failure: Exception | None = None) -> HistoryEntry:
        """Check the round's report against the receipt, record the outcome, and delete the payload and trace."""
        pending = self._get_pending_submission(outcome.result.message.round_number)
        entry = await self._record_outcome(self.pool, outcome, pending, failure)
        self.delay_cause = None
        late_audit = self._late_audit if outcome.revision and outcome.submission else None
        if late_audit and late_audit.commitment.round_number < entry.round_number - 1:
            await self._keep_late_audit(None)  # A recovery can still lose the first round that lists it.
        if pending is not None:
            await self.store.update_state(pending=None)
        await asyncio.to_thread(self.store.remove_round_directories)
        await self._keep_round_copy(entry.round_number)
        return entry

    async def _record_outcome(
        self, pool: PoolClient, outcome: RoundOutcome, pending: PendingSubmission | None, failure: Exception | None
    ) -> HistoryEntry:
        receipt = None if pending is None else pending.receipt
        if receipt is None and outcome.submission is not None:
            receipt = outcome.submission.receipt
        record = None if pending is None else pending.record
        verdict, evidence = (None, None) if receipt is None else await check_outcome(pool, outcome, receipt, record)
        if evidence is not None and evidence.violation is Violation.DROPPED_DELTA and pending and pending.receipt_epoch:
            await self.witness.fetch_current_log()
            if has_recovered_before_end(self.witness.log, pending.receipt_epoch, outcome):
                verdict, evidence = Verdict(LOST_IN_RECOVERY), None
        if receipt is None and isinstance(failure, RefusalError) and failure.reason == Reason.LATE:
            failure = self.delay_cause or failure
        error_code = error_message = None
        if evidence is not None:
            path = save_evidence(self.store.directory, evidence)
            error_code, error_message = str(evidence.violation), f"{evidence.description}; the proof is in {path}"
        elif failure is not None:
            error_code, error_message = classify_failure(failure)
        entry = HistoryEntry(
            outcome.result.message.round_number,
            get_unix_time_ms(),
            None if outcome.revision is None else outcome.revision.message.number,
            outcome.result.message.skip,
            receipt,
            verdict,
            None if pending is None else pending.warning,
            error_code,
            error_message,
        )
        await asyncio.to_thread(self.store.append_history, entry)
        return entry

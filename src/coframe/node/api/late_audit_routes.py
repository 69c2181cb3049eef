"""Endpoints through which a site completes an audit that has timed out. ``docs/formats/version-6.md`` has the rules."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.formats import get_round_format
from coframe.node.api.blob_access import authorize_secret
from coframe.node.api.calls import SITE_ROLE, Call, Route
from coframe.node.api.context import ApiContext
from coframe.node.keys.node_keys import NodeKeys
from coframe.node.rounds.late_verifier import LATE_AUDIT_PATH, LateAuditRequest, split_transcript
from coframe.node.state.late_audit_records import LateAudit, decode_late_audit
from coframe.node.state.ledger import RoundState
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob
from coframe.protocol.challenges import get_trailer_size
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.late_audits import (
    LATE_ANSWERS_PATH,
    LATE_TRANSCRIPT_PATH,
    LateAnswers,
    LateAuditPass,
    LateAuditStatus,
)
from coframe.protocol.members import Member
from coframe.protocol.rounds import RoundReport, Submission
from coframe.protocol.signatures import Signed, merge_signatures, verify_message

MAX_TRANSCRIPT_SIZE = 128 << 20  # Twice the limit of the answers with the preset large.


@dataclass(frozen=True)
class _Progress:
    """A site's late audit, as of ``state``."""

    state: RoundState
    report: RoundReport
    submission: Submission
    stored_value: bytes | None
    audit: LateAudit | None  # None unless the site has signed the stored record for ``submission``.

    @property
    def answers(self) -> tuple[BlobRef, ...]:
        return self.audit.answers.message.answers if self.audit else self.submission.answers

    @property
    def expected_pass(self) -> LateAuditPass:
        return LateAuditPass(self.report.record.round_number, self.submission.participant)


async def _is_signed_by_site(context: ApiContext, audit: LateAudit, submission: Submission) -> bool:
    owner = await context.ledger.find_member(audit.public_key)
    with suppress(RefusalError):
        actual = owner and owner.name, verify_message(audit.answers, audit.public_key).commitment_hash
        return actual == (submission.participant, hash_message(submission.commitment.message))
    return False


async def _read_progress(call: Call, name: str) -> _Progress:
    context, round_number = call.context, call.get_count("round_number")
    state = await context.view.refresh()
    standing = (await context.records.get_standings(state)).get(name)
    if standing is None or standing.timeout_round != round_number:
        message = f"{name!r} owes no audit of round {round_number}"
        raise RefusalError(Reason.NOT_FOUND, message)
    ended = await context.records.get_ended_round(state, round_number)
    if (submission := ended.submissions.get(name)) is None:
        raise RefusalError(Reason.NOT_FOUND, f"a recovery has lost the report of round {round_number}")
    audit = decode_late_audit(value := await context.ledger.get_late_audit(name))
    is_valid = audit is not None and await _is_signed_by_site(context, audit, submission)
    return _Progress(state, ended.report, submission, value, audit if is_valid else None)


def _needs_transcript(keys: NodeKeys, progress: _Progress) -> bool:
    """Return whether this node's write would complete the record, or is the first."""
    audit, trust_root, expected = progress.audit, keys.trust_root, progress.expected_pass
    if audit is None or not audit.attestation or not audit.is_attested(trust_root, expected, 1):
        return True
    merged = merge_signatures([keys.signer.sign_message(expected), audit.attestation])
    is_completed = replace(audit, attestation=merged).is_attested(trust_root, expected, trust_root.region_threshold)
    return is_completed and not _has_passed(keys, progress)


def _has_passed(keys: NodeKeys, progress: _Progress) -> bool:
    if (audit := progress.audit) is None or not 0 < audit.report_round <= progress.state.next_report_round:
        return False
    return audit.is_attested(keys.trust_root, progress.expected_pass, keys.trust_root.region_threshold)


async def _select_attestation(context: ApiContext, progress: _Progress) -> Signed[LateAuditPass] | UnsetType:
    """The pass names no commitment, so it would clear another delta's timeout if a rollback reopened the round."""
    with suppress(RefusalError):
        await authorize_secret(context, progress.report.record.round_number)
        return progress.audit.attestation if progress.audit else UNSET
    return UNSET


async def _build_status(context: ApiContext, progress: _Progress) -> LateAuditStatus:
    keys, report, commitment = context.runtime.keys, progress.report, progress.submission.commitment.message
    proofs = await context.admission.challenges.get_proofs(report.record, report.secret, commitment, progress.answers)
    has_passed = _has_passed(keys, progress)
    attestation = await _select_attestation(context, progress) if has_passed else UNSET
    return LateAuditStatus(proofs, _needs_transcript(keys, progress), has_passed, attestation)


async def _check_answers(context: ApiContext, progress: _Progress, posted: LateAnswers) -> None:
    commitment = progress.submission.commitment.message
    if posted.commitment_hash != (expected_hash := hash_message(commitment)):
        message = f"commitment_hash is {posted.commitment_hash}, expected {expected_hash}"
        raise RefusalError(Reason.CONFLICTING_COMMITMENT, message)
    for index, (answer, recorded) in enumerate(zip(posted.answers, progress.answers, strict=False)):
        if answer != recorded:
            message = f"answer {index} has hash {answer.digest}, but {recorded.digest} is already recorded"
            raise RefusalError(Reason.CONFLICTING_ANSWER, message)
    config = await context.records.get_config(progress.report.record.config)
    for answer, limit in zip(
        posted.answers, get_round_format(config.version).get_answer_size_limits(config), strict=False
    ):
        if answer.size > limit + get_trailer_size(progress.report.record):
            raise RefusalError(Reason.REQUEST_TOO_LARGE, f"an answer has {answer.size} bytes; the limit is {limit}")


async def post_late_answers(call: Call, member: Member) -> LateAuditStatus:
    """Record the hashes of further answers, and only then release the challenges that follow from them."""
    context, signed = call.context, await call.read_message(Signed[LateAnswers])
    posted = verify_message(signed, call.public_key)
    await context.admission.pacer.wait_for_token(member.name)
    while True:
        await _check_answers(context, progress := await _read_progress(call, member.name), posted)
        if len(posted.answers) <= len(progress.answers):
            return await _build_status(context, progress)
        audit = LateAudit(signed, call.public_key)
        await context.ledger.swap_late_audit(progress.state, member.name, progress.stored_value, audit)


async def _verify_transcript(call: Call, progress: _Progress, transcript: memoryview) -> bool:
    context, answers, round_number = call.context, progress.answers, progress.report.record.round_number
    if len(answers) < EXCHANGE_COUNT:
        raise RefusalError(Reason.CONFLICT, f"{len(answers)} answers are recorded, expected {EXCHANGE_COUNT}")
    if len(transcript) != (expected_size := sum(answer.size for answer in answers)):
        raise RefusalError(Reason.CONFLICTING_ANSWER, f"the body has {len(transcript)} bytes, expected {expected_size}")
    for index, content in enumerate(split_transcript(answers, transcript)):
        actual = await asyncio.to_thread(describe_blob, BlobKind.SUBMISSION, round_number, content)
        if actual != answers[index]:
            message = f"answer {index} has hash {actual.digest}, but {answers[index].digest} is already recorded"
            raise RefusalError(Reason.CONFLICTING_ANSWER, message)
    request = LateAuditRequest(round_number, progress.submission.participant, answers)
    body = await asyncio.to_thread(request.encode_body, transcript)
    return await context.control.call(context.runtime.settings.node_index, LATE_AUDIT_PATH, bool, body)


async def post_late_transcript(call: Call, member: Member) -> LateAuditStatus:
    """Verify the recorded answers, whose contents are the body, and add this node's signature if they pass."""
    context, keys = call.context, call.context.runtime.keys
    await context.admission.pacer.wait_for_token(member.name)
    async with context.transcript_uploads.admit_upload(
        call.public_key, call.require_body_size(MAX_TRANSCRIPT_SIZE), True
    ):
        transcript = await call.read_body(MAX_TRANSCRIPT_SIZE)
        is_verified = await _verify_transcript(call, progress := await _read_progress(call, member.name), transcript)
    while is_verified and (audit := progress.audit) and _needs_transcript(keys, progress):
        signatures, trust_root = [keys.signer.sign_message(progress.expected_pass)], keys.trust_root
        if audit.attestation and audit.is_attested(trust_root, progress.expected_pass, 1):
            signatures.append(audit.attestation)
        audit = replace(audit, attestation=merge_signatures(signatures), report_round=progress.state.next_report_round)
        is_written = await context.ledger.swap_late_audit(progress.state, member.name, progress.stored_value, audit)
        progress = await _read_progress(call, member.name)
        if is_written:
            break
    return await _build_status(context, progress)


ROUTES = [
    Route("POST", LATE_ANSWERS_PATH, SITE_ROLE, post_late_answers),
    Route("POST", LATE_TRANSCRIPT_PATH, SITE_ROLE, post_late_transcript),
]

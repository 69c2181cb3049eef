"""Endpoints through which a site takes part in a round."""

import time

from aiohttp import web

from coframe.node.api.bodies import RequestBody
from coframe.node.api.calls import ADMINISTRATOR_ROLE, ANY_ROLE, ANY_STATE, SITE_ROLE, Call, Route
from coframe.node.recovery.pool_log import RecoveringError
from coframe.node.recovery.silence import may_predate_discontinuity
from coframe.node.rounds.ending import abort_round
from coframe.node.transfers import AnswerProgress
from coframe.protocol.answer_signatures import AnswerSignature
from coframe.protocol.api import RoundOutcome, RoundStatus, SubmissionStatus
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.members import Member, Role
from coframe.protocol.rounds import Commitment, RoundResult
from coframe.protocol.signatures import Signed


async def get_round(call: Call, member: Member) -> RoundStatus:
    view, after = call.context.view, call.get_count("after", 0)
    if call.get_count("wait_ms", 0) == 0:
        await view.refresh()
    await call.wait_until(lambda: view.state.round_number > after)
    if member.role is Role.SITE and may_predate_discontinuity(call.context.ledger.log.state, view.state):
        raise RecoveringError  # A site that adopted an abandoned record would ignore the rounds with lower numbers.
    record, phase = view.state.record, view.state.phase
    if record is None:
        return RoundStatus(None, phase, 0)
    if not member.is_reader and record.get_history().penalties:
        return RoundStatus(None, "ended", 0)  # A stored record of version 2 names penalized sites.
    remaining_ms = max(0, record.deadline_ms - round(1000 * view.round_age_s)) if phase == "open" else 0
    signed, log_state = await call.context.signatures.get_signed(record), call.context.ledger.log.state
    return RoundStatus(call.context.member_chains.mark_reply(log_state, call.public_key, signed), phase, remaining_ms)


async def post_commitment(call: Call, member: Member) -> SubmissionStatus:
    signed, round_number = await call.read_message(Signed[Commitment]), call.get_count("round_number")
    if signed.message.participant != member.name:
        message = f"the commitment names participant {signed.message.participant!r}, but the caller is {member.name!r}"
        raise RefusalError(Reason.FORBIDDEN, message)
    if signed.message.round_number != round_number:
        message = f"the commitment names round {signed.message.round_number}, but the path names {round_number}"
        raise RefusalError(Reason.WRONG_ROUND, message)
    await call.context.admission.pacer.wait_for_token(member.name)
    async with call.context.admission.refusals.record_refusal(member.name, round_number):
        with call.context.transfers.track_transfer(call.request, member.name, round_number):
            return await call.context.admission.pin_commitment(signed, call.get_count("pipelined", 0) > 0)


async def put_payload(call: Call, member: Member) -> SubmissionStatus:
    context, round_number, offset = call.context, call.get_count("round_number"), call.get_count("offset", 0)
    async with context.admission.refusals.record_refusal(member.name, round_number):
        body = RequestBody(call.request)
        with context.transfers.track_transfer(call.request, member.name, round_number, body):
            size = call.request.content_length
            try:
                return await context.admission.save_payload(member.name, round_number, offset, size, body)
            except RefusalError as error:
                if error.reason is Reason.NOT_FOUND and call.get_count("pipelined", 0):
                    message = f"the payload arrived before the commitment was pinned; send both again ({error.message})"
                    raise RefusalError(Reason.OFFSET_MISMATCH, message) from error
                raise


async def put_answer(call: Call, member: Member) -> SubmissionStatus:
    round_number, exchange_index = call.get_count("round_number"), call.get_count("exchange_index")
    _, public_key, request_signature, _ = call.request.headers["Authorization"].split()
    signature, body = AnswerSignature(public_key, request_signature, call.request.raw_path), RequestBody(call.request)
    signature.check_target(round_number, exchange_index)
    answer = AnswerProgress(exchange_index, offset := call.get_count("offset", 0))
    with call.context.transfers.track_transfer(call.request, member.name, round_number, body, True, answer):
        return await call.context.admission.record_answer(
            member.name,
            round_number,
            exchange_index,
            call.require_body_hash(),
            signature,
            call.require_body_size,
            body,
            offset,
        )


async def post_abort(call: Call, member: Member) -> Signed[RoundResult]:
    result = await abort_round(call.context.ledger, call.context.records, _get_round_number(call), member.name)
    await call.context.ledger.log.require_final(result.head_revision)  # The round may have published first.
    return await call.context.signatures.get_signed(result)


def _get_round_number(call: Call) -> int:
    if (round_number := call.get_count("round_number")) == 0:
        raise RefusalError(Reason.WRONG_ROUND, "round 0 does not exist; rounds are numbered from 1")
    return round_number


async def get_submission(call: Call, member: Member) -> SubmissionStatus:
    round_number = call.get_count("round_number")
    await call.context.admission.pacer.wait_for_token(member.name)
    with call.context.transfers.track_transfer(call.request, member.name, round_number, is_audit=True):
        return await call.context.admission.get_status(
            member.name, round_number, call.get_count("answer_offset", 0) > 0
        )


async def _wait_for_finality(call: Call, revision_number: int, timeout_s: float) -> bool:
    """Meanwhile the sites download the revision that its log entry names."""
    view, log = call.context.view, call.context.ledger.log
    if call.get_count("wait_ms", 0) == 0:
        return await log.limit_to_final(revision_number) == revision_number
    await log.changes.wait_until(lambda: log.state.final_revision >= revision_number or not view.has_contact, timeout_s)
    if log.state.final_revision < revision_number:
        view.require_contact()
    return log.state.final_revision >= revision_number


async def get_outcome(call: Call, member: Member) -> RoundOutcome | web.Response:
    context, round_number, deadline = call.context, _get_round_number(call), time.monotonic() + call.get_wait_time_s()
    if context.view.state.ended_round_number < round_number and call.get_count("wait_ms", 0) == 0:
        await context.view.refresh()
    await call.wait_until(lambda: context.view.state.ended_round_number >= round_number)
    if context.view.state.ended_round_number < round_number:
        return web.Response(status=204)
    was_serving = context.ledger.log.state.is_serving
    try:
        ended = await context.records.get_ended_round(context.view.state, round_number)
    except RefusalError:
        if not was_serving:  # The recovery replaces a report that no node has.
            raise RecoveringError from None
        raise
    if not await _wait_for_finality(call, ended.result.head_revision, deadline - time.monotonic()):
        return web.Response(status=204)
    submission, revision = ended.submissions.get(member.name), ended.report.revision
    return RoundOutcome(
        await context.signatures.get_signed(ended.result),
        await context.signatures.get_signed(revision) if revision else None,
        context.admission.build_saved_status(submission.commitment.message, submission.verdict) if submission else None,
    )


ROUTES = [
    Route("GET", "/v1/round", ANY_ROLE, get_round, ANY_STATE),
    Route("POST", "/v1/rounds/{round_number}/commitment", SITE_ROLE, post_commitment),
    Route("PUT", "/v1/rounds/{round_number}/payload", SITE_ROLE, put_payload),
    Route("PUT", "/v1/rounds/{round_number}/answers/{exchange_index}", SITE_ROLE, put_answer),
    Route("GET", "/v1/rounds/{round_number}/submission", SITE_ROLE, get_submission),
    Route("GET", "/v1/rounds/{round_number}/outcome", ANY_ROLE, get_outcome, ANY_STATE),
    Route("POST", "/v1/admin/rounds/{round_number}/abort", ADMINISTRATOR_ROLE, post_abort),
]

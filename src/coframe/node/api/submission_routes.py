"""Endpoints through which a site takes part in a round."""

import time
from functools import partial

from aiohttp import web

from coframe.node.api.calls import ANY_ROLE, SITE_ROLE, Call, Route
from coframe.protocol.api import RoundOutcome, RoundStatus, SubmissionStatus
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.members import Member
from coframe.protocol.rounds import Commitment
from coframe.protocol.signatures import Signed


async def get_round(call: Call, _: Member) -> RoundStatus:
    view, after = call.context.view, call.get_count("after", 0)
    if call.get_count("wait_ms", 0) == 0:
        await view.refresh()
    await call.wait_until(lambda: view.state.round_number > after)
    record = view.state.record
    if record is None:
        return RoundStatus(None, view.state.phase, 0)
    remaining_ms = record.deadline_ms - round(1000 * (time.monotonic() - view.round_seen_at))
    signed_record = call.context.runtime.signing_key.sign_message(record)
    return RoundStatus(signed_record, view.state.phase, max(0, remaining_ms) if view.state.phase == "open" else 0)


async def post_commitment(call: Call, member: Member) -> SubmissionStatus:
    signed, round_number = await call.read_message(Signed[Commitment]), call.get_count("round_number")
    if signed.message.participant != member.name:
        message = f"the commitment names participant {signed.message.participant!r}, but the caller is {member.name!r}"
        raise RefusalError(Reason.FORBIDDEN, message)
    if signed.message.round_number != round_number:
        message = f"the commitment names round {signed.message.round_number}, but the path names {round_number}"
        raise RefusalError(Reason.WRONG_ROUND, message)
    with call.context.transfers.track_transfer(member.name):
        return await call.context.admission.pin_commitment(signed)


async def put_payload(call: Call, member: Member) -> SubmissionStatus:
    round_number, offset = call.get_count("round_number"), call.get_count("offset", 0)
    with call.context.transfers.track_transfer(member.name) as transfer, call.open_body() as read_body:
        return await call.context.admission.save_payload(
            member.name, round_number, offset, call.request.content_length, partial(transfer.observe_read, read_body)
        )


async def put_answer(call: Call, member: Member) -> SubmissionStatus:
    with call.context.transfers.track_transfer(member.name) as transfer, call.open_body() as read_body:
        return await call.context.admission.record_answer(
            member.name,
            call.get_count("round_number"),
            call.get_count("exchange_index"),
            call.require_body_hash(),
            call.require_body_size,
            partial(transfer.observe_read, read_body),
        )


async def get_submission(call: Call, member: Member) -> SubmissionStatus:
    return await call.context.admission.get_status(member.name, call.get_count("round_number"))


async def get_outcome(call: Call, member: Member) -> RoundOutcome | web.Response:
    context, round_number = call.context, call.get_count("round_number")
    if round_number == 0:
        raise RefusalError(Reason.WRONG_ROUND, "round 0 does not exist; rounds are numbered from 1")
    if context.view.state.ended_round_number < round_number and call.get_count("wait_ms", 0) == 0:
        await context.view.refresh()
    await call.wait_until(lambda: context.view.state.ended_round_number >= round_number)
    if context.view.state.ended_round_number < round_number:
        return web.Response(status=204)
    ended, key = await context.records.get_ended_round(context.view.state, round_number), context.runtime.signing_key
    submission, revision = ended.submissions.get(member.name), ended.report.revision
    return RoundOutcome(
        key.sign_message(ended.result),
        key.sign_message(revision) if revision else None,
        context.admission.build_saved_status(submission.commitment.message, submission.verdict) if submission else None,
    )


ROUTES = [
    Route("GET", "/v1/round", ANY_ROLE, get_round),
    Route("POST", "/v1/rounds/{round_number}/commitment", SITE_ROLE, post_commitment),
    Route("PUT", "/v1/rounds/{round_number}/payload", SITE_ROLE, put_payload),
    Route("PUT", "/v1/rounds/{round_number}/answers/{exchange_index}", SITE_ROLE, put_answer),
    Route("GET", "/v1/rounds/{round_number}/submission", SITE_ROLE, get_submission),
    Route("GET", "/v1/rounds/{round_number}/outcome", ANY_ROLE, get_outcome),
]

"""The sites' error reports: one small record for each site, which no round reads."""

from collections.abc import Iterable

from coframe.node.api.calls import SITE_ROLE, STATUS_READER_ROLES, Call, Route
from coframe.node.api.context import ApiContext
from coframe.protocol.encoding import decode_message, encode_message
from coframe.protocol.error_reports import ERROR_REPORT_PATH, ERROR_REPORTS_PATH, MAX_REPORT_SIZE, ErrorReport
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.members import Member
from coframe.protocol.signatures import Signed, verify_message

ERROR_REPORT_PREFIX = "error-reports/"  # A site's name to its signed report with the highest revision.


async def put_error_report(call: Call, member: Member) -> None:
    """Only a report for a newer revision is stored, so a site causes at most one write for each revision."""
    call.context.error_report_buckets[member.name].consume_token(f"the error reports of {member.name!r}")
    signed, runtime = await call.read_message(Signed[ErrorReport], MAX_REPORT_SIZE), call.context.runtime
    report = verify_message(signed, call.public_key)
    actual = report.pool, report.site, report.public_key
    if actual != (expected := (runtime.identity.pool_id, member.name, call.public_key)):
        raise RefusalError(Reason.FORBIDDEN, f"the error report has pool, site and key {actual}, expected {expected}")
    view = call.context.view
    if report.newest_revision > view.state.head.number and report.newest_revision > (await view.refresh()).head.number:
        message = f"the error report scores revision {report.newest_revision}, but the head is {view.state.head.number}"
        raise RefusalError(Reason.WRONG_ROUND, message)
    key = ERROR_REPORT_PREFIX + member.name
    while True:
        stored = await runtime.metadata.get(key)
        if stored and decode_message(stored, Signed[ErrorReport]).message.newest_revision >= report.newest_revision:
            return
        if await runtime.metadata.transact({key: stored}, {key: encode_message(signed)}):
            return


async def _find_first_readable_revision(context: ApiContext, reader: Member | None) -> int:
    """A site with a list of readers checks it before each report, which does not cover a later auditor."""
    if reader is None or (first_round := await context.delta_reads.fetch_first_report_round(reader)) == 1:
        return 0
    round_number = min(first_round - 1, (await context.view.refresh()).ended_round_number)
    return 1 + ((await context.ledger.get_result(round_number)).head_revision if round_number else 0)


async def read_error_reports(
    context: ApiContext, site: str | None = None, reader: Member | None = None
) -> list[Signed[ErrorReport]]:
    """Return the report of ``site``, or with None those of all sites, without those that ``reader`` may not read."""
    metadata, first_revision = context.runtime.metadata, await _find_first_readable_revision(context, reader)
    if site is None:
        values: Iterable[bytes | None] = (await metadata.get_prefix(ERROR_REPORT_PREFIX)).values()
    else:
        values = [await metadata.get(ERROR_REPORT_PREFIX + site)]
    reports = (decode_message(value, Signed[ErrorReport]) for value in values if value is not None)
    return [signed for signed in reports if signed.message.newest_revision >= first_revision]


async def list_error_reports(call: Call, member: Member) -> list[Signed[ErrorReport]]:
    return await read_error_reports(call.context, reader=member)


ROUTES = [
    Route("PUT", ERROR_REPORT_PATH, SITE_ROLE, put_error_report),
    Route("GET", ERROR_REPORTS_PATH, STATUS_READER_ROLES, list_error_reports),
]

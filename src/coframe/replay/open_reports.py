"""A site's copy of the report of a round with open deltas."""

from msgspec import UNSET
from msgspec.structs import replace

from coframe.client.transport import PoolClient
from coframe.protocol.encoding import hash_message
from coframe.protocol.entry_proofs import build_site_entry
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.report_extracts import ReportExtract, redact_signature
from coframe.protocol.rounds import ZERO_DIGEST, RoundReport, RoundResult, select_accepted
from coframe.replay.history_checks import check_report, require_equal
from coframe.replay.pool_history import PoolHistory
from coframe.replay.recomputation import Recomputer


async def fetch_open_report(
    client: PoolClient, recomputer: Recomputer, history: PoolHistory, result: RoundResult, extract: ReportExtract
) -> tuple[RoundReport, bool]:
    """Return the report, and whether the pool has redacted it. ``extract`` must have been checked."""
    try:
        report = await recomputer.read_message(result.report, RoundReport)
    except RefusalError as error:
        if error.reason != Reason.FORBIDDEN:
            raise
        check_redacted_report(history, result, report := await client.get_open_report(result.round_number), extract)
        return report, True
    check_report(history, result, report, await recomputer.read_message(extract.record.config, PoolConfig))
    return report, False


def check_redacted_report(
    history: PoolHistory, result: RoundResult, report: RoundReport, extract: ReportExtract
) -> None:
    """No signature covers ``report``, but the signed revision covers its accepted deltas and their update."""
    require_equal("the report's record", report.record.with_penalties({}), extract.record)
    require_equal(
        "the report's secret", report.secret, extract.secret if isinstance(extract.secret, str) else ZERO_DIGEST
    )
    require_equal("the report's skip", report.skip, result.skip)
    revision = None if result.skip else history.revisions[result.head_revision].message
    require_equal("the report's revision", report.revision, revision)
    hashes = sorted(hash_message(item.commitment.message) for item in select_accepted(report.submissions))
    require_equal("the report's accepted commitments", hashes, list(extract.accepted_hashes))
    submissions = {submission.participant: submission for submission in report.submissions}
    require_equal("the report's number of distinct sites", len(submissions), len(report.submissions))
    if result.summary is not UNSET:
        require_equal("the report's number of deltas", len(submissions), result.summary.submission_count)
    if (entry := extract.entry) is not None:
        submission = redact_signature(entry.submission)
        require_equal("the site's entry", submissions.get(submission.participant), submission)
        expected = replace(entry, submission=submission, standing=None, has_late_audit=UNSET)
        require_equal("the site's entry", build_site_entry(report, submission), expected)

"""The checks that a site makes on an ended round without downloading any delta."""

from typing import NamedTuple

import structlog
from msgspec import UNSET

from coframe.protocol.api import RoundOutcome
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import IntegrityError, Reason
from coframe.protocol.hash_tree import is_included
from coframe.protocol.report_proofs import ReportProof, verify_report_proof
from coframe.protocol.rounds import (
    Receipt,
    RoundRecord,
    RoundReport,
    RoundResult,
    Submission,
    Verdict,
    hash_accepted_commitments,
    select_accepted,
)
from coframe.protocol.signatures import Signed
from coframe.site.evidence import Evidence, Violation
from coframe.site.transport import PoolClient

logger = structlog.get_logger()


class CheckedVerdict(NamedTuple):
    verdict: Verdict | None  # None if the report omits the delta.
    evidence: Evidence | None


async def check_outcome(
    pool: PoolClient, outcome: RoundOutcome, receipt: Signed[Receipt], record: Signed[RoundRecord] | None
) -> CheckedVerdict:
    """Return the verdict that the signed result covers; the one in ``outcome`` is not signed."""
    result = outcome.result.message
    if result.skip is not None and result.skip.reason == Reason.ROUND_LOST:
        return CheckedVerdict(Verdict(result.skip), None)
    if result.summary is not UNSET and record is not None:
        try:
            proof = await pool.get_report_proof(result.round_number)
            return _check_proof(proof, result.summary.accepted_count, outcome, receipt, record)
        except IntegrityError as error:
            # A proof is not signed, so only the report can show whether the pool or this node's reply is wrong.
            logger.warning("downloading the whole report", round=result.round_number, cause=str(error))
    report = await pool.download_message(result.report, RoundReport)
    entry = find_submission(report, receipt.message)
    violation, defect = Violation.INVALID_REPORT, find_report_defect(report, result)
    if entry is None:
        violation, defect = Violation.DROPPED_DELTA, describe_dropped_delta(receipt.message)
    evidence = None
    if defect is not None:
        evidence = Evidence(violation, defect, receipt=receipt, result=outcome.result, report=report)
    return CheckedVerdict(None if entry is None else entry.verdict, evidence)


def _check_proof(
    proof: ReportProof,
    accepted_count: int,
    outcome: RoundOutcome,
    receipt: Signed[Receipt],
    record: Signed[RoundRecord],
) -> CheckedVerdict:
    """Raises ``IntegrityError`` if ``proof`` is invalid."""

    def build_evidence(violation: Violation, description: str) -> Evidence:
        return Evidence(violation, description, (), (record,), receipt, outcome.result, version=2, proof=proof)

    entry = verify_report_proof(proof, outcome.result.message, receipt.message.participant)
    if entry is None or not _matches_receipt(entry, receipt.message):
        return CheckedVerdict(None, build_evidence(Violation.DROPPED_DELTA, describe_dropped_delta(receipt.message)))
    head_hash = outcome.result.message.head_hash
    if head_hash == record.message.parent_hash:
        return CheckedVerdict(entry.verdict, None)
    if (defect := _find_quorum_defect(accepted_count, record.message)) is not None:
        return CheckedVerdict(entry.verdict, build_evidence(Violation.INVALID_REPORT, defect))
    if outcome.revision is None or hash_message(outcome.revision.message) != head_hash:
        raise IntegrityError(f"the outcome lacks the published revision {head_hash}")
    root, commitment_hash = outcome.revision.message.accepted_hash, receipt.message.commitment_hash
    if entry.is_accepted and not (
        proof.acceptance and is_included(commitment_hash, proof.acceptance, accepted_count, root)
    ):
        raise IntegrityError(f"commitment {commitment_hash} is not proven to be one of {accepted_count} under {root}")
    return CheckedVerdict(entry.verdict, None)


def _matches_receipt(submission: Submission, receipt: Receipt) -> bool:
    commitment = submission.commitment.message
    return commitment.participant == receipt.participant and hash_message(commitment) == receipt.commitment_hash


def describe_dropped_delta(receipt: Receipt) -> str:
    return f"the report of round {receipt.round_number} omits a delta that has a receipt"


def find_submission(report: RoundReport, receipt: Receipt) -> Submission | None:
    """Return the entry that ``receipt`` promises, or None if the report lacks it."""
    return next((submission for submission in report.submissions if _matches_receipt(submission, receipt)), None)


def _find_quorum_defect(accepted_count: int, record: RoundRecord) -> str | None:
    if accepted_count < record.quorum:
        return f"the revision has {accepted_count} accepted deltas, below the quorum of {record.quorum}"
    return None


def find_report_defect(report: RoundReport, result: RoundResult) -> str | None:
    """Describe how ``report`` contradicts its result, its own verdicts or its quorum; None if it does not."""
    if report.record.round_number != result.round_number:
        return f"the report is for round {report.record.round_number}, expected round {result.round_number}"
    head_hash = report.record.parent_hash if report.revision is None else hash_message(report.revision)
    if head_hash != result.head_hash:
        return f"the report leads to head {head_hash}, but the result names head {result.head_hash}"
    if report.revision is None:
        return None
    accepted = [entry.commitment.message for entry in select_accepted(report.submissions)]
    if (defect := _find_quorum_defect(len(accepted), report.record)) is not None:
        return defect
    if (accepted_hash := hash_accepted_commitments(accepted, report.revision.version)) != report.revision.accepted_hash:
        return f"the accepted commitments hash to {accepted_hash}, but the revision has {report.revision.accepted_hash}"
    return None

"""The checks that a site makes on an ended round, from a proof of its own entry."""

from contextlib import suppress
from typing import NamedTuple

from msgspec import UNSET

from coframe.client.transport import PoolClient
from coframe.formats import get_round_format
from coframe.protocol.api import RoundOutcome
from coframe.protocol.encoding import hash_message
from coframe.protocol.entry_proofs import EntryProof
from coframe.protocol.errors import IntegrityError, Reason
from coframe.protocol.hash_tree import is_included
from coframe.protocol.pool_log import Epoch, WitnessLog
from coframe.protocol.report_proofs import ReportProof
from coframe.protocol.rounds import Receipt, Refusal, ReportSummary, RoundRecord, Submission, Verdict
from coframe.protocol.signatures import Signed
from coframe.site.evidence import Evidence, Violation

LOST_IN_RECOVERY = Refusal(Reason.ROUND_LOST, "the pool's nodes restarted after the receipt, and have lost the delta")


class CheckedVerdict(NamedTuple):
    verdict: Verdict | None  # None if the report omits the delta, or the pool does not prove it.
    evidence: Evidence | None


async def check_outcome(
    pool: PoolClient, outcome: RoundOutcome, receipt: Signed[Receipt], record: Signed[RoundRecord] | None
) -> CheckedVerdict:
    """Return the verdict that the signed result covers; the one in ``outcome`` is not signed."""
    result = outcome.result.message
    if result.skip is not None and result.skip.reason == Reason.ROUND_LOST:
        return CheckedVerdict(Verdict(result.skip), None)

    def build_evidence(violation: Violation, description: str, proof: ReportProof | EntryProof | None) -> Evidence:
        records = () if record is None else (record,)
        evidence = Evidence(violation, description, (), records, receipt, outcome.result, version=result.version)
        return evidence.with_proof(proof)

    dropped_text = describe_dropped_delta(receipt.message)
    if result.summary is UNSET:  # Version 1 has no proofs. An administrator or an auditor can check the evidence.
        if outcome.submission is None or outcome.submission.commitment_hash != receipt.message.commitment_hash:
            return CheckedVerdict(None, build_evidence(Violation.DROPPED_DELTA, dropped_text, None))
        return CheckedVerdict(outcome.submission.verdict, None)
    try:
        proof, submission = await _fetch_proof(pool, outcome, result.summary, receipt)
    except IntegrityError as error:
        description = f"the pool does not prove what the report of round {result.round_number} holds: {error}"
        return CheckedVerdict(None, build_evidence(Violation.INVALID_REPORT, description, None))
    if submission is None:
        return CheckedVerdict(None, build_evidence(Violation.DROPPED_DELTA, dropped_text, proof))
    if record is None or result.head_hash == record.message.parent_hash:
        return CheckedVerdict(submission.verdict, None)
    defect = find_quorum_defect(result.summary.accepted_count, record.message)
    evidence = None if defect is None else build_evidence(Violation.INVALID_REPORT, defect, proof)
    return CheckedVerdict(submission.verdict, evidence)


async def _fetch_proof(
    pool: PoolClient, outcome: RoundOutcome, summary: ReportSummary, receipt: Signed[Receipt]
) -> tuple[ReportProof | EntryProof, Submission | None]:
    """Return a valid proof and what it proves. Raises ``IntegrityError`` if the pool sends none."""
    result = outcome.result.message
    proof_type = get_round_format(result.version).records.proof_type

    def verify_proof(proof: ReportProof | EntryProof) -> tuple[ReportProof | EntryProof, Submission | None]:
        submission = proof.verify_submission(summary, receipt.message)
        if submission is None or not submission.is_accepted or result.skip is not None:
            return proof, submission
        if outcome.revision is None or hash_message(outcome.revision.message) != result.head_hash:
            raise IntegrityError(f"the outcome lacks the published revision {result.head_hash}")
        leaf, root = receipt.message.commitment_hash, outcome.revision.message.accepted_hash
        if proof.acceptance is None or not is_included(leaf, proof.acceptance, summary.accepted_count, root):
            raise IntegrityError(f"commitment {leaf} is not proven to be one of {summary.accepted_count} under {root}")
        return proof, submission

    async def fetch_from_one_node() -> tuple[ReportProof | EntryProof, Submission | None]:
        with suppress(IntegrityError):
            return verify_proof(await pool.get_report_proof(result.round_number, proof_type))
        # Only a receipt obtains a proof of absence.
        return verify_proof(await pool.prove_receipt(receipt, proof_type))

    for _ in range(pool.connection.count_majority_attempts() - 1):
        with suppress(IntegrityError):
            return await fetch_from_one_node()
        pool.connection.leave_node(pool.connection.node_index)
    return await fetch_from_one_node()


def has_recovered_before_end(log: WitnessLog, receipt_epoch: Epoch, outcome: RoundOutcome) -> bool:
    """Return whether the round may have ended in a later epoch. Old disks then lose the delta of an absent site."""
    revision = outcome.revision.message if outcome.revision else None
    entry = next((item for item in log.entries if revision is not None and item.revision == revision), None)
    if entry is not None:
        return entry.epoch > receipt_epoch
    return log.head is not None and log.head.message.epoch > receipt_epoch


def describe_dropped_delta(receipt: Receipt) -> str:
    return f"the report of round {receipt.round_number} omits a delta that has a receipt"


def find_quorum_defect(accepted_count: int, record: RoundRecord) -> str | None:
    if accepted_count < record.quorum:
        return f"the revision has {accepted_count} accepted deltas, below the quorum of {record.quorum}"
    return None

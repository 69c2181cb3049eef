"""A site that holds a receipt of a version 2 round checks that round's proof after the upgrade."""

from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from coframe.protocol.api import RoundOutcome
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import Reason
from coframe.protocol.report_proofs import ReportIndex
from coframe.protocol.rounds import Receipt, Refusal, Verdict
from coframe.site.evidence import Violation
from coframe.site.reports import check_outcome
from tests.release.vectors import KEY, REPORT_2, RESULT_2, REVISION_2


@pytest.mark.parametrize("forgery", [None, "no entry", "no acceptance", "other verdict", "other site"])
async def test_verdict_counts_only_with_a_valid_proof(forgery):
    submission, other = REPORT_2.submissions[:2]
    index = ReportIndex(REPORT_2)
    proof = index.build_proof(submission.participant)
    refused = replace(submission, verdict=Verdict(Refusal(Reason.AUDIT_FAILED, "forged")))
    proof = {
        None: proof,
        "no entry": replace(proof, entries=()),
        "no acceptance": replace(proof, acceptance=None),
        "other verdict": replace(proof, entries=(replace(proof.entries[0], submission=refused),)),
        "other site": index.build_proof(other.participant),
    }[forgery]
    pool = Mock(get_report_proof=AsyncMock(return_value=proof), prove_receipt=AsyncMock(return_value=proof))
    pool.connection.count_majority_attempts.return_value = 1
    outcome = RoundOutcome(KEY.sign_message(RESULT_2), KEY.sign_message(REVISION_2), None)
    receipt = Receipt(1, submission.participant, hash_message(submission.commitment.message))
    verdict, evidence = await check_outcome(pool, outcome, KEY.sign_message(receipt), None)
    expected = (submission.verdict, None) if forgery is None else (None, Violation.INVALID_REPORT)
    assert (verdict, evidence and evidence.violation) == expected

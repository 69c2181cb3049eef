"""Round reports with chosen verdicts and no deltas behind them."""

from collections.abc import Mapping

from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.gate_config import FULL_WEIGHT, Q16_ONE, FrameChange, Measurements, Ratios, RoundMetrics
from coframe.protocol.rounds import ZERO_DIGEST, Commitment, Revision, RoundRecord, RoundReport, Submission, Verdict
from coframe.protocol.signatures import Signed

BLOB = describe_blob(BlobKind.RECORD, 0, b"")


def build_verdict(increase: float, weight: int = FULL_WEIGHT) -> Verdict:
    stored = round(increase * Q16_ONE)
    return Verdict(None, Measurements(Q16_ONE, Q16_ONE // 4, 1 << 24, Q16_ONE, stored, stored, weight))


def build_report(round_number: int, verdicts: Mapping[str, Verdict], error_change: float = 0.0) -> RoundReport:
    parent = round_number - 1
    record = RoundRecord(
        ZERO_DIGEST, round_number, parent, ZERO_DIGEST, parent, BLOB, parent, BLOB, BLOB, BLOB, 1, 1, ZERO_DIGEST
    )
    submissions = tuple(
        Submission(
            Signed(Commitment(round_number, ZERO_DIGEST, parent, name, ZERO_DIGEST, 1, ZERO_DIGEST), "0" * 128),
            (BLOB,) * 3,
            verdict,
            0,
        )
        for name, verdict in sorted(verdicts.items())
    )
    before, after = (Ratios(*[round((0.4 + change) * Q16_ONE)] * 2, Q16_ONE) for change in (0, error_change))
    frame = FrameChange(Q16_ONE, 0, bytes(8192))
    metrics = RoundMetrics(after, before, before, 1, 1, Q16_ONE, frame, frame)
    revision = Revision(round_number, ZERO_DIGEST, round_number, BLOB, ZERO_DIGEST, parent, BLOB, BLOB)
    return RoundReport(record, ZERO_DIGEST, submissions, revision, None, metrics, parent, {})

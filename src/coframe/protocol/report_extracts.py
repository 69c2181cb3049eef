"""The part of a round report that one site may read, which is enough for its replay."""

from coframe.protocol.encoding import Digest, Message
from coframe.protocol.entry_proofs import SiteEntry, build_site_entry
from coframe.protocol.report_proofs import AcceptedIndex
from coframe.protocol.rounds import RoundRecord


class ReportExtract(Message, frozen=True):
    """It is not signed. The site checks it against the signed revision and result, and against its own commitment."""

    record: RoundRecord  # Without the penalties that a version 2 record holds.
    is_record_complete: bool  # False if penalties were removed, so that ``record`` has another hash than the original.
    secret: Digest
    accepted_hashes: tuple[Digest, ...]  # Of the accepted commitments, sorted.
    entry: SiteEntry | None  # None if the site saved no delta.


def build_extract(index: AcceptedIndex, participant: str) -> ReportExtract:
    report, submission = index.report, index.submissions.get(participant)
    record = report.record.with_penalties({})
    entry = None if submission is None else build_site_entry(report, submission)
    return ReportExtract(record, record == report.record, report.secret, tuple(index.accepted_hashes), entry)

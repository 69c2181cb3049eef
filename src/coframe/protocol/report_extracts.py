"""The part of a round report that one site may read, which is enough for its replay."""

from msgspec import UNSET
from msgspec.structs import replace

from coframe.protocol.challenges import FIRST_LATE_AUDIT_VERSION, RoundSecret, SecretProofs, prove_secret
from coframe.protocol.encoding import Digest, Message
from coframe.protocol.entry_proofs import SiteEntry, build_site_entry
from coframe.protocol.report_proofs import AcceptedIndex
from coframe.protocol.rounds import ZERO_DIGEST, RoundRecord, RoundReport, Submission


class ReportExtract(Message, frozen=True):
    """It is not signed. The site checks it against the signed revision and result, and against its own commitment."""

    record: RoundRecord  # Without the penalties that a version 2 record holds.
    is_record_complete: bool  # False if penalties were removed, so that ``record`` has another hash than the original.
    secret: Digest | SecretProofs
    accepted_hashes: tuple[Digest, ...]  # Of the accepted commitments, sorted.
    entry: SiteEntry | None  # None if the site saved no delta.


def build_extract(index: AcceptedIndex, participant: str, open_secret: RoundSecret | None = None) -> ReportExtract:
    """A round with open deltas passes ``open_secret``, from ``build_open_secret``."""
    report, submission = index.report, index.submissions.get(participant)
    record = report.record.with_penalties({})
    entry = None if submission is None else build_site_entry(report, submission)
    secret = open_secret or report.secret
    if open_secret is None and record.version >= FIRST_LATE_AUDIT_VERSION:
        secret = prove_secret(report.secret, [submission] if submission else [])
    return ReportExtract(record, record == report.record, secret, tuple(index.accepted_hashes), entry)


def _awaits_late_audit(report: RoundReport) -> bool:
    """With the secret, a site could search for late answers whose next challenges miss its forgery."""
    return any(standing.timeout_round == report.record.round_number for standing in report.standings.values())


def build_open_secret(report: RoundReport) -> RoundSecret:
    """Return what sites get of the secret of a round with open deltas."""
    return prove_secret(report.secret, report.submissions) if _awaits_late_audit(report) else report.secret


def build_open_report(report: RoundReport) -> RoundReport:
    """Return what sites may read of a round with open deltas: ``report`` itself, unless it describes earlier rounds.

    The penalties and affiliations of the round's own sites stay, since they decide its weights. A version 2 record
    shows all penalties.
    """
    redacted = replace(report, standings={}, refused_attempts=report.refused_attempts and UNSET, late_audits=UNSET)
    if _awaits_late_audit(report):
        redacted = replace(redacted, secret=ZERO_DIGEST)
    if report.penalties is not UNSET:
        participants = {submission.participant for submission in report.submissions}

        def select_penalties(penalties: dict[str, int]) -> dict[str, int]:
            return {name: penalty for name, penalty in penalties.items() if name in participants}

        redacted = replace(redacted, penalties=select_penalties(report.penalties))
        affiliations = {name: entry for name, entry in (report.affiliations or {}).items() if name in participants}
        redacted = replace(redacted, affiliations=affiliations or UNSET)
        if (review := report.review) is not UNSET:
            history = replace(review.history, penalties=select_penalties(review.history.penalties))
            redacted = replace(redacted, review=replace(review, history=history))
    if redacted == report:
        return report
    # With the salt or the signatures, a site could test guesses of the standings against the result's hashes.
    return replace(redacted, salt=UNSET, submissions=tuple(map(redact_signature, report.submissions)))


def redact_signature(submission: Submission) -> Submission:
    """Zero the only part of a site's entry that another site can neither recompute nor guess."""
    commitment = submission.commitment
    return replace(submission, commitment=replace(commitment, signature="0" * len(commitment.signature)))

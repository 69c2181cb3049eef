"""The stored progress of each site's newest late audit. Any host can write a record, so readers verify it."""

from collections.abc import Mapping, Sequence
from contextlib import suppress

from msgspec import UNSET, UnsetType

from coframe.protocol.encoding import Count, Digest, Message, decode_message
from coframe.protocol.errors import RefusalError
from coframe.protocol.late_audits import LateAnswers, LateAuditPass, is_pass_signed
from coframe.protocol.members import Standing
from coframe.protocol.rounds import Submission
from coframe.protocol.signatures import Signed
from coframe.protocol.trust import TrustRoot

LATE_AUDIT_PREFIX = "late_audits/"  # By participant.


class LateAudit(Message, frozen=True):
    answers: Signed[LateAnswers]
    public_key: Digest  # The site's key that has signed ``answers``.
    attestation: Signed[LateAuditPass] | UnsetType = UNSET
    report_round: Count = 0  # Once ``attestation`` is complete: the first round whose report may list the site.

    def is_attested(self, trust_root: TrustRoot, expected: LateAuditPass, region_count: int) -> bool:
        with suppress(RefusalError):
            return (self.attestation and trust_root.verify_stored_message(self.attestation, region_count)) == expected
        return False


def decode_late_audit(value: bytes | None) -> LateAudit | None:
    """A malformed record counts as absent."""
    with suppress(RefusalError):
        return decode_message(value or b"", LateAudit)
    return None


def select_passed_sites(
    trust_root: TrustRoot,
    records: Mapping[str, bytes],
    standings: Mapping[str, Standing],
    report_round: int,
    submissions: Sequence[Submission],
) -> tuple[str, ...]:
    """Return ``RoundReport.late_audits``. ``records`` were read after the close of ``report_round``."""
    carried = {item.participant: item.commitment.message.late_audit_signatures for item in submissions}

    def has_passed(name: str, timeout_round: int) -> bool:
        expected = LateAuditPass(timeout_round, name)
        if (signatures := carried.get(name)) and is_pass_signed(trust_root, expected, signatures):
            return True
        audit = decode_late_audit(records.get(LATE_AUDIT_PREFIX + name))
        if audit is None or not 0 < audit.report_round <= report_round:
            return False
        return audit.is_attested(trust_root, expected, trust_root.region_threshold)

    return tuple(
        name for name, item in sorted(standings.items()) if item.timeout_round and has_passed(name, item.timeout_round)
    )

"""The messages with which a site completes an audit after its timeout, which removes the timeout's charge.

The delta stays refused. As in a round, each answer's hash is recorded once, before the next challenge is released.
"""

from contextlib import suppress
from typing import Annotated, Literal

from msgspec import UNSET, Meta, UnsetType

from coframe.protocol.api import ChallengeProof
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Digest, HashedMessage, Message, PositiveCount
from coframe.protocol.errors import RefusalError
from coframe.protocol.members import MemberName
from coframe.protocol.rounds import PassSignatures
from coframe.protocol.signatures import Signed, attach_signatures
from coframe.protocol.trust import TrustRoot

LATE_ANSWERS_PATH = "/v1/rounds/{round_number}/late-answers"
LATE_TRANSCRIPT_PATH = "/v1/rounds/{round_number}/late-transcript"


class LateAnswers(HashedMessage, frozen=True):
    """Signed by the site, so that the receiving host cannot record other answers."""

    hash_domain = "LateAnswers"

    commitment_hash: Digest
    answers: Annotated[tuple[BlobRef, ...], Meta(max_length=EXCHANGE_COUNT)]  # From the first exchange on.
    version: Literal[6] = 6


class LateAuditPass(HashedMessage, frozen=True):
    """What a node signs once the late answers have shown that the delta is no forgery."""

    hash_domain = "LateAuditPass"

    round_number: PositiveCount
    participant: MemberName
    version: Literal[6] = 6


class LateAuditStatus(Message, frozen=True):
    proofs: tuple[ChallengeProof, ...]  # Of each released challenge.
    needs_transcript: bool  # The region of the answering node has not signed the ``LateAuditPass``.
    has_passed: bool  # The threshold of regions has, so a report will remove the charge.
    attestation: Signed[LateAuditPass] | UnsetType = UNSET  # With ``has_passed``, once the round's end is final.


def is_pass_signed(trust_root: TrustRoot, expected: LateAuditPass, signatures: PassSignatures) -> bool:
    with suppress(RefusalError):
        trust_root.verify_stored_message(attach_signatures(expected, dict(signatures)), len(signatures))
        return True
    return False

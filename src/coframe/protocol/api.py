"""Bodies of the public HTTP API. ``docs/api.md`` lists the endpoints."""

from typing import Annotated, Literal

from msgspec import UNSET, Meta, UnsetType

from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Count, Digest, HashedMessage, Message, derive_bytes, hash_bytes
from coframe.protocol.members import MemberName, Role
from coframe.protocol.rounds import Receipt, Revision, RoundRecord, RoundResult, Verdict
from coframe.protocol.signatures import Signature, Signed, SigningKey, verify_message

MAX_WAIT_MS = 25_000  # Below the idle timeout of common proxies.
MAX_PAGE_SIZE = 1000

Phase = Literal["open", "closed", "ended"]
REVERSED_BLOCK_SIZE = 16 << 10
ChallengeProof = Annotated[str, Meta(pattern=r"^(?:[0-9a-f]{160}){1,32}\Z")]  # One VRF proof for each key.


def format_blob_target(blob: BlobRef) -> str:
    return f"/v1/blobs/{blob.kind}/{blob.round_number}/{blob.digest}/{blob.size}"


def format_reversed_target(update: BlobRef) -> str:
    """The reply has the update's blocks of ``REVERSED_BLOCK_SIZE`` bytes, counted from its end, the last one first."""
    return f"/v1/reversed-updates/{update.round_number}/{update.digest}/{update.size}"


class JoinClaim(HashedMessage, frozen=True):
    """Signed by the key whose seed is an invitation's token."""

    hash_domain = "JoinClaim"

    public_key: Digest  # The member's.
    version: Literal[5] = 5


def hash_invitation_key(public_key: str) -> str:
    return derive_bytes("invitation key", bytes.fromhex(public_key)).hex()


class JoinRequest(Message, frozen=True):
    """Redeems an invitation for the key that signs the request."""

    token: Digest  # The invitation's public key. Without ``signature`` it is the secret itself, which the node learns.
    signature: Signature | UnsetType = UNSET  # Of a ``JoinClaim``.

    @classmethod
    def sign(cls, token: str, public_key: str) -> "JoinRequest":
        key = SigningKey(bytes.fromhex(token))
        return cls(key.public_key, key.sign_message(JoinClaim(public_key)).signature)

    def verify_invitation(self, public_key: str) -> str:
        """Return the ``Member.invitation_hash`` of the invitation that ``public_key`` may redeem."""
        if self.signature is UNSET:
            return hash_bytes(bytes.fromhex(self.token))
        verify_message(Signed(JoinClaim(public_key), self.signature), self.token)
        return hash_invitation_key(self.token)


class KeyRotation(HashedMessage, frozen=True):
    """Signed by the new key, in a request that the current key signs."""

    hash_domain = "KeyRotation"

    pool: Digest
    name: MemberName
    public_key: Digest
    version: Literal[1] = 1


class RoundStatus(Message, frozen=True):
    """The newest round that the node knows."""

    record: Signed[RoundRecord] | None  # None before the first round.
    phase: Phase
    remaining_ms: Count  # Until the deadline, as this node estimates it.


class NextRound(Message, frozen=True):
    """What a round would have if it opened now."""

    config: BlobRef
    quorum: Count
    base_revision: Count | None = None  # The target of a revert. None stands for the head.


class RosterEntry(Message, frozen=True):
    """The caller's part of a round's roster."""

    public_key: Digest | None  # None if the caller is not on the roster.
    index: Count  # In a secret order of the sites; ``roster_size`` if the caller is not on the roster.
    roster_size: Count


class DeltaReader(Message, frozen=True):
    """A member that may read every payload and audit answer."""

    name: MemberName
    role: Role
    public_key: Digest | None  # None until the invitation is redeemed.


class Challenge(Message, frozen=True):
    exchange_index: Count
    seed: Digest
    timeout_ms: Count
    proofs: tuple[ChallengeProof, ...]  # Of the seed of each exchange up to this one.


class SubmissionStatus(Message, frozen=True):
    """The state of the caller's submission in one round."""

    commitment_hash: Digest
    upload_offset: Count  # The number of payload bytes that the nodes have.
    receipt: Signed[Receipt] | None
    challenge: Challenge | None  # The next unanswered challenge, once the delta is saved.
    verdict: Verdict | None
    answer_offset: Count | UnsetType = UNSET  # On request: the bytes of the challenge's answer that the nodes have.


class RoundOutcome(Message, frozen=True):
    result: Signed[RoundResult]
    revision: Signed[Revision] | None  # None if the round was skipped.
    submission: SubmissionStatus | None  # None if the caller saved no delta in the round.


class PoolSettings(HashedMessage, frozen=True):
    """What the administrator has chosen for the next round."""

    hash_domain = "PoolSettings"

    config: BlobRef
    last_round: Count | None = None  # No later round opens; None sets no limit.
    revert_to: Count | None = None  # Rounds start from this revision's weights until one publishes.
    version: Literal[1] = 1
    generation: Count | UnsetType = UNSET  # The ledger increments it on every write.
    requires_approval: Literal[True] | UnsetType = (
        UNSET  # Whether the changes in ``approvals`` need two administrators.
    )

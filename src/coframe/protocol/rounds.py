"""The signed and stored records of rounds and revisions."""

from collections.abc import Iterable
from typing import Literal

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.encoding import (
    Count,
    Digest,
    HashedMessage,
    Message,
    PositiveCount,
    RoundVersion,
    derive_bytes,
    hash_message,
)
from coframe.protocol.errors import Reason
from coframe.protocol.gate_config import GateHistory, Measurements, RoundMetrics, RoundReview, Sketch, Vote
from coframe.protocol.members import Affiliations, MemberName, Salt, Standing
from coframe.protocol.signatures import Signature, Signed
from coframe.protocol.site_shares import SiteShares

ZERO_DIGEST = "0" * 64


class Revision(HashedMessage, frozen=True):
    """A chain header. ``hash_message(revision)`` is the revision hash. Revision 0 is the genesis."""

    hash_domain = "Revision"

    number: Count
    parent_hash: Digest  # ZERO_DIGEST in the genesis.
    round_number: Count
    config: BlobRef
    accepted_hash: Digest  # RecordRules.hash_accepted_commitments
    base_revision: Count  # The revision whose weights ``update`` applies to: the parent, except after a revert.
    weights: BlobRef  # Little-endian int32 master weights.
    update: BlobRef | None  # None in the genesis.
    version: RoundVersion = 1
    age: PositiveCount | UnsetType = UNSET  # Version 4. UNSET if it equals ``number``.

    def get_age(self) -> int:
        """Return ``number``, less the revisions that administrators' reverts of format version 4 have discarded."""
        return self.number if self.age is UNSET else self.age


class PreRevertState(Message, frozen=True):
    """What the next round takes over if an administrator's revert is cancelled before it has published."""

    best_revision: Count
    history: GateHistory  # Without penalties, which a revert does not reset.


class RoundRecord(HashedMessage, frozen=True):
    """Everything that is fixed when a round opens."""

    hash_domain = "RoundRecord"

    pool: Digest
    round_number: PositiveCount
    parent_revision: Count
    parent_hash: Digest
    base_revision: Count  # Sites train from these weights: the parent's, except after a revert.
    base_weights: BlobRef  # Converted to the model of ``config`` if the base revision has another model.
    best_revision: Count  # The result must not be much worse than this revision.
    best_weights: BlobRef
    config: BlobRef
    roster: BlobRef
    quorum: PositiveCount
    deadline_ms: PositiveCount
    secret_hash: Digest  # hash_round_secret
    version: RoundVersion = 1
    node_urls: tuple[str, ...] | UnsetType = UNSET  # The pool's API addresses when the round opened.
    history: GateHistory | UnsetType = UNSET
    previous_update: BlobRef | UnsetType = UNSET  # Version 3. The update that gives this round's momentum, if any.
    is_revert: Literal[True] | UnsetType = UNSET  # Version 4. The round serves ``PoolSettings.revert_to``.
    base_age: Count | UnsetType = UNSET  # Version 4. UNSET if it equals ``parent_revision``.
    best_age: Count | UnsetType = UNSET  # Version 4. UNSET if it equals ``best_revision``.
    before_revert: PreRevertState | UnsetType = UNSET  # Version 4. Set exactly if ``is_revert`` is.
    shares_hash: Digest | UnsetType = UNSET  # Version 5. Of the ``SiteShares`` that apply, which no site may read.
    challenge_key: Digest | UnsetType = UNSET  # Version 5. derive_challenge_key
    affiliations: Affiliations | UnsetType = UNSET  # Version 5. Those of the roster; absent from the signed record.
    anchor_hash: Digest | UnsetType = UNSET  # Version 5, with several regions. Of the authorized members and settings.
    changes: BlobRef | UnsetType = UNSET  # The ``ChangeProof``, unless the anchor continues the previous one unchanged.
    previous_report_hash: Digest | UnsetType = UNSET  # With ``anchor_hash``, from round 2 on.
    region_keys: tuple[Digest, ...] | UnsetType = (
        UNSET  # Version 6, with several regions. They decide the audits' seeds.
    )

    def list_records(self) -> list[BlobRef]:
        """Return the messages that this record names."""
        return [self.config, self.roster, *([] if self.changes is UNSET else [self.changes])]

    def get_base_age(self) -> int:
        """Return the age that sets the outer rate: the target's in an administrator's revert, or else the parent's."""
        return self.parent_revision if self.base_age is UNSET else self.base_age

    def get_best_age(self) -> int:
        return self.best_revision if self.best_age is UNSET else self.best_age

    def get_best_after_skip(self) -> int:
        """Return the report's ``best_revision`` if the round publishes no revision."""
        return self.best_revision if self.before_revert is UNSET else self.before_revert.best_revision

    def get_history(self) -> GateHistory:
        return GateHistory() if self.history is UNSET else self.history

    def with_penalties(self, penalties: dict[str, int], shares: SiteShares | UnsetType = UNSET) -> "RoundRecord":
        """Return the record that the gates read. From version 3, the signed one has neither argument."""
        return (
            self
            if self.history is UNSET
            else replace(self, history=replace(self.history, penalties=penalties, shares=shares))
        )


PassSignatures = tuple[tuple[Digest, Signature], tuple[Digest, Signature]]
"""The public keys and signatures of two regions' nodes."""


class Commitment(HashedMessage, frozen=True):
    """What a site signs before it uploads. The payload holds its starting frame, probe embeddings and delta."""

    hash_domain = "Commitment"

    round_number: PositiveCount
    round_record_hash: Digest
    parent_revision: Count
    participant: MemberName
    payload_hash: Digest
    payload_size: PositiveCount
    trace_root: Digest
    version: Literal[1] = 1
    approves_base: Vote | UnsetType = UNSET  # From version 5. The site's vote, or UNSET if it abstains.
    has_reader_list: Literal[True] | UnsetType = UNSET  # Version 5. No reader that is added later may read the delta.
    # Version 6. Of the site's newest ``LateAuditPass``, whose record in etcd one host could erase.
    late_audit_signatures: PassSignatures | UnsetType = UNSET

    @property
    def payload(self) -> BlobRef:
        return BlobRef(BlobKind.SUBMISSION, self.round_number, self.payload_hash, self.payload_size)

    @property
    def trace_context(self) -> bytes:
        return _derive_trace_context(self.round_record_hash, self.participant)


class Receipt(HashedMessage, frozen=True):
    """The pool's promise that a delta is saved and will get exactly one verdict in its round's report."""

    hash_domain = "Receipt"

    round_number: PositiveCount
    participant: MemberName
    commitment_hash: Digest
    version: Literal[1] = 1


class Refusal(Message, frozen=True):
    reason: Reason
    message: str


class Verdict(Message, frozen=True):
    refusal: Refusal | None  # None if the delta is accepted.
    measurements: Measurements | None = None  # None if the delta was refused before it was aligned.
    sketch: Sketch | UnsetType = UNSET  # As confidential as the delta: never in a report or an API reply.

    def without_sketch(self) -> "Verdict":
        return replace(self, sketch=UNSET)


class Submission(HashedMessage, frozen=True):
    """A saved delta in a round report."""

    hash_domain = "Submission"

    commitment: Signed[Commitment]
    answers: tuple[BlobRef, ...]
    verdict: Verdict
    decided_at_ms: Count  # Unix time on the deciding node; for diagnosis only.
    is_unconfirmed: Literal[True] | UnsetType = UNSET  # Version 5. The refusal rests on one of several regions.

    @property
    def participant(self) -> str:
        return self.commitment.message.participant

    @property
    def payload(self) -> BlobRef:
        return self.commitment.message.payload

    @property
    def is_accepted(self) -> bool:
        return self.verdict.refusal is None

    def matches_receipt(self, receipt: Receipt) -> bool:
        commitment = self.commitment.message
        return commitment.participant == receipt.participant and hash_message(commitment) == receipt.commitment_hash

    def list_blobs(self) -> list[BlobRef]:
        return [self.payload, *self.answers]


class RefusedAttempt(Message, frozen=True):
    """A site's request that was refused before a receipt. Replay cannot recompute it."""

    participant: MemberName
    refusal: Refusal
    round_number: Count  # The round that the request named. A late request is listed in the next round's report.


class RoundReport(HashedMessage, frozen=True):
    """Everything that is needed, beside the blobs that it names, to recheck a round. No site reads it."""

    hash_domain = "RoundReport"

    record: RoundRecord
    secret: Digest
    submissions: tuple[Submission, ...]  # Every saved delta, sorted by participant.
    revision: Revision | None
    skip: Refusal | None  # Set exactly if ``revision`` is None.
    metrics: RoundMetrics | None  # None if nothing was combined.
    best_revision: Count  # For the next round's record, unless that round serves a revert.
    standings: dict[MemberName, Standing]
    version: RoundVersion = 1
    refused_attempts: tuple[RefusedAttempt, ...] | UnsetType = UNSET  # Sorted by participant.
    review: RoundReview | UnsetType = UNSET
    penalties: dict[MemberName, PositiveCount] | UnsetType = UNSET  # Version 3. Those that applied in this round.
    salt: Salt | UnsetType = UNSET  # Version 3.
    shares: SiteShares | UnsetType = UNSET  # Version 5. Those that applied in this round.
    affiliations: Affiliations | UnsetType = UNSET  # Version 5. Those of the roster.
    late_audits: tuple[MemberName, ...] | UnsetType = UNSET  # Version 6. Their newest timeouts no longer count. Sorted.

    def get_private_record(self) -> RoundRecord:
        """Return the record with the round's penalties, shares and affiliations."""
        if self.penalties is UNSET:
            return self.record
        return replace(self.record.with_penalties(self.penalties, self.shares), affiliations=self.affiliations)

    def get_reviewed_history(self) -> GateHistory:
        return GateHistory() if self.review is UNSET else self.review.history

    def get_next_history(self) -> GateHistory:
        """Return the history of the next round, unless that round serves a revert."""
        history, before_revert = self.get_reviewed_history(), self.record.before_revert
        if self.revision is not None or before_revert is UNSET:
            return history
        return replace(before_revert.history, penalties=history.penalties)

    def get_revert_history(self, target_revision: int, was_revert: bool) -> GateHistory:
        """Return the history of a next round that reverts. ``was_revert`` tells whether this round served a revert.

        Only a revert's first round resets it. Otherwise a regression in each round would never halve the outer rate.
        """
        history = self.get_reviewed_history()
        is_continued = was_revert and self.revision is None and self.record.base_revision == target_revision
        return history if is_continued else GateHistory(history.penalties)

    def list_weight_blobs(self) -> list[BlobRef]:
        """Return the weights and updates that this report names. Every member may read them."""
        blobs = [self.record.base_weights, self.record.best_weights]
        if self.record.previous_update is not UNSET:
            blobs.append(self.record.previous_update)
        if self.revision is not None and self.revision.update is not None:
            blobs += [self.revision.weights, self.revision.update]
        return blobs

    def list_shared_blobs(self) -> list[BlobRef]:
        """Return the blobs that this report names directly and that belong to no submission."""
        return [*self.record.list_records(), *self.list_weight_blobs()]

    def list_submitted_blobs(self) -> list[BlobRef]:
        return [blob for submission in self.submissions for blob in submission.list_blobs()]

    def get_omitted_sites(self) -> tuple[str, ...]:
        """Return the sites whose reference deltas the round omitted."""
        return (self.review and self.review.omitted_sites) or ()

    def list_fill_blobs(self) -> list[BlobRef]:
        """Return the payloads and updates of earlier rounds from which this round's fills are computed."""
        return self.shares.list_blobs(self.review.fill_weights or ()) if self.shares and self.review else []

    def list_blobs(self) -> list[BlobRef]:
        """Return every blob that this report names directly, apart from those of its shares."""
        return list(dict.fromkeys([*self.list_shared_blobs(), *self.list_submitted_blobs()]))


def build_pre_revert_state(previous: RoundReport | None) -> PreRevertState:
    """Return ``before_revert`` for the round after ``previous``, which is None before the first round."""
    if previous is None:
        return PreRevertState(0, GateHistory())
    return PreRevertState(previous.best_revision, replace(previous.get_next_history(), penalties={}, shares=UNSET))


class ReportSummary(Message, frozen=True):
    """What a site needs to verify a proof of its entry without the report."""

    submissions_root: Digest  # Of a ``HashTree`` with one leaf for each of the report's submissions.
    submission_count: Count
    accepted_count: Count


class RoundResult(HashedMessage, frozen=True):
    """The signed end of a round. Its signature covers the report through the report's hash."""

    hash_domain = "RoundResult"

    round_number: PositiveCount
    report: BlobRef
    head_revision: Count  # The newest revision after this round.
    head_hash: Digest
    skip: Refusal | None
    version: RoundVersion = 1
    summary: ReportSummary | UnsetType = UNSET


def select_accepted(submissions: Iterable[Submission]) -> list[Submission]:
    return [submission for submission in submissions if submission.is_accepted]


def hash_round_secret(secret: str) -> str:
    return derive_bytes("round secret", bytes.fromhex(secret)).hex()


def hash_commitment_list(commitment_hashes: Iterable[str]) -> str:
    """Return the ``accepted_hash`` of a genesis, which has no commitment, and of a revision in format version 1."""
    return derive_bytes("accepted commitments", *map(bytes.fromhex, commitment_hashes)).hex()


def derive_trace_context(record: RoundRecord, participant: str) -> bytes:
    """Return the 32 bytes that bind a trace commitment to one round and one participant."""
    return _derive_trace_context(hash_message(record), participant)


def _derive_trace_context(record_hash: str, participant: str) -> bytes:
    return derive_bytes("trace context", bytes.fromhex(record_hash), participant.encode())

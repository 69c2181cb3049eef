"""Derives the members and the settings from signed requests. ``docs/formats/administration.md`` specifies the rules.

Any host can write to etcd, so in a pool of several regions each write of either stores the request that caused it. An
anchor fixes the state at one opening, and the requests since then must lead from it to the state of the next opening.
"""

from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from typing import Literal

from msgspec import UNSET
from msgspec.structs import replace

from coframe.protocol.api import JoinRequest, KeyRotation, PoolSettings
from coframe.protocol.approvals import (
    MemberChange,
    Proposal,
    SettingsChange,
    grants_read_access,
    may_loosen_checks,
    needs_approval,
)
from coframe.protocol.authorization import SignedRequest
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob
from coframe.protocol.encoding import Count, Digest, HashedMessage, Message, derive_bytes, encode_message, hash_message
from coframe.protocol.errors import IntegrityError, RefusalError
from coframe.protocol.members import Member, MemberName, hash_replaced_members
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import ZERO_DIGEST
from coframe.protocol.signatures import Signed, TrustVersion

JOIN_PATH = "/v1/join"
MEMBER_KEY_PATH = "/v1/member/key"
MEMBERS_PATH = "/v1/admin/members"
REVOCATIONS_PATH = "/v1/admin/revocations"
REINSTATEMENTS_PATH = "/v1/admin/reinstatements"
ORGANIZATIONS_PATH = "/v1/admin/organizations"
SETTINGS_PATH = "/v1/admin/settings"
APPROVALS_PATH = "/v1/admin/approvals"
REQUEST_HASH_PATH = "/v1/admin/request-hash"
ADOPTIONS_PATH = "/v1/admin/adoptions"
MEMBER_BARRIER_PATH = "/v1/admin/member-barrier"
# A write to one of these names the request hash in its parameter ``after``, so it applies at most once and in order.
ORDERED_PATHS = frozenset({MEMBERS_PATH, REINSTATEMENTS_PATH, ORGANIZATIONS_PATH, SETTINGS_PATH, APPROVALS_PATH})
OWN_KEY_PATHS = frozenset({JOIN_PATH, MEMBER_KEY_PATH})
MAX_CHANGED_MEMBER_COUNT = 500  # Of one request, so that an ordered one is one transaction.
MAX_MEMBERSHIP_AGE_S = 30.0  # A node that is cut off for longer may have missed a revocation, and answers nothing.
PROOF_PADDING_BYTES = 512  # For each member. A proof's size is public.
PROOF_PADDING_MARGIN = 16
# Until a revision of this format version exists, nodes that knew only ``grants_read_access`` may have stored a change.
FIRST_EFFECT_RULE_VERSION = 6


class Change(Message, frozen=True):
    """One transaction's writes, and the request that authorizes them."""

    request: SignedRequest
    members: tuple[MemberChange, ...] = ()
    settings: SettingsChange | None = None  # None in a pause during a recovery.
    previous_config: PoolConfig | None = None  # Set if ``settings`` changes the configuration.
    proposal: Proposal | None = None  # The one that ``request`` approves.

    @property
    def is_administrative(self) -> bool:
        return self.request.path not in OWN_KEY_PATHS


class MemberBarrier(Message, frozen=True):
    """A node that has confirmed it authenticates by every change of the members from before its creation."""

    number: Count | None = None  # None in the request that creates one.
    unconfirmed_nodes: tuple[Count, ...] = ()


class CarryoverClaim(HashedMessage, frozen=True):
    """What later rounds take from a report. Only a node that has computed the report signs it, and never on request."""

    hash_domain = "CarryoverClaim"

    round_number: Count
    report: BlobRef | None  # None before the first round.
    content_hash: Digest  # Of the standings and the gates' history.
    best_revision: Count
    version: Literal[5] = 5


class Anchor(HashedMessage, frozen=True):
    """The authorized state after the change at ``position``. A round record or a key set vouches for it by its hash."""

    hash_domain = "Anchor"

    round_number: Count  # The newest round that had opened.
    members_hash: Digest
    config: BlobRef | None = None  # None stands for the genesis revision's.
    position: str = ""
    request_hash: Digest = ZERO_DIGEST  # Chains the signatures of all administrators' requests.
    last_round: Count | None = None
    revert_to: Count | None = None
    is_revert_started: bool = False  # Round ``round_number`` serves ``revert_to``.
    requires_approval: bool = False
    has_open_deltas: bool = False  # Of ``config``. It is read only with ``requires_approval``.
    root_signatures: tuple[str, ...] = ()  # Of the root's requests, which each apply once.
    carryover: CarryoverClaim | None = None  # As of the root's adoption.
    version: Literal[5] = 5


class Adoption(HashedMessage, frozen=True):
    """Signed by the root: the nodes are to make the stored members and settings an anchor, which it will then sign."""

    hash_domain = "Adoption"

    trust_version: TrustVersion  # The request is void once a later key set exists.
    request_hash: Digest  # Random, so that no earlier request applies to the anchor.
    version: Literal[5] = 5


class ChangeProof(Message, frozen=True):
    """What leads from one anchor to the next. No site may read it."""

    anchor: Anchor
    members: tuple[Member, ...]  # As of ``anchor``, sorted by name.
    changes: dict[str, Change]  # By position, which orders them.

    def encode(self) -> bytes:
        block_size = PROOF_PADDING_BYTES * (len(self.members) + PROOF_PADDING_MARGIN)
        data = encode_message(self)
        return data + b" " * (-len(data) % block_size)


class UnauthorizedChangeError(IntegrityError):
    """The members or the settings do not follow from signed requests."""


def hash_members(members: Iterable[Member]) -> str:
    return derive_bytes("members", encode_message(sorted(members, key=lambda member: member.name))).hex()


def build_first_anchor(administrator: Member) -> Anchor:
    return Anchor(0, hash_members([administrator]))


def advance_request_hash(request_hash: str, request: SignedRequest) -> str:
    """A member's change of its own key is not chained, so that no site can fail an administrator's request."""
    if request.path in OWN_KEY_PATHS:
        return request_hash
    return derive_bytes("request chain", request_hash.encode(), request.signature.encode()).hex()


def build_proof(anchor: Anchor, stored_members: Iterable[Member], changes: Mapping[str, Change]) -> ChangeProof:
    """``stored_members`` may have any of ``changes`` applied, and no later change."""
    members: dict[str, Member | None] = {member.name: member for member in stored_members}
    for position in sorted(changes, reverse=True):
        members |= {member.name: previous for previous, member in changes[position].members}
    return ChangeProof(anchor, tuple(filter(None, (members[name] for name in sorted(members)))), dict(changes))


def _require(is_valid: object, message: str) -> None:
    if not is_valid:
        raise UnauthorizedChangeError(message)


def _describe_config(config: PoolConfig) -> BlobRef:
    return describe_blob(BlobKind.RECORD, 0, encode_message(config))


@dataclass(frozen=True)
class PoolFacts:
    """What the rules take from the pool's verified trust chain and revisions."""

    pool_id: str
    root_keys: Collection[str]
    genesis_config: BlobRef
    head_round: int  # The round that published the parent of the round that opens.
    round_number: int  # Of the round that opens.
    head_version: int  # The format version of that parent.


@dataclass(frozen=True)
class AuthorizedState:
    anchor: Anchor  # Of the round that opens.
    members: tuple[Member, ...]

    @property
    def settings(self) -> PoolSettings:
        anchor = self.anchor
        if anchor.config is None:
            raise TypeError("apply_proof returns no anchor without a configuration")
        requires_approval = anchor.requires_approval or UNSET
        return PoolSettings(anchor.config, anchor.last_round, anchor.revert_to, requires_approval=requires_approval)


def apply_proof(proof: ChangeProof, facts: PoolFacts) -> AuthorizedState:
    """Raises ``UnauthorizedChangeError``. The caller must verify that ``proof.anchor`` is the newest anchor."""
    anchor = replace(proof.anchor, config=proof.anchor.config or facts.genesis_config)
    _require(
        hash_members(proof.members) == anchor.members_hash,
        f"a member's record has changed since round {anchor.round_number} without a signed request",
    )
    if anchor.is_revert_started and facts.head_round >= anchor.round_number:
        anchor = replace(anchor, revert_to=None)
    verifier = _ChangeVerifier(anchor, {member.name: member for member in proof.members}, facts)
    for position, change in sorted(proof.changes.items()):
        try:
            verifier.apply_change(position, change)
        except (IntegrityError, RefusalError) as error:
            raise UnauthorizedChangeError(f"the change at position {position!a} is unauthorized: {error}") from error
    members = tuple(verifier.members[name] for name in sorted(verifier.members))
    anchor = replace(
        verifier.anchor,
        round_number=facts.round_number,
        members_hash=hash_members(members),
        is_revert_started=verifier.anchor.revert_to is not None,
    )
    return AuthorizedState(anchor, members)


class _ChangeVerifier:
    """Messages name no member, since a viewer of the status may read them."""

    def __init__(self, anchor: Anchor, members: dict[str, Member], facts: PoolFacts) -> None:
        self.anchor, self.members, self._facts = anchor, members, facts

    def apply_change(self, position: str, change: Change) -> None:
        request = change.request
        request.verify(self._facts.pool_id)
        _require(position > self.anchor.position, f"expected a position after {self.anchor.position!a}")
        for previous, member in change.members:
            _require(self.members.get(member.name) == previous, "it replaces another record than the authorized one")
        if not change.is_administrative:
            self._check_own_key(change)
        elif request.public_key in self._facts.root_keys:
            _require(request.signature not in self.anchor.root_signatures, "the root's request was already applied")
            self._check_members(request, change.members)
            self.anchor = replace(self.anchor, root_signatures=(*self.anchor.root_signatures, request.signature))
        else:
            self._apply_administration(change)
        self.members |= {member.name: member for _, member in change.members}
        request_hash = advance_request_hash(self.anchor.request_hash, request)
        self.anchor = replace(self.anchor, position=position, request_hash=request_hash)

    def _check_own_key(self, change: Change) -> None:
        request = change.request
        for previous, member in change.members:
            if previous is None or previous.is_revoked or member != replace(previous, public_key=member.public_key):
                raise UnauthorizedChangeError("a member that is not revoked may change its key, and nothing else")
            if request.path == JOIN_PATH:
                invitation_hash = request.decode_body(JoinRequest).verify_invitation(request.public_key)
                is_signed = (previous.invitation_hash, previous.public_key) == (invitation_hash, None)
                public_key = request.public_key
            else:
                rotation = request.decode_body(Signed[KeyRotation]).message
                is_signed = (previous.name, previous.public_key) == (rotation.name, request.public_key)
                public_key = rotation.public_key
            _require(is_signed and member.public_key == public_key, "the member did not sign its new key")

    def _find_administrator(self, request: SignedRequest) -> str:
        for member in self.members.values():
            if member.public_key == request.public_key and member.is_active_administrator:
                return member.name
        raise UnauthorizedChangeError(f"key {request.public_key} is not that of an administrator")

    def _apply_administration(self, change: Change) -> None:
        request, name = change.request, self._find_administrator(change.request)
        # A recovery applies these two to whichever log it adopts, so they name no order. Both only restrict.
        if request.path == REVOCATIONS_PATH:
            self._check_members(request, change.members)
            return
        if request.path == SETTINGS_PATH and change.settings is None and not change.members:
            limits = {request.decode_body(PoolSettings).last_round, self.anchor.last_round}
            self.anchor = replace(
                self.anchor, last_round=min((item for item in limits if item is not None), default=None)
            )
            return
        _require(
            request.parameters.get("after") == self.anchor.request_hash,
            "it was signed for another sequence of requests, so one is missing or repeated",
        )
        if is_approval := request.path == APPROVALS_PATH:
            request = self._check_approval(change, name)
        self._check_members(request, change.members, is_proposed=is_approval)
        if change.settings is not None:
            self._apply_settings(request, change, change.settings, is_approval)
        if self.anchor.requires_approval and not is_approval:
            is_guarded = needs_approval if self._facts.head_version >= FIRST_EFFECT_RULE_VERSION else grants_read_access
            is_exempt = not any(is_guarded(*item, self.anchor.has_open_deltas) for item in change.members)
            _require(is_exempt, "it changes the readers or the quorum without a second administrator")

    def _check_approval(self, change: Change, approver: str) -> SignedRequest:
        """Return the proposer's request."""
        if (proposal := change.proposal) is None or proposal.request is None:
            raise UnauthorizedChangeError("the approval lacks the proposer's request")
        proposal.request.verify(self._facts.pool_id)
        _require(change.request.parameters.get("content") == proposal.content_hash, "another proposal was approved")
        _require(proposal.request.public_key == proposal.proposer_key, "another key has signed the proposal")
        _require(self._find_administrator(proposal.request) != approver, "the proposer has approved it")
        is_proposed = set(change.members) <= set(proposal.members) and change.settings in (None, proposal.settings)
        _require(is_proposed, "it differs from the approved proposal")
        return proposal.request

    def _check_members(
        self, request: SignedRequest, changes: Collection[MemberChange], is_proposed: bool = False
    ) -> None:
        if not changes:
            return
        written = {member.name: member for _, member in changes}
        if request.path == MEMBERS_PATH:
            requested = {member.name: member for member in request.decode_body(list[Member])}
            # The caller has copied roles from the records that one node showed it.
            if not is_proposed and (previous_hash := request.parameters.get("previous")) is not None:
                pending = [item for item in requested.values() if item.name in written]
                _require(hash_replaced_members(self.members, pending) == previous_hash, "it expects other records")
        elif request.path == ORGANIZATIONS_PATH:
            organizations = request.decode_body(dict[MemberName, MemberName])
            requested = {
                name: replace(self.members[name], organization=organizations[name])
                for name in organizations.keys() & self.members.keys()
            }
        elif request.path == REVOCATIONS_PATH:
            names = self.members.keys() & request.decode_body(list[MemberName])
            requested = {name: replace(self.members[name], is_revoked=True) for name in names}
        elif request.path == REINSTATEMENTS_PATH:
            requested = {
                name: replace(self.members[name], is_revoked=False, reinstated_round=written[name].reinstated_round)
                for name in self.members.keys() & written.keys() & set(request.decode_body(list[MemberName]))
                if written[name].reinstated_round < self._facts.round_number
            }
        else:
            requested = {}
        _require(written.items() <= requested.items(), "it writes a member's record that its request does not ask for")

    def _apply_settings(
        self, request: SignedRequest, change: Change, settings: SettingsChange, is_approved: bool
    ) -> None:
        """Apply the fields that the caller changed. It has copied the others from what one node showed it."""
        previous, requested, parameters, anchor = settings.previous, settings.requested, request.parameters, self.anchor
        _require(request.path == SETTINGS_PATH, "its request does not change the settings")
        _require(request.decode_body(PoolSettings) == requested, "it writes other settings than its request")
        _require(parameters.get("previous") in (None, hash_message(previous)), "its request expects other settings")
        if requested.config != previous.config:
            if change.previous_config is None or _describe_config(change.previous_config) != anchor.config:
                raise UnauthorizedChangeError("it changes another configuration than the authorized one")
            _require(previous.config == anchor.config, "its request expects another configuration")
            _require(_describe_config(settings.config) == requested.config, "it has another configuration's content")
            if anchor.requires_approval and not is_approved:
                is_looser = may_loosen_checks(change.previous_config, settings.config)
                _require(not is_looser, "it loosens a check without a second administrator")
            anchor = replace(anchor, config=requested.config)
        if requested.requires_approval != previous.requires_approval:
            _require(
                is_approved or not anchor.requires_approval or requested.requires_approval,
                "it ends the approvals without a second administrator",
            )
            anchor = replace(anchor, requires_approval=bool(requested.requires_approval))
        if requested.last_round != previous.last_round:
            anchor = replace(anchor, last_round=requested.last_round)
        if requested.revert_to != previous.revert_to or ("revert" in parameters and not is_approved):
            anchor = replace(anchor, revert_to=requested.revert_to)
        if anchor.requires_approval > self.anchor.requires_approval or anchor.config != self.anchor.config:
            _require(_describe_config(settings.config) == anchor.config, "it has another configuration's content")
            anchor = replace(anchor, has_open_deltas=settings.config.has_open_deltas)
        self.anchor = anchor

"""One tampered change for each rule by which the members and the settings follow from signed requests."""

import dataclasses

import pytest
from msgspec.structs import replace

from coframe.protocol import administration
from coframe.protocol.administration import (
    APPROVALS_PATH,
    JOIN_PATH,
    MEMBER_KEY_PATH,
    MEMBERS_PATH,
    ORGANIZATIONS_PATH,
    REINSTATEMENTS_PATH,
    REVOCATIONS_PATH,
    SETTINGS_PATH,
    Anchor,
    AuthorizedState,
    Change,
    ChangeProof,
    PoolFacts,
    UnauthorizedChangeError,
    advance_request_hash,
    apply_proof,
    build_proof,
    hash_members,
)
from coframe.protocol.api import JoinRequest, KeyRotation, PoolSettings, hash_invitation_key
from coframe.protocol.approvals import Proposal, SettingsChange
from coframe.protocol.authorization import SignedRequest
from coframe.protocol.encoding import encode_message, hash_message
from coframe.protocol.members import Member, Role, hash_replaced_members
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.rounds import ZERO_DIGEST
from coframe.protocol.signatures import SigningKey
from coframe.simulation.genesis import create_open_config

POOL_ID = "1" * 64
ROOT, ADMIN, SECOND, SITE, INVITATION, NEW = (SigningKey(bytes([index]) * 32) for index in range(6))
LOOSE_CONFIG = create_open_config(MODEL_PRESETS["small"], Recipe(), b"assets", 5)
CONFIG = replace(LOOSE_CONFIG, rounds=replace(LOOSE_CONFIG.rounds, quorum=LOOSE_CONFIG.rounds.quorum + 1))
SETTINGS, LOOSE_SETTINGS = (PoolSettings(administration._describe_config(item)) for item in (CONFIG, LOOSE_CONFIG))
MEMBERS = {
    "admin": Member("admin", Role.ADMINISTRATOR, ADMIN.public_key),
    "invited": Member("invited", invitation_hash=hash_invitation_key(INVITATION.public_key)),
    "second": Member("second", Role.ADMINISTRATOR, SECOND.public_key),
    "site": Member("site", public_key=SITE.public_key),
}
AUDITOR = Member("auditor", Role.AUDITOR, NEW.public_key)
ANCHOR = Anchor(4, hash_members(MEMBERS.values()))
FACTS = PoolFacts(POOL_ID, [ROOT.public_key], SETTINGS.config, head_round=4, round_number=5, head_version=6)


def sign_request(key: SigningKey, path: str, body: object, after: str = ZERO_DIGEST, query: str = "") -> SignedRequest:
    return SignedRequest.sign(key, POOL_ID, "POST", f"{path}?{query}&after={after}", encode_message(body))


def change_member(request: SignedRequest, name: str, **fields: object) -> Change:
    return Change(request, ((MEMBERS[name], replace(MEMBERS[name], **fields)),))


def enroll_auditor(key: SigningKey = ADMIN, after: str = ZERO_DIGEST, query: str = "") -> Change:
    return Change(sign_request(key, MEMBERS_PATH, [AUDITOR], after, query), ((None, AUDITOR),))


def revoke_member(name: str) -> Change:
    return change_member(sign_request(ADMIN, REVOCATIONS_PATH, [name]), name, is_revoked=True)


def join_pool(signed_key: SigningKey = NEW) -> Change:
    request = sign_request(NEW, JOIN_PATH, JoinRequest.sign(INVITATION.seed.hex(), signed_key.public_key))
    return change_member(request, "invited", public_key=NEW.public_key)


def rotate_key(key: SigningKey = SITE, **fields: object) -> Change:
    request = sign_request(key, MEMBER_KEY_PATH, NEW.sign_message(KeyRotation(POOL_ID, "site", NEW.public_key)))
    return change_member(request, "site", public_key=NEW.public_key, **fields)


def change_settings(previous: PoolSettings, requested: PoolSettings, **fields: object) -> Change:
    request = sign_request(ADMIN, SETTINGS_PATH, requested, query=f"previous={hash_message(previous)}")
    old, new = (CONFIG if item.config == SETTINGS.config else LOOSE_CONFIG for item in (previous, requested))
    return replace(Change(request, (), SettingsChange(previous, requested, new), old), **fields)


def approve_change(change: Change, approver: SigningKey = SECOND) -> Change:
    proposal = Proposal("admin", change.request.public_key, 0, (), change.members, change.settings, change.request)
    request = sign_request(approver, APPROVALS_PATH, proposal.proposal_id, query=f"content={proposal.content_hash}")
    return replace(change, request=request, proposal=proposal)


def apply_changes(*changes: Change, anchor: Anchor = ANCHOR) -> AuthorizedState:
    positions = {f"{index:016d}": change for index, change in enumerate(changes, 1)}
    return apply_proof(ChangeProof(anchor, tuple(MEMBERS.values()), positions), FACTS)


def test_each_valid_change_applies_and_can_be_undone():
    revocation = revoke_member("second")
    changes = (
        join_pool(),
        rotate_key(),
        revocation,
        enroll_auditor(after=advance_request_hash(ZERO_DIGEST, revocation.request)),
    )
    state = apply_changes(*changes)
    assert set(state.members) == {MEMBERS["admin"], *(change.members[0][1] for change in changes)}
    assert (state.anchor.round_number, state.anchor.position, state.settings) == (5, f"{4:016d}", SETTINGS)
    assert build_proof(ANCHOR, state.members, dict(zip("abcd", changes, strict=True))).members == tuple(
        MEMBERS.values()
    )


def repeat_revocation_and_old_request() -> list[Change]:
    """A revocation names no order, so its repetition must not set the request hash back."""
    revocation = replace(revoke_member("site"), members=())
    enrollment = enroll_auditor(after=advance_request_hash(ZERO_DIGEST, revocation.request))
    return [revocation, replace(enrollment, members=()), revocation, enrollment]


LOOSENING = change_settings(SETTINGS, LOOSE_SETTINGS)
TAMPERED_CHANGES: dict[str, tuple[list[Change], str]] = {
    "body": ([replace(enroll_auditor(), request=replace(enroll_auditor().request, body="[]"))], "does not match"),
    "site as administrator": ([enroll_auditor(SITE)], "not that of an administrator"),
    "revoked administrator": ([revoke_member("second"), enroll_auditor(SECOND)], "not that of an administrator"),
    "repeated request": ([replace(enroll_auditor(), members=()), enroll_auditor()], "missing or repeated"),
    "missing request": ([enroll_auditor(after="2" * 64)], "missing or repeated"),
    "reset by a revocation": (repeat_revocation_and_old_request(), "missing or repeated"),
    "repeated restore": ([replace(enroll_auditor(ROOT), members=()), enroll_auditor(ROOT)], "already applied"),
    "other previous record": ([replace(enroll_auditor(), members=((MEMBERS["site"], AUDITOR),))], "another record"),
    "other role": (
        [replace(enroll_auditor(), members=((None, replace(AUDITOR, role=Role.ADMINISTRATOR)),))],
        "ask for",
    ),
    "other shown members": (
        [enroll_auditor(query=f"previous={hash_replaced_members(MEMBERS, [replace(AUDITOR, name='site')])}")],
        "other records",
    ),
    "other revoked member": ([replace(revoke_member("site"), members=revoke_member("second").members)], "ask for"),
    "other organization": (
        [change_member(sign_request(ADMIN, ORGANIZATIONS_PATH, {"site": "a"}), "site", organization="b")],
        "ask for",
    ),
    "future reinstatement": (
        [change_member(sign_request(ADMIN, REINSTATEMENTS_PATH, ["site"]), "site", reinstated_round=5)],
        "ask for",
    ),
    "join for another key": ([join_pool(signed_key=SITE)], "JoinClaim does not match"),
    "public key as token": (
        [replace(join_pool(), request=sign_request(NEW, JOIN_PATH, JoinRequest(INVITATION.public_key)))],
        "did not sign",
    ),
    "rotation by another key": ([rotate_key(NEW)], "did not sign"),
    "rotation with a role": ([rotate_key(role=Role.ADMINISTRATOR)], "and nothing else"),
    "other settings": (
        [replace(change_settings(SETTINGS, SETTINGS), settings=LOOSENING.settings)],
        "other settings than",
    ),
    "other shown settings": (
        [replace(LOOSENING, settings=replace(LOOSENING.settings, previous=replace(SETTINGS, revert_to=1)))],
        "expects other",
    ),
    "other shown configuration": ([change_settings(LOOSE_SETTINGS, SETTINGS)], "another configuration than"),
    "other content": ([replace(LOOSENING, settings=replace(LOOSENING.settings, config=CONFIG))], "content"),
    "own approval": ([approve_change(enroll_auditor(), ADMIN)], "the proposer has approved"),
    "other proposal": (
        [replace(approve_change(enroll_auditor()), request=approve_change(LOOSENING).request)],
        "another proposal",
    ),
    "beyond the proposal": (
        [replace(approve_change(LOOSENING), members=enroll_auditor().members)],
        "differs from the approved",
    ),
}


@pytest.mark.parametrize("name", TAMPERED_CHANGES)
def test_tampered_change_is_refused(name):
    changes, message = TAMPERED_CHANGES[name]
    with pytest.raises(UnauthorizedChangeError, match=message):
        apply_changes(*changes)


@pytest.mark.parametrize(
    "change", [enroll_auditor(), LOOSENING, change_settings(replace(SETTINGS, requires_approval=True), SETTINGS)]
)
def test_required_approval_cannot_be_skipped(change):
    anchor = replace(ANCHOR, requires_approval=True)
    with pytest.raises(UnauthorizedChangeError, match="without a second administrator"):
        apply_changes(change, anchor=anchor)
    approved = apply_changes(approve_change(change), anchor=anchor)
    unguarded = apply_changes(change)
    assert (approved.members, approved.settings.config) == (unguarded.members, unguarded.settings.config)


def test_pause_does_not_authorize_the_configuration_that_a_node_showed():
    state = apply_changes(change_settings(LOOSE_SETTINGS, replace(LOOSE_SETTINGS, last_round=4)))
    assert state.settings == replace(SETTINGS, last_round=4)


def test_unordered_request_for_settings_only_pauses():
    requested = replace(LOOSE_SETTINGS, last_round=9, revert_to=0)
    change = Change(sign_request(ADMIN, SETTINGS_PATH, requested, after="2" * 64))
    for last_round, expected in ((None, 9), (6, 6)):
        state = apply_changes(change, anchor=replace(ANCHOR, last_round=last_round))
        assert state.settings == replace(SETTINGS, last_round=expected)


@pytest.mark.parametrize(("is_started", "round_number", "expected"), [(True, 4, None), (True, 5, 1), (False, 4, 1)])
def test_revert_ends_with_the_first_revision_of_a_round_that_serves_it(is_started, round_number, expected):
    anchor = replace(ANCHOR, round_number=round_number, revert_to=1, is_revert_started=is_started)
    assert apply_changes(anchor=anchor).settings.revert_to == expected


def test_move_of_a_site_needs_an_approval_once_the_head_has_format_version_6():
    change = change_member(sign_request(ADMIN, ORGANIZATIONS_PATH, {"site": "b"}), "site", organization="b")
    anchor = replace(ANCHOR, requires_approval=True)
    with pytest.raises(UnauthorizedChangeError, match="without a second administrator"):
        apply_changes(change, anchor=anchor)
    stored = ChangeProof(anchor, tuple(MEMBERS.values()), {"1": change})
    earlier = apply_proof(stored, dataclasses.replace(FACTS, head_version=5))
    assert earlier.members == apply_changes(approve_change(change), anchor=anchor).members

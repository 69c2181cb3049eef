"""Whether a write of members needs an approval follows from its effect, whichever route makes it."""

import pytest
from msgspec.structs import replace

from coframe.protocol.administration import (
    APPROVALS_PATH,
    MEMBERS_PATH,
    ORGANIZATIONS_PATH,
    REINSTATEMENTS_PATH,
    REVOCATIONS_PATH,
)
from coframe.protocol.errors import Reason
from coframe.protocol.members import Member, Role

SITE = Member("site", public_key="1" * 64, invitation_hash="a" * 64)
AUDITOR = Member("auditor", Role.AUDITOR, "2" * 64, "b" * 64, is_revoked=True)
VIEWER = Member("viewer", Role.VIEWER, "3" * 64)


@pytest.fixture
async def approver_key(api_node):
    key, ledger = await api_node.enroll_member("second", Role.ADMINISTRATOR), api_node.context.ledger
    await api_node.context.membership.put_members([SITE, AUDITOR, VIEWER])
    await ledger.put_settings(replace(await ledger.get_settings(), requires_approval=True), None)
    return key


async def propose_change(node, method, path, message) -> str:
    """Return the proposal's ID."""
    members = await node.context.ledger.list_members()
    _, refusal = await node.send_request(node.administrator_key, method, path, message)
    assert refusal is not None and refusal.reason is Reason.APPROVAL_REQUIRED
    assert await node.context.ledger.list_members() == members
    return refusal.message.split()[-1].strip("`")


async def test_change_of_the_approvers_or_of_the_quorum_applies_only_with_an_approval(api_node, approver_key):
    for request in [
        ("POST", ORGANIZATIONS_PATH, {"site": "other"}),
        ("PUT", MEMBERS_PATH, [replace(SITE, organization="third")]),
        ("PUT", MEMBERS_PATH, [Member("new", public_key="4" * 64)]),
        ("PUT", MEMBERS_PATH, [Member("site", Role.VIEWER, "5" * 64)]),
        ("PUT", MEMBERS_PATH, [Member("second", Role.VIEWER, "6" * 64)]),
    ]:
        members, proposal_id = await api_node.context.ledger.list_members(), await propose_change(api_node, *request)
        await api_node.send_request(approver_key, "POST", APPROVALS_PATH, proposal_id)
        assert await api_node.context.ledger.list_members() != members, request


async def test_other_changes_apply_at_once(api_node, approver_key):
    for request in [
        ("POST", ORGANIZATIONS_PATH, {"site": "SITE", "auditor": "other", "viewer": "other"}),
        ("PUT", MEMBERS_PATH, [replace(VIEWER, public_key="4" * 64), Member("new", Role.VIEWER, "5" * 64)]),
        ("POST", REVOCATIONS_PATH, ["site", "second"]),
        ("POST", REINSTATEMENTS_PATH, ["site"]),
    ]:
        assert await api_node.send_request(api_node.administrator_key, *request) == (200, None)


async def test_approval_of_a_member_that_has_changed_is_a_conflict(api_node, approver_key):
    proposal_id = await propose_change(api_node, "POST", REINSTATEMENTS_PATH, ["auditor"])
    await api_node.context.membership.assign_organizations({"auditor": "other"})
    _, refusal = await api_node.send_request(approver_key, "POST", APPROVALS_PATH, proposal_id)
    assert refusal is not None and refusal.reason is Reason.CONFLICT


async def test_repeated_approval_skips_a_member_that_has_joined_since(api_node):
    membership, invited = api_node.context.membership, replace(SITE, public_key=None)
    await membership.put_members([SITE])
    await membership.apply_changes([(None, invited)])
    assert await api_node.context.ledger.get_member("site") == SITE

"""Which changes need a second administrator, and how the events and the sites describe a member's change."""

import pytest
from msgspec.structs import replace

from coframe.protocol.approvals import grants_read_access, may_loosen_checks
from coframe.protocol.events import describe_member_change
from coframe.protocol.members import Member, Role
from coframe.protocol.pool_file import apply_changes
from coframe.protocol.readers import find_reader_action
from tests.known_issues.pools import create_definition

SITE = Member("member", Role.SITE, "1" * 64)
AUDITOR, VIEWER = replace(SITE, role=Role.AUDITOR), replace(SITE, role=Role.VIEWER)


def revoke_member(member):
    return replace(member, is_revoked=True)


def reissue_member(member):
    return replace(member, public_key=None, invitation_hash="2" * 64)


@pytest.mark.parametrize(
    ("previous", "member", "kinds", "reader_action", "is_grant"),
    [
        (None, SITE, ["member_enrolled"], None, False),
        (None, VIEWER, ["member_enrolled"], None, False),
        (None, reissue_member(AUDITOR), ["member_enrolled"], ("added", Role.AUDITOR), True),
        (VIEWER, AUDITOR, ["member_reissued"], ("added", Role.AUDITOR), True),
        (AUDITOR, replace(SITE, role=Role.ADMINISTRATOR), ["member_reissued"], ("reissued", Role.ADMINISTRATOR), True),
        (AUDITOR, reissue_member(AUDITOR), ["member_reissued"], ("reissued", Role.AUDITOR), True),
        (AUDITOR, revoke_member(AUDITOR), ["member_revoked"], ("removed", Role.AUDITOR), False),
        (revoke_member(AUDITOR), revoke_member(reissue_member(AUDITOR)), ["member_reissued"], None, True),
        (AUDITOR, VIEWER, ["member_reissued"], ("removed", Role.AUDITOR), False),
        (revoke_member(AUDITOR), AUDITOR, ["member_reinstated"], ("added", Role.AUDITOR), True),
        (AUDITOR, replace(AUDITOR, organization="Acme"), ["organization_changed"], None, False),
        (revoke_member(SITE), SITE, ["member_reinstated"], None, False),
        (SITE, reissue_member(SITE), ["member_reissued"], None, True),
        (SITE, revoke_member(reissue_member(SITE)), ["member_reissued", "member_revoked"], None, True),
        (VIEWER, SITE, ["member_reissued"], None, True),
    ],
)
def test_member_change(previous, member, kinds, reader_action, is_grant):
    assert [event.kind for event in describe_member_change(previous, member)] == kinds
    assert find_reader_action(previous, member) == reader_action
    assert grants_read_access(previous, member, has_open_deltas=False) is is_grant


def test_enrolling_a_site_grants_read_access_if_the_deltas_are_open():
    assert grants_read_access(None, SITE, has_open_deltas=True)
    assert not grants_read_access(SITE, revoke_member(SITE), has_open_deltas=True)


@pytest.fixture(scope="module")
def config():
    return create_definition(5).config


@pytest.mark.parametrize(
    ("table", "key", "strict", "lax"),
    [
        ("gates", "residual_limit", 0.25, "inf"),
        ("gates", "one_step_limit", 1, 2),
        ("gates", "growth_full_weight_limit", 0.001, 0.002),
        ("gates", "clip_norm", 1, 2),
        ("gates", "max_penalty", 8, 0),
        ("rounds", "quorum", 5, 4),
        ("rounds", "quorum_percent", 50, 0),
        (None, "delta_access", "restricted", "open"),
    ],
)
def test_only_the_stricter_value_needs_no_approval(config, table, key, strict, lax):
    first, second = (apply_changes(config, {table: {key: x}} if table else {key: x}, "test") for x in (strict, lax))
    assert may_loosen_checks(first, second)
    assert not may_loosen_checks(second, first)


def test_field_without_a_known_direction_needs_an_approval_and_the_schedule_none(config):
    for changed in (
        replace(config, gates=replace(config.gates, is_aligned=False)),
        replace(config, withheld=config.assets),
    ):
        assert may_loosen_checks(config, changed) and may_loosen_checks(changed, config)
    assert not may_loosen_checks(config, apply_changes(config, {"rounds": {"deadline_s": 77}}, "test"))

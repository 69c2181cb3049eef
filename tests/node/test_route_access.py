"""Every route of the real application, for every kind of caller, in every state of the pool.

A recovering pool cannot tell a member from one that was revoked since its disks. So ``RECOVERY_ROUTES`` is all that a
former member can reach.
"""

import re
import time

import pytest
from msgspec.structs import replace

from coframe.node.recovery.inputs import apply_held_changes, read_held_changes
from coframe.node.recovery.pool_log import RecoveringError
from coframe.node.state.ledger import KEY_WITHDRAWAL_PREFIX, MEMBER_PREFIX
from coframe.protocol.encoding import decode_message
from coframe.protocol.errors import Reason
from coframe.protocol.members import Member, Role
from coframe.protocol.read_tokens import create_read_token
from coframe.protocol.signatures import SigningKey
from tests.support.api_node import enter_state

ADMINISTRATORS, AUDITORS, SITES = {Role.ADMINISTRATOR}, {Role.AUDITOR}, {Role.SITE}
READERS, MEMBERS = ADMINISTRATORS | AUDITORS, set(Role)
MONITORS = READERS | {Role.VIEWER}
BLOB_ROUTE = "GET /v1/blobs/{kind}/{round_number}/{digest}/{size}"

PUBLIC_ROUTES = {"GET /", "GET /dashboard/", "GET /health", "GET /ready", "GET /v1/trust", "POST /v1/join"}
WITNESS_ROUTES = {  # A revoked site may hold the newest log.
    "POST /v1/log/sync": MEMBERS,
    "POST /v1/log/entries": MEMBERS,
    "POST /v1/recovery/revisions": MEMBERS,
    "PUT /v1/recovery/weights/{digest}": MEMBERS,
    "GET /v1/recovery/rounds": SITES,
    "PUT /v1/recovery/rounds/{round_number}": SITES,
}
RECOVERY_ROUTES = WITNESS_ROUTES | {
    "GET /v1/time": MEMBERS,
    "GET /v1/member": MEMBERS,
    "GET /v1/capacity": MEMBERS,
    "GET /v1/progress": MEMBERS,
    "GET /v1/node-urls": MEMBERS,
    "GET /v1/round": MEMBERS,
    "GET /v1/rounds/{round_number}/outcome": MEMBERS,
    "GET /v1/discontinuities": MEMBERS,
    BLOB_ROUTE: MEMBERS,  # Only for a configuration: see ``test_recovery_serves_no_blob_but_a_configuration``.
    "PUT /v1/trust": MEMBERS,
    "GET /v1/status": MONITORS,
    "GET /metrics": MONITORS,
    "GET /dashboard": MONITORS,
    "GET /dashboard/rounds": MONITORS,
    "GET /v1/status/members": READERS,
    "GET /v1/status/recovery": READERS,
    "GET /v1/admin/members": READERS,
    "GET /v1/admin/settings": READERS,
    "GET /v1/admin/keys": READERS,
    "GET /v1/admin/nodes": READERS,
    "GET /v1/admin/nodes/storage": ADMINISTRATORS,  # `replace-node` takes a refusal for a pool that is down.
    "GET /v1/admin/request-hash": ADMINISTRATORS,
    "POST /v1/admin/member-barrier": ADMINISTRATORS,
    "POST /v1/admin/revocations": ADMINISTRATORS,
    "PUT /v1/admin/settings": ADMINISTRATORS,
    "POST /v1/admin/keys/requests": ADMINISTRATORS,
    "GET /v1/admin/discontinuity": ADMINISTRATORS,
    "POST /v1/admin/discontinuity": ADMINISTRATORS,
}
SERVING_ROUTES = {
    "GET /v1/head": MEMBERS,
    "GET /v1/revisions": MEMBERS,
    "GET /v1/results": MEMBERS,
    "GET /v1/reversed-updates/{round_number}/{digest}/{size}": SITES,
    "GET /v1/next-round": MEMBERS,
    "GET /v1/readers": MEMBERS,
    "GET /v1/readers/history": MEMBERS,
    "GET /v1/cosignatures": MEMBERS,
    "POST /v1/member/key": MEMBERS,
    "GET /v1/rounds/{round_number}/roster-entry": MEMBERS,
    "POST /v1/rounds/{round_number}/commitment": SITES,
    "PUT /v1/rounds/{round_number}/payload": SITES,
    "PUT /v1/rounds/{round_number}/answers/{exchange_index}": SITES,
    "GET /v1/rounds/{round_number}/submission": SITES,
    "POST /v1/rounds/{round_number}/late-answers": SITES,
    "POST /v1/rounds/{round_number}/late-transcript": SITES,
    "GET /v1/rounds/{round_number}/proof": SITES,
    "POST /v1/rounds/{round_number}/proof": SITES,
    "GET /v1/rounds/{round_number}/extract": SITES,
    "GET /v1/rounds/{round_number}/open-report": SITES,
    "GET /v1/rounds/{round_number}/copy": SITES,
    "GET /v1/rounds/{round_number}/lost-blobs": SITES,
    "PUT /v1/rounds/{round_number}/lost-blobs/{digest}": SITES,
    "PUT /v1/error-report": SITES,
    "PUT /v1/cosignature": AUDITORS,
    "GET /v1/status/error-reports": READERS,
    "GET /v1/admin/backup-state": READERS,
    "GET /v1/admin/events": READERS,
    "GET /v1/admin/proposals": READERS,
    "GET /dashboard/rounds/{number}": READERS,
    "GET /dashboard/sites": READERS,
    "GET /dashboard/site": READERS,
    "PUT /v1/admin/members": ADMINISTRATORS,
    "POST /v1/admin/reinstatements": ADMINISTRATORS,
    "POST /v1/admin/organizations": ADMINISTRATORS,
    "POST /v1/admin/approvals": ADMINISTRATORS,
    "POST /v1/admin/rejections": ADMINISTRATORS,
    "POST /v1/admin/adoptions": ADMINISTRATORS,
    "PUT /v1/admin/config": ADMINISTRATORS,
    "PUT /v1/admin/assets": ADMINISTRATORS,
    "POST /v1/admin/rounds/{round_number}/abort": ADMINISTRATORS,
    "POST /v1/admin/keys/first-root": ADMINISTRATORS,
    "PUT /v1/admin/nodes": ADMINISTRATORS,
}
ROLES = RECOVERY_ROUTES | SERVING_ROUTES
HEAD_ROUTES = {"GET /v1/head", "GET /v1/revisions", "GET /v1/results"}
# Their handlers wait for the core worker to install the log.
INSTALLATION_ROUTES = {
    "POST /v1/recovery/revisions",
    "PUT /v1/recovery/weights/{digest}",
    "GET /v1/recovery/rounds",
    "PUT /v1/recovery/rounds/{round_number}",
    "GET /v1/admin/discontinuity",
}
RECOVERY_STATES = ("restored", "recovering", "resuming")
STATES = ("serving", "withholding", "upgrading", *RECOVERY_STATES)


async def classify_reply(api_node, key, method, target):
    if target.startswith("/v1/"):
        status, refusal = await api_node.send_request(key, method, target)
    else:
        token = create_read_token(key, api_node.pool_id, int(time.time()) + 600)
        status, refusal = await api_node.send_authorized(f"Bearer {token}", method, target)
    assert status != 500, target
    if refusal is None:
        return "admitted"
    if refusal.reason is Reason.UNAUTHENTICATED:
        return "unauthenticated"
    if "needs the role" in refusal.message:
        return "forbidden"
    return "read-only" if refusal.message == RecoveringError().message else "admitted"


def get_expected_reply(route, role, is_enrolled, state):
    """``role`` is None for a key that was replaced or never enrolled."""
    is_recovery = state in RECOVERY_STATES
    if route in PUBLIC_ROUTES:
        return "admitted"
    if not is_enrolled and route == "POST /v1/log/entries":
        return "admitted"
    if not is_enrolled and is_recovery and route in ("PUT /v1/trust", "GET /v1/admin/keys"):
        return "admitted"
    admits_revoked_site = "/lost-blobs" in route or (is_recovery and route in WITNESS_ROUTES)
    if not is_enrolled and not (role is Role.SITE and admits_revoked_site):
        return "unauthenticated"
    if role not in ROLES[route]:
        return "forbidden"
    if (is_recovery and route in SERVING_ROUTES) or (state == "withholding" and route in HEAD_ROUTES):
        return "read-only"
    if (state, route) == ("resuming", "GET /v1/admin/discontinuity"):
        return "read-only"
    is_held_back = role is Role.SITE and route not in (*WITNESS_ROUTES, "PUT /v1/trust")
    return "read-only" if state == "restored" and (is_held_back or route in INSTALLATION_ROUTES) else "admitted"


def format_blob_target(blob):
    return f"/v1/blobs/{blob.kind}/{blob.round_number}/{blob.digest}/{blob.size}"


@pytest.mark.parametrize("state", STATES)
async def test_every_route_admits_only_its_callers_in_its_states(api_node, state):
    routes = {f"{item.method} {item.resource.canonical}" for item in api_node.application.router.routes()}
    assert {route for route in routes if not route.startswith("HEAD ")} == PUBLIC_ROUTES | ROLES.keys()
    callers = {"stranger": (SigningKey(bytes(32)), None, False)}
    for role in Role:
        callers[role] = await api_node.enroll_member(str(role), role), role, True
        callers[f"revoked {role}"] = await api_node.enroll_member(f"revoked {role}", role, is_revoked=True), role, False
    callers["replaced"] = await api_node.enroll_member("replaced", Role.ADMINISTRATOR), None, False
    await api_node.put_member(Member("replaced", Role.ADMINISTRATOR, "1" * 64))
    await enter_state(api_node, state)
    records, differences = await api_node.read_records(), {}
    for route in sorted(PUBLIC_ROUTES | ROLES.keys()):
        method, path = route.split()
        target = re.sub(r"\{\w+\}", "1", path)
        if route == BLOB_ROUTE:
            target = format_blob_target(api_node.context.runtime.genesis.config)
        for name, (key, role, is_enrolled) in callers.items():
            actual = await classify_reply(api_node, key, method, target)
            if actual != (expected := get_expected_reply(route, role, is_enrolled, state)):
                differences[route, name] = actual, expected
    assert differences == {}
    assert await api_node.read_records() == records


@pytest.mark.parametrize("state", RECOVERY_STATES)
async def test_recovery_serves_no_blob_but_a_configuration(api_node, state):
    key, genesis = await api_node.enroll_member("auditor", Role.AUDITOR), api_node.context.runtime.genesis
    assert (await api_node.send_request(key, "GET", format_blob_target(genesis.weights)))[0] == 200
    await enter_state(api_node, state)
    assert (await api_node.send_request(key, "GET", format_blob_target(genesis.config)))[0] == 200
    for target in (format_blob_target(genesis.weights), f"/v1/blobs/submission/1/{'0' * 64}/1"):
        assert await classify_reply(api_node, key, "GET", target) == "read-only"


async def test_recovery_takes_no_change_of_the_settings_but_a_pause(api_node):
    await enter_state(api_node, "recovering")
    records, settings = await api_node.read_records(), await api_node.context.ledger.get_settings()
    for fields in ({"last_round": None}, {"revert_to": 0}, {"requires_approval": True}):
        reply = await api_node.send_request(
            api_node.administrator_key, "PUT", "/v1/admin/settings", replace(settings, **fields)
        )
        assert reply[1].message == RecoveringError().message
    assert await api_node.read_records() == records


@pytest.mark.parametrize("is_reversed", [False, True])
async def test_held_revocations_apply_in_the_order_of_their_requests(api_node, is_reversed):
    """The second one revokes the author of the first. The parameter reverses the order of their public keys."""
    keys = {name: await api_node.enroll_member(name, Role.ADMINISTRATOR) for name in ("x", "y")}
    first, second = reversed(keys) if is_reversed else keys
    await api_node.enroll_member("site")
    logged = await api_node.context.ledger.log.read_logged_records()
    await enter_state(api_node, "recovering")
    for caller, name in ((first, "site"), (second, first)):
        assert (await api_node.send_request(keys[caller], "POST", "/v1/admin/revocations", [name]))[0] == 200
    adopted = apply_held_changes(logged, await read_held_changes(api_node.context.runtime.metadata))
    assert all(decode_message(adopted[MEMBER_PREFIX + name], Member).is_revoked for name in ("site", first))
    assert adopted[KEY_WITHDRAWAL_PREFIX + "site"] == b"0"


async def test_late_copy_of_a_revocation_changes_nothing_during_a_recovery(api_node):
    await api_node.enroll_member("site")
    request = api_node.administrator_key, "POST", "/v1/admin/revocations?request=1", ["site"]
    assert await api_node.send_request(*request) == (200, None)
    await api_node.context.membership.reinstate_members(["site"])
    await enter_state(api_node, "recovering")
    assert await api_node.send_request(*request) == (200, None)
    assert not (await api_node.context.ledger.get_member("site")).is_revoked

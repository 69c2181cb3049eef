"""A write depends on its caller's record and on what the caller saw, whenever its request arrives."""

import asyncio
import contextvars
from contextlib import nullcontext
from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from yarl import URL

from coframe.cli.pool.enroll import put_enrollments
from coframe.node.state import membership as membership_module
from coframe.node.state.change_records import REQUEST_HASH_KEY, authorize_writes
from coframe.node.state.completed_requests import apply_once
from coframe.node.state.ledger import MEMBERS_PER_TRANSACTION, Ledger, RoundState
from coframe.node.state.membership import Membership, build_caller_condition
from coframe.protocol.administration import MEMBER_KEY_PATH
from coframe.protocol.api import KeyRotation
from coframe.protocol.authorization import SignedRequest
from coframe.protocol.encoding import encode_message, hash_bytes
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.members import Member, Role, hash_replaced_members
from coframe.protocol.signatures import SigningKey
from coframe.storage.metadata.sqlite import SqliteStore, create_database
from coframe.storage.metadata.write_conditions import require_for_writes
from tests.node.pool_keys import NODE_KEYS
from tests.release.vectors import ADMINISTRATOR, GENESIS, RECORD_2
from tests.support.submissions import expect_refusal

SECOND = Member("second", Role.ADMINISTRATOR, "2" * 64)
SITE = Member("site", public_key="3" * 64)


class InterleavingStore(SqliteStore):
    """Runs ``before_commit`` once, in a task without the caller's conditions, before the next transaction."""

    before_commit = None
    commit_count = 0
    read_record_count = 0

    async def _commit_transaction(self, transaction):
        self.commit_count += 1
        action, self.before_commit = self.before_commit, None
        if action is not None:
            await asyncio.create_task(action(), context=contextvars.Context())
        return await super()._commit_transaction(transaction)

    async def _read_range(self, key_range):
        records = await super()._read_range(key_range)
        self.read_record_count += len(records)
        return records


@pytest.fixture
async def store(tmp_path):
    create_database(tmp_path / "metadata.sqlite")
    store = InterleavingStore(tmp_path / "metadata.sqlite")
    await Ledger(store, NODE_KEYS).initialize(GENESIS, ADMINISTRATOR, None)
    await Membership(Ledger(store, NODE_KEYS)).put_members([SECOND, SITE])
    yield store
    await store.close()


@pytest.fixture
def membership(store):
    ledger = Ledger(store, NODE_KEYS)
    ledger.log._append_lock = nullcontext()  # ``before_commit`` stands for another process.
    return Membership(ledger)


async def get_members(store):
    return {member.name: member for member in await Ledger(store, NODE_KEYS).list_members()}


async def open_round(store):
    ledger = Ledger(store, NODE_KEYS)
    previous, version = await ledger.get_state(), await ledger.get_opening_version()
    opened = RoundState("open", previous.head, replace(RECORD_2, round_number=1))
    return await ledger.open_round(previous, opened, await ledger.get_settings(), version)


MEMBER_CHANGES = {
    "revocation": lambda membership: membership.revoke_members([SITE.name]),
    "reissue": lambda membership: membership.put_members([Member(SITE.name, invitation_hash="a" * 64)]),
    "enrollment": lambda membership: membership.put_members([Member("new", public_key="4" * 64)]),
    "rotation": lambda membership: membership.rotate_key(SITE, "4" * 64),
}


@pytest.mark.parametrize("change", MEMBER_CHANGES)
async def test_each_member_change_except_a_rotation_fails_an_opening_in_progress(store, membership, change):
    store.before_commit = partial(MEMBER_CHANGES[change], membership)
    assert await open_round(store) == (change == "rotation")


async def test_join_fails_no_opening_in_progress_but_outdates_each_cached_member_list(store, membership):
    await membership.put_members([Member("new", invitation_hash=hash_bytes(bytes(32)))])
    watch = asyncio.create_task(membership.run())
    store.before_commit = partial(membership.redeem_invitation, hash_bytes(bytes(32)), "4" * 64)
    version = await Ledger(store, NODE_KEYS).get_membership_version()
    assert await open_round(store)
    assert (await get_members(store))["new"].public_key == "4" * 64
    assert await Ledger(store, NODE_KEYS).get_membership_version() != version
    watch.cancel()


@pytest.mark.parametrize("change", MEMBER_CHANGES)
async def test_key_is_withdrawn_in_the_round_in_which_the_write_commits(store, membership, change):
    store.before_commit = partial(open_round, store)
    await MEMBER_CHANGES[change](membership)
    is_withdrawn = [
        await Ledger(store, NODE_KEYS).is_key_withdrawn(SITE.name, round_number) for round_number in range(3)
    ]
    assert is_withdrawn == [False, change in ("revocation", "reissue"), False]


async def test_revoked_administrator_cannot_reinstate_itself(store, membership):
    await membership.revoke_members([SECOND.name])
    with require_for_writes(build_caller_condition(SECOND)), expect_refusal(Reason.UNAUTHENTICATED, "revoked"):
        await membership.reinstate_members([SECOND.name])
    assert (await get_members(store))[SECOND.name].is_revoked


@pytest.mark.parametrize(
    ("changes", "reason"),
    [
        ({"is_revoked": True}, Reason.UNAUTHENTICATED),
        ({"public_key": "4" * 64}, Reason.UNAUTHENTICATED),
        ({"role": Role.AUDITOR}, Reason.FORBIDDEN),
    ],
)
async def test_write_fails_if_the_caller_loses_its_access_just_before_the_commit(store, membership, changes, reason):
    store.before_commit = partial(membership.put_members, [replace(SECOND, **changes)])
    with require_for_writes(build_caller_condition(SECOND)), expect_refusal(reason):
        await store.transact({"other": None}, {"other": b"value"})
    assert await store.get("other") is None


async def test_harmless_change_of_the_callers_record_fails_no_write(store, membership):
    store.before_commit = partial(membership.put_members, [replace(SITE, reinstated_round=7)])
    with require_for_writes(build_caller_condition(SITE)):
        assert await store.transact({"other": None}, {"other": b"value"})
        assert not await store.transact({"other": None}, {"other": b"second value"})


async def test_request_that_revokes_its_own_caller_completes(store, membership):
    with require_for_writes(build_caller_condition(SECOND)):
        await membership.revoke_members([SECOND.name, SITE.name])
    assert [name for name, member in (await get_members(store)).items() if member.is_revoked] == ["second", "site"]


async def test_concurrent_revocations_leave_an_administrator(store, membership):
    store.before_commit = partial(membership.revoke_members, [SECOND.name])
    with expect_refusal(Reason.CONFLICT, "without an administrator"):
        await membership.revoke_members([ADMINISTRATOR.name])
    assert (await get_members(store))[ADMINISTRATOR.name].is_active_administrator


async def test_late_enrollment_undoes_no_join_and_no_revocation(store, membership):
    request = [Member("joined", invitation_hash="a" * 64), Member("revoked", invitation_hash="b" * 64)]
    enroll = partial(membership.put_members, request, hash_replaced_members(await get_members(store), request))
    await enroll()
    await Ledger(store, NODE_KEYS).swap_members([(request[0], replace(request[0], public_key="5" * 64))])
    await membership.revoke_members(["revoked"])
    expected = await get_members(store)
    await enroll()
    assert await get_members(store) == expected


@pytest.mark.parametrize("name", ["new", SITE.name])
async def test_enrollment_does_not_replace_one_that_its_caller_has_not_seen(store, membership, name):
    request = [Member(name, invitation_hash="a" * 64)]
    previous_hash = hash_replaced_members(await get_members(store), request)
    await membership.put_members([Member(name, invitation_hash="b" * 64)])
    with expect_refusal(Reason.CONFLICT, "has changed"):
        await membership.put_members(request, previous_hash)
    assert (await get_members(store))[name].invitation_hash == "b" * 64


async def test_interrupted_enrollment_continues(store, membership):
    request = [Member(f"new-{index}", invitation_hash=f"{index:064x}") for index in range(3)]
    previous_hash = hash_replaced_members(await get_members(store), request)
    await membership.put_members(request[:1])
    await membership.put_members(request, previous_hash)
    assert set(request) <= set((await get_members(store)).values())


@pytest.mark.parametrize("is_revoked", [False, True])
async def test_interrupted_reissue_continues_unless_an_administrator_changed_the_rest(store, membership, is_revoked):
    sites = [Member(f"site-{index}", public_key=f"{index:064x}") for index in range(MEMBERS_PER_TRANSACTION + 1)]
    await membership.put_members(sites)
    request = [Member(site.name, invitation_hash=site.public_key) for site in sites]
    change_last_site = partial(membership.rotate_key, sites[-1], "f" * 64)
    if is_revoked:
        change_last_site = partial(membership.revoke_members, [sites[-1].name])

    async def handle_request(method, target, reply_type, members):
        await membership.put_members(members, URL(target).query["previous"])

    client = SimpleNamespace(request=handle_request, list_members=Ledger(store, NODE_KEYS).list_members)
    expected = await get_members(store)
    store.before_commit = change_last_site
    with expect_refusal(Reason.CONFLICT, "has changed") if is_revoked else nullcontext():
        await put_enrollments(client, expected, request)
    members = await get_members(store)
    unchanged = [item.name for item in request if members[item.name].invitation_hash != item.invitation_hash]
    assert unchanged == ([sites[-1].name] if is_revoked else [])
    assert members[sites[-1].name].is_revoked == is_revoked


@pytest.mark.parametrize("is_in_flight", [False, True])
async def test_late_reinstatement_does_not_undo_a_later_revocation(store, membership, is_in_flight):
    reinstate = partial(apply_once, store, "id", partial(membership.reinstate_members, [SITE.name]))

    async def complete_and_revoke():
        await reinstate()
        await membership.revoke_members([SITE.name])

    await membership.revoke_members([SITE.name])
    if is_in_flight:
        store.before_commit = complete_and_revoke
    else:
        await complete_and_revoke()
    await reinstate()
    assert (await get_members(store))[SITE.name].is_revoked


async def test_many_revocations_share_transactions(store, membership):
    sites = [Member(f"site-{index}", public_key=f"{index:064x}") for index in range(2 * MEMBERS_PER_TRANSACTION)]
    await membership.put_members(sites)
    store.commit_count, store.before_commit = 0, partial(membership.rotate_key, sites[0], "f" * 64)
    await membership.revoke_members([site.name for site in sites])
    members = await get_members(store)
    assert all(members[site.name].is_revoked for site in sites)
    assert store.commit_count < 30


async def test_reissue_during_key_rotations_reads_no_other_record_again(store, membership):
    await membership.put_members([Member(f"site-{index}", public_key=f"{index:064x}") for index in range(200)])
    request = [Member(SITE.name, public_key="e" * 64)]
    previous_hash = hash_replaced_members(members := await get_members(store), request)
    store.read_record_count, store.before_commit = 0, partial(membership.rotate_key, SITE, "f" * 64)
    await membership.put_members(request, previous_hash)
    assert store.read_record_count < len(members) + 10
    assert (await get_members(store))[SITE.name].public_key == "e" * 64


async def test_key_rotations_of_one_member_are_limited(store, membership, monkeypatch):
    monkeypatch.setattr(membership_module, "MAX_WRITE_COUNT", 5)
    member = SITE
    with pytest.raises(RefusalError, match="the limit for a key rotation is 5"):
        for index in range(5):
            member = await membership.rotate_key(member, f"{index:064x}")
    assert member.public_key == f"{3:064x}"
    await membership.put_members([Member(SITE.name, invitation_hash="a" * 64)])


async def test_one_member_cannot_use_up_the_rotations_before_an_opening(store, membership, monkeypatch):
    async def rotate_key(member):
        key = SigningKey.generate()
        body = encode_message(key.sign_message(KeyRotation("0" * 64, member.name, key.public_key)))
        with authorize_writes(SignedRequest.sign(key, "0" * 64, "POST", MEMBER_KEY_PATH, body)):
            await membership.rotate_key(member, key.public_key)

    monkeypatch.setattr(membership_module, "MAX_STORED_CHANGE_COUNT", 20)
    await store.transact({}, {REQUEST_HASH_KEY: b"0" * 64})
    with expect_refusal(Reason.CONFLICT, "wait for the next opening"):
        for _ in range(21):
            await rotate_key((await get_members(store))[SITE.name])
    await rotate_key(SECOND)

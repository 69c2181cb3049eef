"""A host writes to etcd what only an administrator may. No other region may sign a round that follows from it."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping

import pytest
from msgspec.structs import replace

from coframe.node.rounds import opening_inputs
from coframe.node.rounds.opening_inputs import InputReader
from coframe.node.state.blocked_openings import BLOCKED_OPENING_KEY, BlockedOpening
from coframe.node.state.change_records import ANCHOR_KEY, CHANGE_PREFIX, REQUEST_HASH_KEY, authorize_writes
from coframe.node.state.ledger import MEMBER_PREFIX, SETTINGS_KEY, STATE_KEY, Ledger, RoundState
from coframe.node.state.membership import Membership
from coframe.node.state.records import Records
from coframe.protocol.administration import REINSTATEMENTS_PATH, REVOCATIONS_PATH, Anchor, Change, hash_members
from coframe.protocol.api import PoolSettings
from coframe.protocol.encoding import Message, decode_message, encode_message
from coframe.protocol.members import Member, Role, Roster, Standing
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import RoundReport
from coframe.storage.metadata.store import Transaction
from tests.deterministic.blobs import SimulatedBlobStore
from tests.deterministic.checker import Checker
from tests.deterministic.loop import Process
from tests.deterministic.metadata import SimulatedMetadataStore
from tests.deterministic.mutations import Edit
from tests.deterministic.nodes import SimulatedPool, get_key
from tests.deterministic.sites import SimulatedSite, create_client
from tests.deterministic.test_signatures import revert_check, run_pool, wait_for_sites
from tests.deterministic.world import SITE_HOST, poll_until

OPENING_TIMEOUT_S = 5.0
TRUST_REPLICA = Edit(InputReader, "read_inputs", {"trust_root.region_threshold == 1": "True"})

Forgery = Callable[[SimulatedPool], Awaitable[None]]


def write_records(pool: SimulatedPool, puts: Mapping[str, Message | bytes], deleted_keys: tuple[str, ...] = ()) -> None:
    values = {key: value if isinstance(value, bytes) else encode_message(value) for key, value in puts.items()}
    pool.etcd.apply_transactions([Transaction({}, values, (), deleted_keys)], 0)


def read_record(pool: SimulatedPool, key: str, message_type: type):
    return decode_message(pool.etcd.records[key], message_type)


def read_blob(pool: SimulatedPool, blob, message_type: type):
    return decode_message(pool.disks.contents[blob], message_type)


def change_settings(pool: SimulatedPool, **fields: object) -> None:
    write_records(pool, {SETTINGS_KEY: replace(read_record(pool, SETTINGS_KEY, PoolSettings), **fields)})


def change_member(pool: SimulatedPool, name: str, **fields: object) -> None:
    write_records(pool, {MEMBER_PREFIX + name: replace(read_record(pool, MEMBER_PREFIX + name, Member), **fields)})


async def store_message(pool: SimulatedPool, message: Message, round_number: int = 0):
    records = Records(Ledger(SimulatedMetadataStore(pool.etcd, 0)), SimulatedBlobStore(pool.disks, 0))
    return await records.store_message(message, round_number)


async def call_api(pool: SimulatedPool, request: Callable[..., Awaitable], name: str = "admin"):
    task = Process("caller", SITE_HOST).start_task(request(create_client(pool, name)))
    assert await poll_until(task.done, OPENING_TIMEOUT_S)
    return task.result()


def restart_workers(pool: SimulatedPool) -> None:
    for node_index, name in list(pool.processes):
        pool.kill_worker(node_index, name)
        pool.start_worker(node_index, name)


async def run_round(pool: SimulatedPool, round_number: int) -> bool:
    """Return whether the round opens. The founding's limit of the rounds is not signed, so a host can raise it."""
    change_settings(pool, last_round=round_number)
    return await poll_until(
        lambda: read_record(pool, STATE_KEY, RoundState).round_number == round_number, OPENING_TIMEOUT_S
    )


async def revoke_site(pool: SimulatedPool) -> dict[str, bytes]:
    """Return the records as they were."""
    earlier = dict(pool.etcd.records)
    await call_api(pool, lambda client: client.request("POST", REVOCATIONS_PATH, object, ["absent"]))
    return earlier


async def add_site(pool: SimulatedPool) -> None:
    write_records(pool, {MEMBER_PREFIX + "intruder": Member("intruder", public_key=get_key("intruder").public_key)})


async def delete_site(pool: SimulatedPool) -> None:
    write_records(pool, {}, (MEMBER_PREFIX + "honest0",))


async def replace_key(pool: SimulatedPool) -> None:
    change_member(pool, "honest0", public_key=get_key("intruder").public_key)


async def merge_organizations(pool: SimulatedPool) -> None:
    change_member(pool, "honest0", organization="honest1")


async def replace_anchor(pool: SimulatedPool) -> None:
    await add_site(pool)
    members = await Ledger(SimulatedMetadataStore(pool.etcd, 0)).list_members()
    write_records(
        pool, {ANCHOR_KEY: replace(read_record(pool, ANCHOR_KEY, Anchor), members_hash=hash_members(members))}
    )


async def delete_anchor(pool: SimulatedPool) -> None:
    await add_site(pool)
    write_records(pool, {}, (ANCHOR_KEY, REQUEST_HASH_KEY))


async def enroll_as_own_administrator(pool: SimulatedPool) -> None:
    """The stored request has a valid signature, and the host removes its administrator again."""
    key = MEMBER_PREFIX + "intruder"
    write_records(pool, {key: Member("intruder", Role.ADMINISTRATOR, get_key("intruder").public_key)})
    await asyncio.sleep(1)
    site = Member("accomplice", public_key=get_key("accomplice").public_key)
    await call_api(pool, lambda client: client.put_members([site]), "intruder")
    write_records(pool, {}, (key,))


async def change_config(pool: SimulatedPool) -> None:
    config = read_blob(pool, pool.genesis.config, PoolConfig)
    change_settings(pool, config=await store_message(pool, replace(config, rounds=replace(config.rounds, quorum=2))))


async def undo_new_revocation(pool: SimulatedPool) -> None:
    earlier = await revoke_site(pool)
    await asyncio.sleep(1)
    added_keys = tuple(key for key in pool.etcd.records if key.startswith(CHANGE_PREFIX) and key not in earlier)
    write_records(pool, {key: earlier[key] for key in (MEMBER_PREFIX + "absent", REQUEST_HASH_KEY)}, added_keys)


async def replace_standings(pool: SimulatedPool) -> None:
    state = read_record(pool, STATE_KEY, RoundState)
    standings = {"honest0": Standing(1, 0, 1, 100)}
    report = replace(read_blob(pool, state.result.report, RoundReport), standings=standings, revision=None)
    write_records(
        pool, {STATE_KEY: replace(state, result=replace(state.result, report=await store_message(pool, report, 1)))}
    )
    restart_workers(pool)  # A worker never replaces its state with one of the same round.


FORGERIES = {
    add_site: "a member's record has changed",
    delete_site: "a member's record has changed",
    replace_key: "a member's record has changed",
    merge_organizations: "a member's record has changed",
    replace_anchor: "neither two regions nor the root",
    delete_anchor: "has no anchor",
    enroll_as_own_administrator: "is not that of an administrator",
    change_config: "no signed request has set the stored configuration",
    undo_new_revocation: "was deleted or replaced",
    replace_standings: "which one node wrote",
}


def run_forgery(monkeypatch, main: Callable[[SimulatedPool], Awaitable]):
    """Run ``main`` after round 1. The checker would report the forged writes themselves."""

    async def run_main(pool: SimulatedPool, _: Checker, sites: list[SimulatedSite]):
        await wait_for_sites(sites)
        pool.etcd.before_commit = lambda *_: None
        return await main(pool)

    for name in ("check_record", "check_outcome", "report_violation"):
        monkeypatch.setattr(Checker, name, lambda *_: None)
    return run_pool(run_main)


def get_blocking_cause(pool: SimulatedPool) -> str:
    return read_record(pool, BLOCKED_OPENING_KEY, BlockedOpening).cause


@pytest.mark.parametrize("is_reverted", [False, True])
@pytest.mark.parametrize("forge", FORGERIES)
def test_no_round_opens_after_a_forged_write(monkeypatch, forge: Forgery, is_reverted):
    async def open_after_forgery(pool: SimulatedPool) -> str | None:
        await pool.enroll_sites(["absent"])
        await forge(pool)
        return None if await run_round(pool, 2) else get_blocking_cause(pool)

    with revert_check(is_reverted, TRUST_REPLICA):
        cause = run_forgery(monkeypatch, open_after_forgery)
    assert cause is None if is_reverted else FORGERIES[forge] in cause


def test_second_region_refuses_what_an_opener_without_the_check_proposes(monkeypatch):
    read_inputs, proposal_count = InputReader.read_inputs, 0

    async def read_forged_inputs(reader, state, settings, position=None):
        nonlocal proposal_count
        if position is not None or state.round_number == 0:
            return await read_inputs(reader, state, settings, position)
        proposal_count += 1
        return opening_inputs.OpeningInputs(settings, await reader._ledger.list_members(), {})

    async def open_after_forgery(pool: SimulatedPool) -> bool:
        await add_site(pool)
        return await run_round(pool, 2)

    monkeypatch.setattr(InputReader, "read_inputs", read_forged_inputs)
    assert not run_forgery(monkeypatch, open_after_forgery) and proposal_count > 0


def test_records_from_before_an_earlier_opening_cannot_undo_a_revocation(monkeypatch):
    async def restore_earlier_records(pool: SimulatedPool) -> str:
        await pool.enroll_sites(["absent"])
        earlier = await revoke_site(pool)
        assert await run_round(pool, 2)
        assert await poll_until(lambda: read_record(pool, STATE_KEY, RoundState).phase == "ended", 30)
        assert (
            "absent" not in read_blob(pool, read_record(pool, STATE_KEY, RoundState).record.roster, Roster).public_keys
        )
        assert not any(key.startswith(CHANGE_PREFIX) for key in pool.etcd.records)
        write_records(pool, {key: earlier[key] for key in earlier if key.startswith((MEMBER_PREFIX, CHANGE_PREFIX))})
        write_records(pool, {ANCHOR_KEY: replace(decode_message(earlier[ANCHOR_KEY], Anchor), round_number=2)})
        restart_workers(pool)
        assert not await run_round(pool, 3)
        return get_blocking_cause(pool)

    assert "neither two regions nor the root" in run_forgery(monkeypatch, restore_earlier_records)


def test_host_cannot_drop_a_revocation_before_a_restart_of_the_workers(monkeypatch):
    async def open_after_restart(pool: SimulatedPool) -> bool:
        await pool.enroll_sites(["absent"])
        await undo_new_revocation(pool)
        restart_workers(pool)
        return await run_round(pool, 2)

    assert not run_forgery(monkeypatch, open_after_restart)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="host-drops-unused-change: a revocation names no order")
def test_host_cannot_repeat_a_revocation_after_a_reinstatement(monkeypatch):
    async def open_after_repetition(pool: SimulatedPool) -> bool:
        await pool.enroll_sites(["absent"])
        earlier = await revoke_site(pool)
        (change,) = (
            value for key, value in pool.etcd.records.items() if key.startswith(CHANGE_PREFIX) and key not in earlier
        )
        await call_api(pool, lambda client: client.request("POST", REINSTATEMENTS_PATH, object, ["absent"]))
        ledger = Ledger(SimulatedMetadataStore(pool.etcd, 0), pool.node_keys[0])
        with authorize_writes(decode_message(change, Change).request):
            await Membership(ledger).revoke_members(["absent"])
        return await run_round(pool, 2)

    assert not run_forgery(monkeypatch, open_after_repetition)


@pytest.mark.parametrize("is_signed", [False, True])
def test_only_a_signed_revert_is_served(monkeypatch, is_signed):
    async def request_revert(client) -> None:
        await client.put_settings(replace(await client.get_settings(), revert_to=0))

    async def get_base_revisions(pool: SimulatedPool) -> list[int]:
        await call_api(pool, request_revert) if is_signed else change_settings(pool, revert_to=0)
        base_revisions = []
        for round_number in (2, 3):
            assert await run_round(pool, round_number)
            assert await poll_until(lambda: read_record(pool, STATE_KEY, RoundState).phase == "ended", 30)
            base_revisions.append(read_record(pool, STATE_KEY, RoundState).head.base_revision)
            change_settings(pool, revert_to=0)  # The request is used up.
        return base_revisions

    assert run_forgery(monkeypatch, get_base_revisions) == [0 if is_signed else 1, 2]


def test_host_cannot_resume_a_paused_pool(monkeypatch):
    async def pause_pool(client) -> None:
        for last_round in (0, 1):
            await client.put_settings(replace(await client.get_settings(), last_round=last_round))

    async def resume_pool(pool: SimulatedPool) -> str:
        await call_api(pool, pause_pool)
        assert not await run_round(pool, 2)
        return get_blocking_cause(pool)

    assert "allows a round after round 1" in run_forgery(monkeypatch, resume_pool)


@pytest.mark.parametrize("is_reverted", [False, True])
def test_report_that_a_host_replaces_during_a_round_enters_no_result(monkeypatch, is_reverted):
    async def replace_during_round(pool: SimulatedPool) -> bool:
        assert await run_round(pool, 2)
        await replace_standings(pool)
        return await poll_until(lambda: read_record(pool, STATE_KEY, RoundState).phase == "ended", 30)

    with revert_check(is_reverted, Edit(RoundState, "check_inputs", {"if actual !=": "if False and actual !="})):
        assert run_forgery(monkeypatch, replace_during_round) == is_reverted

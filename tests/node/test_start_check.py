"""What a pool waits for after all of its nodes have restarted, without a node."""

import pytest
from msgspec.structs import replace

from coframe.concurrency.tasks import run_until_first
from coframe.node.state import start_check
from coframe.node.state.ledger import REVISION_PREFIX, START_CHECK_KEY, STATE_KEY, Ledger, format_numbered_key
from coframe.node.state.site_releases import RELEASE_PREFIX, SiteRelease
from coframe.node.state.start_check import StartCheck, begin_start_check, record_confirmation
from coframe.protocol.encoding import encode_message, hash_message
from coframe.protocol.members import Member
from coframe.protocol.rounds import RoundResult
from tests.node import test_rollback_proof
from tests.node.cluster.metadata_cluster import wait_until

states, store = test_rollback_proof.states, test_rollback_proof.store


@pytest.fixture
async def ledger(store, states):
    """Round 1 is open. Sites ``a`` and ``b`` can answer a check, and the revoked one cannot."""
    ledger = Ledger(store)
    await ledger.initialize(states[0].head, Member("admin", public_key="f" * 64), None)
    await store.transact({}, {STATE_KEY: encode_message(states[0])})
    for index, (name, release) in enumerate({"a": "0.4.0", "b": "0.4.0", "revoked": "0.4.0"}.items()):
        await ledger.swap_members([(None, Member(name, public_key=str(index) * 64, is_revoked=name == "revoked"))])
        await store.transact({}, {RELEASE_PREFIX + name: encode_message(SiteRelease(release, 3))})
    await begin_start_check(store)
    return ledger


async def run_check(store, ledger: Ledger, timeout_s: float) -> None:
    async def has_ended() -> bool:
        return not await ledger.is_awaiting_sites()

    await run_until_first(StartCheck(store).run(), wait_until(has_ended, timeout_s))


async def test_no_round_opens_or_ends_until_every_running_site_has_answered(store, states, ledger, monkeypatch):
    monkeypatch.setattr(start_check, "START_CHECK_TIMEOUT_S", 3600)
    state, settings = states[0], await ledger.get_settings()
    result = RoundResult(1, state.record.config, 0, hash_message(state.head), None)
    earlier_id = (await store.get(START_CHECK_KEY)).decode()
    await record_confirmation(store, earlier_id, "b")
    await begin_start_check(store)
    check_id = (await store.get(START_CHECK_KEY)).decode()
    await record_confirmation(store, check_id, "a")
    await record_confirmation(store, earlier_id, "b")
    with pytest.raises(TimeoutError):
        await run_check(store, ledger, 0.5)
    assert await ledger.end_round(state, result, None) is None
    assert not await ledger.open_round(state, states[1], settings, await ledger.get_membership_version())

    await record_confirmation(store, check_id, "b")
    await run_check(store, ledger, 60)
    assert await ledger.end_round(state, result, None) == replace(state, phase="ended", result=result)


async def test_a_site_that_was_upgraded_after_the_snapshot_is_awaited(store, ledger, monkeypatch):
    monkeypatch.setattr(start_check, "START_CHECK_TIMEOUT_S", 3600)
    await store.transact({}, {RELEASE_PREFIX + "b": encode_message(SiteRelease("0.3.0", 3))})
    check_id = (await store.get(START_CHECK_KEY)).decode()
    await record_confirmation(store, check_id, "a")
    with pytest.raises(TimeoutError):
        await run_check(store, ledger, 0.5)
    await record_confirmation(store, check_id, "b")
    await run_check(store, ledger, 60)


async def test_all_sites_are_awaited_on_disks_that_recorded_no_releases(store, states, ledger, monkeypatch):
    monkeypatch.setattr(start_check, "START_CHECK_TIMEOUT_S", 3600)
    await store.transact({}, {}, [RELEASE_PREFIX, start_check.START_CHECK_PREFIX])
    await begin_start_check(store)
    assert not await ledger.is_awaiting_sites()
    revision = replace(states[0].head, number=1)
    await store.transact({}, {format_numbered_key(REVISION_PREFIX, 1): encode_message(revision)})
    await begin_start_check(store)
    with pytest.raises(TimeoutError):
        await run_check(store, ledger, 0.5)


async def test_an_absent_site_delays_the_pool_only_until_the_timeout(store, ledger, monkeypatch):
    monkeypatch.setattr(start_check, "START_CHECK_TIMEOUT_S", 0.1)
    assert await ledger.is_awaiting_sites()
    await run_check(store, ledger, 60)
    assert not await store.get_prefix(start_check.START_CHECK_PREFIX)

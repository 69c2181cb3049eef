"""A transaction that timed out can commit later, and so can a copy of one that has committed."""

import pytest
from msgspec.structs import replace

from coframe.node.settings import build_address
from coframe.node.state.ledger import Ledger, RoundCarryover, RoundState, Slot
from coframe.node.state.node_set import START_ID_KEY, START_ID_VARIABLE, fence_worker
from coframe.protocol.encoding import encode_message, hash_message
from coframe.protocol.errors import Reason, UnavailableError
from coframe.protocol.gate_config import GateHistory
from coframe.protocol.members import Member
from coframe.protocol.nodes import NodeSet
from coframe.protocol.rounds import ZERO_DIGEST, Commitment, Refusal, RefusedAttempt, RoundResult, Verdict
from coframe.protocol.signatures import Signed
from coframe.storage.metadata.sqlite import SqliteStore, create_database
from coframe.storage.metadata.store import Transaction
from tests.node.pool_keys import NODE_KEYS
from tests.release.vectors import ADMINISTRATOR, GENESIS, RECORD_2
from tests.support.submissions import expect_refusal


class RecordingStore(SqliteStore):
    last_transaction = None
    times_out = False

    async def _commit_transaction(self, transaction):
        self.last_transaction = transaction
        if self.times_out:
            raise UnavailableError("the transaction timed out")
        return await super()._commit_transaction(transaction)


@pytest.fixture
async def store(tmp_path):
    create_database(tmp_path / "metadata.sqlite")
    store = RecordingStore(tmp_path / "metadata.sqlite")
    await Ledger(store, NODE_KEYS).initialize(GENESIS, ADMINISTRATOR, None)
    yield store
    await store.close()


async def set_revert(ledger, revision):
    settings = await ledger.get_settings()
    await ledger.put_settings(replace(settings, revert_to=revision), hash_message(settings))


async def test_late_copy_does_not_restore_a_cancelled_revert(store):
    ledger = Ledger(store, NODE_KEYS)
    initial = await ledger.get_settings()
    await set_revert(ledger, 0)
    copy = store.last_transaction
    await set_revert(ledger, None)
    assert not await store._commit_transaction(copy)
    with expect_refusal(Reason.CONFLICT):
        await ledger.put_settings(replace(initial, revert_to=0), hash_message(initial))
    assert (await ledger.get_settings()).revert_to is None


async def test_retry_of_a_committed_request_succeeds_without_a_write(store):
    ledger = Ledger(store, NODE_KEYS)
    initial = await ledger.get_settings()
    request = replace(initial, revert_to=0), hash_message(initial), True
    store.times_out = True
    with pytest.raises(UnavailableError):
        await ledger.put_settings(*request, "first")
    store.times_out = False
    assert await store._commit_transaction(store.last_transaction)
    await set_revert(ledger, None)
    await ledger.put_settings(*request, "first")
    with expect_refusal(Reason.CONFLICT):
        await ledger.put_settings(*request, "second")
    assert (await ledger.get_settings()).revert_to is None


async def test_cancellation_stops_a_revert_that_has_yet_to_commit(store):
    ledger, store.times_out = Ledger(store, NODE_KEYS), True
    with pytest.raises(UnavailableError):
        await set_revert(ledger, 0)
    delayed, store.times_out = store.last_transaction, False
    await set_revert(ledger, None)
    assert not await store._commit_transaction(delayed)


async def test_late_copy_does_not_reinstate_a_revoked_member(store):
    ledger, active = Ledger(store, NODE_KEYS), Member("other-site", public_key="7" * 64)
    revoked = replace(active, is_revoked=True)
    assert await ledger.swap_members([(None, revoked)])
    assert await ledger.swap_members([(revoked, active)])
    copy = store.last_transaction
    assert await ledger.swap_members([(active, revoked)])
    assert not await store._commit_transaction(copy)


async def test_abort_fails_a_publication_in_progress(store):
    ledger = Ledger(store, NODE_KEYS)
    closed = await ledger.close_round(await ledger.get_state())
    aborted = await ledger.close_round(closed, Refusal(Reason.ROUND_ABORTED, "aborted"))
    assert aborted.position > closed.position
    result = RoundResult(1, GENESIS.config, 1, hash_message(GENESIS), None)
    assert await ledger.end_round(closed, result, replace(GENESIS, number=1), RoundCarryover()) is None


def build_slot(participant):
    return Slot(Signed(Commitment(1, ZERO_DIGEST, 0, participant, ZERO_DIGEST, 1, ZERO_DIGEST), 2 * ZERO_DIGEST))


async def test_a_verdict_is_written_once(store):
    ledger, accepted = Ledger(store, NODE_KEYS), replace(build_slot("site"), node_index=0, verdict=Verdict(None))
    assert await ledger.swap_slot(None, accepted)
    refused = replace(accepted, verdict=Verdict(Refusal(Reason.EVALUATION_FAILED, "failed")))
    assert not await ledger.swap_slot(accepted, refused)
    assert await ledger.get_slot(1, "site") == accepted


async def open_round(ledger, record):
    previous = await ledger.get_state()
    opened = RoundState("open", previous.head, record, result=previous.result)
    assert await ledger.open_round(previous, opened, await ledger.get_settings(), await ledger.get_opening_version())
    return opened


async def test_a_pin_does_not_grow_with_the_penalties(store):
    ledger, history = Ledger(store, NODE_KEYS), GateHistory({f"site-{index}": 1 for index in range(1000)})
    state = await open_round(ledger, replace(RECORD_2, history=history))
    assert await ledger.swap_slot(None, build_slot("site"), state)
    assert store.last_transaction.byte_count < len(encode_message(state)) / 8


async def test_only_the_current_state_admits_a_pin_or_an_attempt(store):
    """The rounds are skipped and open at the same time, so their states differ only in their records and results."""
    ledger, states = Ledger(store, NODE_KEYS), []
    skip = Refusal(Reason.ROUND_ABORTED, 'aborted,"record":')

    async def check_states(current):
        states.append(current)
        for index, state in enumerate(states):
            assert await ledger.record_attempt(state, RefusedAttempt("site", skip, 1)) == (state is current)
            slot = build_slot(f"site-{len(states)}-{index}")
            assert await ledger.swap_slot(None, slot, state) == (state is current)
        return current

    await check_states(await ledger.get_state())
    for number in (1, 2):
        state = await check_states(await open_round(ledger, replace(RECORD_2, round_number=number)))
        state = await check_states(await ledger.close_round(state))
        state = await check_states(await ledger.close_round(state, skip))
        result = RoundResult(number, GENESIS.config, 0, hash_message(GENESIS), skip)
        await check_states(await ledger.end_round(state, result, None, RoundCarryover()))


async def test_worker_of_a_single_node_writes_nothing_before_its_start_is_recorded(store, monkeypatch):
    monkeypatch.setenv(START_ID_VARIABLE, "this start")
    await store.transact({}, {START_ID_KEY: b"earlier start"})
    fence_worker(store, NodeSet.build_initial((build_address("node.example", 7400),)))
    with pytest.raises(UnavailableError, match=START_ID_KEY):
        await store.transact({}, {"key": b"value"})
    await store.commit_transaction(Transaction({}, {START_ID_KEY: b"this start"}, (), ()))
    assert await store.transact({}, {"key": b"value"})

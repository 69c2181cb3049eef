"""Which signed records stop a pool, without a node."""

import pytest
from msgspec.structs import replace

from coframe.node.state.ledger import READ_ONLY_KEY, STATE_KEY, Ledger, RoundState
from coframe.node.state.rollback_check import stop_pool_on_proof, stop_pool_on_rollback
from coframe.protocol.encoding import encode_message
from coframe.protocol.members import Roster
from coframe.storage.metadata.sqlite import SqliteStore, create_database
from tests.node.cluster.metadata_cluster import build_untrained_definition
from tests.site.mock_pool import MockPool


@pytest.fixture
async def store(tmp_path):
    create_database(path := tmp_path / "metadata.sqlite")
    yield (store := SqliteStore(path))
    await store.close()


@pytest.fixture
def states() -> list[RoundState]:
    """Return the states at the openings of rounds 1 and 2."""
    definition = build_untrained_definition()
    pool = MockPool(definition.config, b"assets", definition.genesis_weights, Roster({}))
    return [RoundState("open", pool.revisions[0], pool.open_round(), "1" * 64) for _ in range(2)]


@pytest.mark.parametrize("is_site", [True, False])
async def test_an_outdated_read_stops_no_pool(store, states, monkeypatch, is_site):
    await store.transact({}, {STATE_KEY: encode_message(states[1])})
    outdated_values, read_value = [encode_message(states[0])], store.get

    async def read_outdated_value(key: str) -> bytes | None:
        return outdated_values.pop() if key == STATE_KEY and outdated_values else await read_value(key)

    monkeypatch.setattr(store, "get", read_outdated_value)
    if is_site:
        assert not await stop_pool_on_proof(store, "a", states[1].record, None)
    else:
        await stop_pool_on_rollback(store, 2, 1, "remedy")
    assert await store.get(READ_ONLY_KEY) is None
    assert await Ledger(store).get_state() == states[1]


@pytest.mark.parametrize("is_restored", [True, False])
async def test_a_second_record_of_the_newest_round_stops_a_pool_unless_a_restore_ended_it(store, states, is_restored):
    state = replace(states[0], phase="ended", secret=None) if is_restored else states[0]
    await store.transact({}, {STATE_KEY: encode_message(state)})
    assert await stop_pool_on_proof(store, "a", replace(state.record, secret_hash="2" * 64), None) != is_restored
    assert (await store.get(READ_ONLY_KEY) is None) == is_restored
    assert await stop_pool_on_proof(store, "a", states[1].record, None)


async def test_a_later_head_stops_a_pool_that_has_passed_the_round_of_the_record(store, states):
    await store.transact({}, {STATE_KEY: encode_message(states[1])})
    assert not await stop_pool_on_proof(store, "a", states[0].record, states[0].head)
    assert await stop_pool_on_proof(store, "a", states[0].record, replace(states[0].head, number=1, round_number=1))
    assert await store.get(READ_ONLY_KEY) is not None

"""The close of a round reads from the node's own replica, but only what that replica is known to have completely."""

import pytest
from msgspec.structs import replace

from coframe.node.state.ledger import Ledger
from coframe.node.state.membership import Membership
from coframe.protocol.errors import Reason
from coframe.protocol.members import Member
from coframe.protocol.rounds import Refusal, RefusedAttempt
from coframe.storage.metadata.sqlite import SqliteStore, create_database
from tests.node.pool_keys import NODE_KEYS
from tests.node.test_ledger import build_slot, open_round
from tests.release.vectors import ADMINISTRATOR, GENESIS, RECORD_2


class LaggingStore(SqliteStore):
    """Its local reads see the records as of the last ``update_replica``. It counts the other range reads."""

    remote_read_count = 0

    async def update_replica(self) -> None:
        self.replica = await self.get_prefix("")
        self.remote_read_count = 0

    async def get_local(self, key):
        return self.replica.get(key)

    async def get_local_range(self, key_range):
        return {key: value for key, value in self.replica.items() if key_range[0] <= key.encode() < key_range[1]}

    async def list_local_keys(self, prefix):
        return [key for key in self.replica if key.startswith(prefix)]

    async def _read_range(self, key_range):
        self.remote_read_count += 1
        return await super()._read_range(key_range)


@pytest.fixture
async def store(tmp_path):
    create_database(tmp_path / "metadata.sqlite")
    store = LaggingStore(tmp_path / "metadata.sqlite")
    await Ledger(store, NODE_KEYS).initialize(GENESIS, ADMINISTRATOR, None)
    await store.update_replica()
    yield store
    await store.close()


async def test_attempts_are_read_locally_once_the_replica_has_the_close(store):
    ledger, attempt = Ledger(store, NODE_KEYS), RefusedAttempt("site", Refusal(Reason.LATE, "late"), 1)
    state = await open_round(ledger, replace(RECORD_2, round_number=1))
    await store.update_replica()
    assert await ledger.record_attempt(state, attempt)
    assert await ledger.close_round(state)
    assert await ledger.list_attempts(1) == [attempt]
    await store.update_replica()
    assert await ledger.list_attempts(1) == [attempt]
    assert store.remote_read_count == 0


async def test_slots_are_read_locally_only_if_the_replica_has_the_close(store):
    ledger, slots = Ledger(store, NODE_KEYS), [build_slot("known"), build_slot("new")]
    state = await open_round(
        ledger, replace(RECORD_2, round_number=(number := slots[0].commitment.message.round_number))
    )
    await store.update_replica()
    for slot in slots:
        assert await ledger.swap_slot(None, slot, state)
    assert await ledger.close_round(state)
    assert await ledger.list_closed_slots(number, {"known"}) is None
    await store.update_replica()
    assert await ledger.list_closed_slots(number, {"known"}) == slots[1:]
    assert store.remote_read_count == 0


async def test_log_entries_are_read_locally_once_the_replica_has_the_newest(store):
    ledger = Ledger(store, NODE_KEYS)
    await Membership(ledger).put_members([Member("site", public_key="3" * 64)])
    tail = (await ledger.log.refresh()).tail
    assert (entries := await Ledger(store).log.read_entries(tail))[-1].index == tail.index
    await store.update_replica()
    assert await Ledger(store).log.read_entries(tail) == entries
    assert store.remote_read_count == 0

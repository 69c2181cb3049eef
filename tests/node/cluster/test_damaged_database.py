"""Damage inside etcd's database file, which has no checksums."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from coframe.node.etcd.scrubbing import Scrubber
from coframe.node.etcd.write_ahead_log import DATABASE_PATH
from coframe.node.state import ledger
from coframe.node.state.record_checks import check_records
from coframe.protocol.encoding import encode_message, hash_message
from coframe.protocol.errors import IntegrityError
from coframe.protocol.rounds import hash_round_secret
from coframe.storage.metadata.gateway import EtcdGateway
from tests.release import vectors
from tests.support.clusters import MetadataCluster
from tests.support.waiting import wait_for_log, wait_until


async def damage_database(cluster: MetadataCluster, node_index: int, value: bytes) -> None:
    """Change the last byte of ``value`` in the member's file, once etcd has committed it there."""
    path = cluster.get_node_directory(node_index).etcd_state_directory / DATABASE_PATH

    async def has_value() -> bool:
        return value in path.read_bytes()

    await wait_until(has_value)
    offset = -1
    with path.open("r+b") as file:
        content = file.read()
        while (offset := content.find(value, offset + 1)) >= 0:
            file.seek(offset + len(value) - 1)
            file.write(bytes([value[-1] ^ 1]))


async def test_member_with_a_damaged_value_rejoins_and_no_other_does(pool_path, monkeypatch):
    monkeypatch.setenv("SCRUB_INTERVAL_S", "0.5")
    async with MetadataCluster(pool_path, 3) as cluster:
        await cluster.create_record(0, "key", b"intact value")
        await damage_database(cluster, 1, b"intact value")
        await wait_for_log(cluster, 1, "differs from the majority's")
        assert await cluster.read_record(1, "key") == b"intact value"
        assert not any("differs from" in cluster.get_log_path(index).read_text() for index in (0, 2))
        await cluster.stop_node(1)
        cluster.start_node(1)
        await cluster.wait_until_ready()
        [database_path] = cluster.directory.rglob(f"retained-*/{DATABASE_PATH}")
        assert database_path.is_relative_to(cluster.get_data_directory(1))
        assert b"intact valud" in database_path.read_bytes()


class FakeMember:
    """The gateway of a member with one record."""

    def __init__(self, member_id: str, value: str) -> None:
        self.member_id, self.value, self.aclose = member_id, value, AsyncMock()

    async def call_once(self, _method: str, _request: dict) -> dict:
        return {"header": {"cluster_id": "1", "member_id": self.member_id, "revision": "1"}, "kvs": [self.value]}

    async def call(self, _method: str, _request: dict) -> dict:
        return {"members": [{"ID": member_id, "peerURLs": [""]} for member_id in ("0", "1", "2")]}


async def test_rejoined_member_votes_only_after_its_records_were_equal(monkeypatch):
    members = [FakeMember(str(index), "intact") for index in range(3)]
    monkeypatch.setattr(EtcdGateway, "connect_tls", lambda index, _: members[index])
    node_set = SimpleNamespace(nodes=[SimpleNamespace(supervisor_url=index) for index in range(3)])
    state = SimpleNamespace(node_set=node_set, settings=SimpleNamespace(node_index=0), ssl_context=None)
    scrubber = Scrubber(state, members[0], retain_log := Mock())
    await scrubber.trust_current_members()

    members[1].value = "damaged"
    await scrubber.compare_records()
    retain_log.assert_not_called()
    members[2] = FakeMember("copy of 1", "damaged")
    for _ in range(2):
        await scrubber.compare_records()
    retain_log.assert_called()

    members[1:] = FakeMember("3", "intact"), FakeMember("4", "intact")
    await scrubber.compare_records()
    members[0].value = "damaged"
    with pytest.raises(IntegrityError, match="differs from the majority's"):
        await scrubber.compare_records()


async def test_recovery_does_not_spread_a_damaged_record(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:
        await cluster.create_record(0, ledger.MEMBER_PREFIX + "north", b"damaged")
        await cluster.stop()
        cluster.start()

        async def has_refused() -> bool:
            return any("'members/' is damaged" in cluster.get_log_path(index).read_text() for index in range(3))

        await wait_until(has_refused)


@pytest.mark.parametrize(
    "damaged_text", [vectors.GENESIS.weights.digest, vectors.REVISION_3.accepted_hash, vectors.ADMINISTRATOR.public_key]
)
def test_changed_hash_or_key_contradicts_the_other_records(damaged_text):
    revision, member = replace(vectors.REVISION_3, parent_hash=hash_message(vectors.GENESIS)), vectors.ADMINISTRATOR
    messages = {
        ledger.format_numbered_key(ledger.REVISION_PREFIX, 0): vectors.GENESIS,
        ledger.format_numbered_key(ledger.REVISION_PREFIX, 1): revision,
        ledger.format_numbered_key(ledger.RESULT_PREFIX, 1): replace(
            vectors.RESULT_3, head_hash=hash_message(revision)
        ),
        ledger.MEMBER_PREFIX + member.name: member,
    }
    records = {key: encode_message(message) for key, message in messages.items()}
    records[ledger.MEMBER_KEY_PREFIX + member.public_key] = member.name.encode()
    check_records(records)
    with pytest.raises(IntegrityError, match="the stored"):
        check_records({key: value.replace(damaged_text.encode(), b"f" * 64) for key, value in records.items()})


def test_a_damaged_secret_of_the_open_round_is_found_without_a_checksum():
    record = replace(vectors.RECORD_2, secret_hash=hash_round_secret("1" * 64))
    state = ledger.RoundState("open", vectors.GENESIS, record, "1" * 64)
    check_records({ledger.STATE_KEY: encode_message(state)})
    with pytest.raises(IntegrityError, match="the stored secret"):
        check_records({ledger.STATE_KEY: encode_message(replace(state, secret="3" + "1" * 63))})

"""Damage inside etcd's database file, which has no checksums."""

import pytest
from msgspec.structs import replace

from coframe.node.etcd.write_ahead_log import DATABASE_PATH
from coframe.node.state import ledger
from coframe.node.state.record_checks import check_records
from coframe.protocol.encoding import encode_message, hash_message
from coframe.protocol.errors import IntegrityError
from tests.node.cluster.metadata_cluster import MetadataCluster, wait_for_log, wait_until
from tests.release import vectors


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

"""The disk of a removed or replaced node keeps a valid API certificate, but gets no key certified."""

import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from datetime import timedelta
from pathlib import Path

import pytest
from msgspec.structs import replace

from coframe.admin import key_changes, node_changes, pki, pool_directory, retired_certificates
from coframe.admin.backup import Backup, write_backup
from coframe.admin.key_rotation import rotate_certificates
from coframe.admin.node_certificates import update_node_certificates
from coframe.admin.pool_directory import create_pool
from coframe.admin.ports import allocate_loopback_address
from coframe.admin.restored_pool import restore_pool
from coframe.admin.root_key import get_root_key_path
from coframe.client.credentials import load_credentials
from coframe.node.node_directory import NodeDirectory, get_node_directory
from coframe.node.settings import read_node_set
from coframe.protocol.errors import CoframeError
from coframe.protocol.key_changes import KEYS_PATH, KeyStatus
from coframe.protocol.key_offers import KeyOffer, sign_offer
from coframe.protocol.nodes import NODES_PATH, NodeAddress, NodeSetStatus
from coframe.protocol.sealing import PrivateKeys
from coframe.protocol.trust import TRUST_PATH
from tests.support.definitions import create_short_definition
from tests.support.pool import PoolFixture

REQUEST_ID = "1" * 64


@dataclass
class FakeClient:
    """The replies of a node that reports ``node_count`` and ``offers``."""

    directory: Path
    node_count: int = 5
    offers: list[KeyOffer] = field(default_factory=list)
    pending_target: tuple[NodeAddress, ...] = ()

    def __post_init__(self) -> None:
        self.use_credentials(self.directory / "admin")
        self.chain, self.root_key_path = self.trust_root.chain, get_root_key_path(self.directory / "admin")

    def use_credentials(self, directory: Path) -> None:
        self.credentials = load_credentials(directory)

    @property
    def trust_root(self):
        return self.credentials.trust_root

    async def request(self, method, path, _, message=None):
        if path == KEYS_PATH:
            return KeyStatus(self.chain, tuple(self.offers), self.node_count)
        if path == TRUST_PATH:
            self.chain = message
        elif path == NODES_PATH:
            node_set = read_node_set(get_node_directory(self.directory, 0))
            node_set = replace(node_set, nodes=node_set.nodes[:3], serving_count=3, target=node_set.nodes[:3])
            node_set = replace(node_set, target=self.pending_target or node_set.target)
            return NodeSetStatus(node_set, None) if method == "GET" else replace(node_set, target=message.target)
        return None

    def read_key_pair(self, node_index: int) -> bytes:
        return NodeDirectory(get_node_directory(self.directory, node_index)).api_key_pair_path.read_bytes()

    async def is_certified(self, key_pair: bytes, node_index: int, is_rotation: bool = False) -> bool:
        keys = PrivateKeys.generate().public_keys
        self.offers = [sign_offer(KeyOffer(node_index, keys, REQUEST_ID, replaces_lost_key=True), key_pair)]
        if not is_rotation:
            await update_node_certificates(self, self.root_key_path)
        else:
            try:
                await key_changes.rotate_node_keys(self, self.root_key_path, [node_index])
            except CoframeError as error:
                assert "generated no key" in str(error)
        self.offers = []
        return self.chain.key_set.message.get_node_keys(node_index) == keys

    async def remove_nodes(self, node_count: int) -> None:
        self.node_count = node_count
        await update_node_certificates(self, self.root_key_path, None, node_count)


@pytest.fixture
def client(tmp_path, monkeypatch) -> FakeClient:
    async def request_node_keys(*_: object) -> str:
        return REQUEST_ID

    async def fetch_node_storage(_: object) -> None:
        return None

    monkeypatch.setattr(key_changes, "request_node_keys", request_node_keys)
    monkeypatch.setattr(key_changes, "OFFER_TIMEOUT_S", 0)
    monkeypatch.setattr(node_changes, "fetch_node_storage", fetch_node_storage)
    create_pool(tmp_path / "pool", create_short_definition(1), 5, True)
    return FakeClient(tmp_path / "pool")


@pytest.mark.parametrize("is_rotation", [False, True])
async def test_disk_of_a_removed_node_gets_no_key_certified(client, is_rotation):
    removed = client.read_key_pair(4)
    await client.remove_nodes(3)
    client.node_count = 5  # One node's word.
    for _ in range(2):  # The first command only extends the key set.
        assert not await client.is_certified(removed, 4, is_rotation)
    await node_changes.add_nodes(client, client.directory, node_count=5)
    await client.remove_nodes(5)  # As `cluster up` does, which deletes the removal's cutoffs.
    assert not await client.is_certified(removed, 4, is_rotation)
    assert await client.is_certified(client.read_key_pair(4), 4, is_rotation)


@pytest.mark.parametrize("outcome", ["refused", "accepted", "interrupted"])
async def test_only_accepted_other_hosts_retire_the_nodes_of_a_pending_request(client, monkeypatch, outcome):
    async def fail_request(*_: object) -> None:
        raise CoframeError("no reply")

    await client.remove_nodes(3)
    client.pending_target = (await node_changes.add_nodes(client, client.directory, node_count=5)).target
    pending, addresses = client.read_key_pair(4), [allocate_loopback_address() for _ in range(2)]
    if outcome != "accepted":
        with monkeypatch.context() as patch, pytest.raises(CoframeError, match="no reply"):
            patch.setattr(node_changes, "_request_target", fail_request)
            await node_changes.add_nodes(client, client.directory, addresses)
    if outcome == "interrupted":
        client.pending_target = (*client.pending_target[:3], *addresses)
    if outcome != "refused":
        await node_changes.add_nodes(client, client.directory, addresses)
    await client.remove_nodes(5)
    assert await client.is_certified(pending, 4) == (outcome == "refused")
    assert await client.is_certified(client.read_key_pair(4), 4)


async def test_nodes_are_certified_after_a_request_from_another_pool_directory(client, tmp_path, monkeypatch):
    await client.remove_nodes(3)
    copy = shutil.copytree(client.directory, tmp_path / "copy")
    with monkeypatch.context() as patch:  # Equal clocks have the same effect within one second.
        cutoff = pool_directory.compute_current_cutoff() + 3600
        patch.setattr(pool_directory, "compute_current_cutoff", lambda: cutoff)
        await node_changes.add_nodes(client, copy, node_count=5)
    await node_changes.add_nodes(client, client.directory, node_count=5)
    await client.remove_nodes(5)
    assert await client.is_certified(client.read_key_pair(4), 4)


@pytest.mark.parametrize("has_concurrent_command", [False, True])
async def test_node_of_a_cancelled_removal_is_certified(client, has_concurrent_command):
    await client.remove_nodes(3)
    if has_concurrent_command:
        client.node_count = 5
        await update_node_certificates(client, client.root_key_path)
    await client.remove_nodes(5)
    assert await client.is_certified(client.read_key_pair(4), 4)


@pytest.mark.parametrize("is_rotation", [False, True])
async def test_disk_of_a_replaced_node_gets_no_key_certified(client, tmp_path, is_rotation):
    other_credentials = shutil.copytree(client.directory / "admin", tmp_path / "other administrator")
    key_pairs = [client.read_key_pair(2)]
    for name in ("first", "second"):
        node_changes.write_replacement_node(client.directory, 2, tmp_path / name)
        key_pairs.append(NodeDirectory(tmp_path / name).api_key_pair_path.read_bytes())
    for directory in (client.directory / "admin", other_credentials):  # The second has only the key set's record.
        client.use_credentials(directory)
        assert [await client.is_certified(item, 2, is_rotation) for item in key_pairs] == [False, False, True]
    rotate_certificates(client.directory)
    assert await client.is_certified(client.read_key_pair(2), 2, is_rotation)


async def test_node_that_has_lost_only_its_signing_key_is_certified(client, tmp_path):
    node_changes.write_replacement_node(client.directory, 2, tmp_path / "replacement")
    await client.remove_nodes(3)
    for _ in range(2):
        assert await client.is_certified(client.read_key_pair(1), 1)


@contextmanager
def advance_clock(monkeypatch) -> Iterator[None]:
    """Each certificate and cutoff is that of a clock that is one hour ahead."""
    with monkeypatch.context() as patch:
        for module in (pki, retired_certificates):
            patch.setattr(module, "CERTIFICATE_LIFETIME", module.CERTIFICATE_LIFETIME + timedelta(hours=1))
        yield


@pytest.mark.parametrize("is_root_key_offline", [False, True])
async def test_node_is_certified_after_a_removal_with_a_later_clock(client, tmp_path, monkeypatch, is_root_key_offline):
    removed = client.read_key_pair(4)
    with advance_clock(monkeypatch):
        await client.remove_nodes(3)
    if is_root_key_offline:
        client.root_key_path = client.root_key_path.rename(tmp_path / "offline.json")
    node_changes.check_pool_directory(client, client.directory, client.root_key_path)
    await node_changes.add_nodes(client, client.directory, node_count=5)
    client.node_count = 5
    assert not await client.is_certified(removed, 4)
    assert await client.is_certified(client.read_key_pair(4), 4)


async def test_outdated_pool_directory_issues_no_retired_certificate(client, tmp_path, monkeypatch):
    with advance_clock(monkeypatch):
        node_changes.write_replacement_node(client.directory, 2, tmp_path / "replacement")
    await client.remove_nodes(3)
    (client.directory / "authority" / retired_certificates.CUTOFFS_FILE_NAME).unlink()
    rotate_certificates(client.directory)
    assert await client.is_certified(client.read_key_pair(2), 2)


async def test_replacement_during_a_cancelled_removal_retires_no_other_node(client, tmp_path):
    await client.remove_nodes(3)
    node_changes.check_pool_directory(client, client.directory, client.root_key_path)
    node_changes.write_replacement_node(client.directory, 2, tmp_path / "replacement")
    await client.remove_nodes(5)
    assert await client.is_certified(client.read_key_pair(4), 4)


async def test_replaced_node_can_be_installed_again_from_the_pool_directory(client, tmp_path):
    node_changes.write_replacement_node(client.directory, 2, tmp_path / "replacement")
    assert await client.is_certified(client.read_key_pair(2), 2)


def test_damaged_root_key_stops_no_replacement(client, tmp_path):
    client.root_key_path.write_bytes(b"{")
    node_changes.store_rotated_authority(client.directory, client.root_key_path)
    node_changes.write_replacement_node(client.directory, 2, tmp_path / "replacement")
    assert NodeDirectory(tmp_path / "replacement").api_key_pair_path.exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="restore-keeps-lost-certificates: such a disk may return")
async def test_restore_retires_the_lost_disks_only_for_its_output(tmp_path):
    async with PoolFixture(tmp_path / "pool", 1) as pool:
        await pool.start_nodes()
        await write_backup(pool.administrator, tmp_path / "backup")
    restore_pool(Backup(tmp_path / "backup"), pool.directory, tmp_path / "restored")
    source, restored = FakeClient(pool.directory, 1), FakeClient(tmp_path / "restored", 1)
    assert not await restored.is_certified(source.read_key_pair(0), 0)
    assert await restored.is_certified(restored.read_key_pair(0), 0)
    assert await source.is_certified(source.read_key_pair(0), 0)

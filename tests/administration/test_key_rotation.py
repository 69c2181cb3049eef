"""The commands that change a running pool's keys, on real nodes."""

import asyncio
import shutil
import ssl
from collections.abc import AsyncIterator
from pathlib import Path

import pytest
from msgspec.structs import replace

from coframe.admin import key_changes
from coframe.admin.key_rotation import rotate_certificates
from coframe.admin.pki import MAX_CROSS_CERTIFICATE_COUNT
from coframe.admin.root_key import RootKeyFile, get_root_key_path
from coframe.client.credentials import Credentials, load_credentials, save_credentials
from coframe.client.transport import ClientOptions, PoolClient
from coframe.model.data import EpisodeSource
from coframe.protocol.cosignatures import Cosignature
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import CoframeError, IntegrityError, RefusalError, UnavailableError
from coframe.protocol.members import Member
from coframe.protocol.signatures import SigningKey
from coframe.protocol.trust import TRUST_PATH
from coframe.replay.cosigning import check_cosignature
from coframe.replay.pool_history import fetch_history
from coframe.simulation.warehouse import create_stem, generate_episodes
from coframe.site.client import SiteClient
from coframe.site.contributor import Contributor
from coframe.site.state import read_history, read_state
from tests.node.node_keys import load_node_keys
from tests.support.commands import invoke_command
from tests.support.definitions import MODEL
from tests.support.pool import PoolFixture
from tests.support.waiting import wait_until


class KeyPool(PoolFixture):
    """Its sites have credentials files, and so keep the trust chain."""

    async def start_nodes(self) -> None:
        await super().start_nodes()
        self.root_key_path = get_root_key_path(self.directory / "admin")

    async def add_site(self, name: str) -> None:
        key = SigningKey.generate()
        save_credentials(self.get_site_directory(name), Credentials(self.credentials.identity, name, key))
        await self.administrator.put_members([Member(name, public_key=key.public_key)])
        await self.open_site(name)

    async def open_site(self, name: str) -> None:
        directory, episodes = self.get_site_directory(name), generate_episodes(create_stem(MODEL), ord(name[0]), 32)
        await self.load_site(name, directory, Contributor(EpisodeSource(episodes)))

    async def fetch_signer(self, node_index: int) -> str:
        """Return the key with which the node signs for site ``a``."""
        credentials = load_credentials(self.get_site_directory("a"))
        credentials = credentials.with_node_urls((self.cluster.settings.get_api_url(node_index),))
        async with PoolClient(credentials, ClientOptions(retry_timeout_s=3)) as client:
            return (await client.list_revisions(0, 1))[0].signer


@pytest.fixture
async def pool(request: pytest.FixtureRequest, tmp_path: Path) -> AsyncIterator[KeyPool]:
    async with KeyPool(tmp_path / "pool", getattr(request, "param", 1), quorum=1) as pool:
        await pool.start_nodes()
        await pool.add_site("a")
        yield pool


def copy_keys(node_path: Path, path: Path) -> Path:
    return shutil.copytree(node_path, path, ignore=shutil.ignore_patterns("data", "*.sock:0"))


def list_node_keys(summary: dict) -> list[str | None]:
    return [node["public_key"] for node in summary["nodes"]]


async def check_stolen_disk(pool: KeyPool, path: Path, site_name: str) -> None:
    """A site refuses the disk's signature of a later and of an old revision, and the disk decrypts no new record."""
    stolen, client = load_node_keys(path), pool.sites[site_name].pool
    head = (await client.get_head()).message
    for revision in (replace(head, number=head.number + 1), replace(head, number=1, round_number=1)):
        signed = stolen.signer.sign_message(revision)
        with pytest.raises(UnavailableError, match="revoked"):
            await client.verify_signatures(signed)
        with pytest.raises(IntegrityError, match="revoked"):
            await client.verify_signatures(replace(signed, trust_version=client.trust_root.trust_version))
    current = load_node_keys(pool.directory / "node-0").data_key
    assert current.version == client.trust_root.chain.key_set.message.data_key_version
    with pytest.raises(IntegrityError):
        stolen.data_key.decrypt(current.encrypt(b"members", b""), b"")


@pytest.mark.parametrize("pool", [3], indirect=True)
async def test_every_key_rotates_under_load_without_a_missed_round(pool: KeyPool, tmp_path: Path):
    for name in "bco":
        await pool.add_site(name)
    await pool.run_round(1)
    await pool.run_command("export", tmp_path / "old-bundle")
    await pool.run_command("backup", tmp_path / "backup")
    stolen_path = copy_keys(pool.directory / "node-1", tmp_path / "stolen")
    before = await pool.run_json_command("keys")
    # A round would wait for the offline site until its deadline.
    await pool.sites.pop("o").__aexit__(None, None, None)
    await pool.run_command("revoke", "o")

    async def run_site(site: SiteClient) -> None:
        while True:
            await site.run_round()

    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(run_site(site)) for site in pool.sites.values()]
        await pool.allow_rounds(None)
        commands = [["rotate-node-key"], ["rotate-root-key"], ["rotate-api-authority", pool.directory]] * 2
        for command in (*commands, ["rotate-data-key"], ["rotate-node-key", "--node", 2]):
            await pool.run_command(*command)
            round_number = (await pool.administrator.get_round()).record.message.round_number
            while await pool.administrator.get_outcome(round_number, 20_000) is None:
                pass
        await pool.run_command("pause")
        last_round = (await pool.administrator.get_round()).record.message.round_number
        while any(len(read_history(pool.get_site_directory(name)).entries) < last_round for name in "abc"):
            await asyncio.sleep(0.05)
        for task in tasks:
            task.cancel()

    results = [signed.message for signed in await pool.administrator.list_results(2)]
    assert len(results) >= 8 and {(item.skip, item.summary.accepted_count) for item in results} == {(None, 3)}
    after = await pool.run_json_command("keys")
    assert (after["pool"], after["root_number"], after["data_key_version"]) == (before["pool"], 3, 9)
    assert set(list_node_keys(before)) < set(after["revoked_keys"]) and len(after["revoked_keys"]) == 7
    assert [await pool.fetch_signer(index) for index in range(3)] == list_node_keys(after)
    await check_stolen_disk(pool, stolen_path, "a")

    # The offline site has missed two roots and two API authorities, and its stored messages have revoked keys.
    assert load_credentials(pool.get_site_directory("o")).trust_root.trust_version == (1, 1)
    await pool.run_command("reinstate", "o")
    await pool.open_site("o")
    entries = await pool.run_round(last_round + 1)
    assert {(entry.skip, entry.error_code) for entry in entries} == {(None, None)}
    assert read_state(pool.get_site_directory("o")).head.message.number == last_round + 1
    trust_root = load_credentials(pool.get_site_directory("o")).trust_root
    assert trust_root.verify_stored_message(read_history(pool.get_site_directory("o")).entries[0].receipt)

    await check_stolen_certificate(pool, stolen_path)
    await pool.run_command("backup", tmp_path / "backup")
    await asyncio.to_thread(invoke_command, "replay", "-c", pool.get_site_directory("o"))
    await check_old_bundle(pool, tmp_path / "old-bundle")


async def check_stolen_certificate(pool: KeyPool, path: Path) -> None:
    (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(path / "keys/api.pem")
    async with await asyncio.start_server(lambda _, writer: writer.close(), "127.0.0.1", ssl=context) as server:
        credentials = load_credentials(pool.get_site_directory("o"))
        async with PoolClient(credentials, ClientOptions(retry_timeout_s=0)) as client:
            client.connection.set_node_urls([f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"])
            with pytest.raises(UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
                await client.get_head()


async def check_old_bundle(pool: KeyPool, path: Path) -> None:
    arguments = "replay", path, "--pool-key", pool.credentials.identity.pool_id
    await asyncio.to_thread(invoke_command, *arguments)
    arguments += "--trust-chain", pool.get_site_directory("o") / "trust.json"
    with pytest.raises(IntegrityError, match=r"revoked.*hash of revision 1 from the pool"):
        await asyncio.to_thread(invoke_command, *arguments)
    (revision,) = await pool.administrator.list_revisions(1, 1)
    await asyncio.to_thread(invoke_command, *arguments, "--head-hash", hash_message(revision.message))


@pytest.mark.parametrize("is_sent", [False, True])
async def test_interrupted_rotations_can_be_repeated(pool: KeyPool, monkeypatch: pytest.MonkeyPatch, is_sent: bool):
    send_request = PoolClient.request

    async def interrupt_request(client, method, target, *arguments):
        if (method, target) != ("PUT", TRUST_PATH):
            return await send_request(client, method, target, *arguments)
        if is_sent:
            await send_request(client, method, target, *arguments)
        raise InterruptedError

    for command in (["rotate-root-key"], ["rotate-node-key"], ["rotate-api-authority", pool.directory]):
        with monkeypatch.context() as patch, pytest.raises(InterruptedError):
            patch.setattr(PoolClient, "request", interrupt_request)
            await pool.run_command(*command)
        await pool.run_command(*command)
    summary = await pool.run_json_command("keys")
    assert (summary["root_number"], summary["key_set_number"]) == (3, 7)
    assert len(RootKeyFile(pool.root_key_path).record.seeds) == 1
    assert (await pool.run_round(1))[0].revision == 1


async def test_nodes_and_an_active_site_outlast_the_cross_certificates(pool: KeyPool):
    for _ in range(MAX_CROSS_CERTIFICATE_COUNT + 1):
        await pool.run_command("rotate-api-authority", pool.directory)
        await pool.fetch_signer(0)
    await pool.cluster.wait_until_ready(timeout_s=5)
    assert (await pool.run_round(1))[0].revision == 1


async def test_cosignature_extends_a_history_that_another_key_signed(pool: KeyPool):
    await pool.run_round(1)
    history, key = await fetch_history(pool.administrator), pool.credentials.key
    await pool.run_command("rotate-node-key")
    await pool.run_round(2)
    cosignature = Cosignature(history.pool, "admin", key.public_key, 2, 2, hash_message(pool.sites["a"].get_head()))
    assert await check_cosignature(pool.administrator, history, key.sign_message(cosignature)) == cosignature


async def test_restored_nodes_get_their_keys_from_the_offline_root(pool: KeyPool, tmp_path: Path):
    await pool.run_round(1)
    await pool.run_command("backup", tmp_path / "backup")
    offline_path = shutil.move(pool.root_key_path, tmp_path / "offline.json")
    for command in ("rotate-node-key", "rotate-root-key"):
        await pool.run_command(command, "--root-key", offline_path)
    await pool.add_site("b")  # Its enrollment is encrypted with a data key that the backup lacks.
    await pool.run_round(2)
    await pool.cluster.stop()
    old_path, restored_path = pool.directory / "node-0", tmp_path / "restored"
    await asyncio.to_thread(invoke_command, "pool", "restore", tmp_path / "backup", pool.directory, "-o", restored_path)
    pool.directory = restored_path
    await pool.start_nodes()
    with pytest.raises(UnavailableError, match="`coframe pool reconcile` after a restore"):
        await pool.fetch_signer(0)
    with pytest.raises(CoframeError, match="give it with --root-key"):
        await pool.run_command("reconcile")
    await pool.run_command("reconcile", "--root-key", offline_path)
    assert [entry.revision for entry in await pool.run_round(3)] == [3, 3]
    await check_stolen_disk(pool, old_path, "a")


async def test_only_key_changes_need_the_root_key(pool: KeyPool, tmp_path: Path):
    offline_path = shutil.move(pool.root_key_path, tmp_path / "offline.json")
    old_path = shutil.copy(offline_path, tmp_path / "old.json")
    await pool.run_round(1)
    for command in (["status"], ["keys"], ["nodes", "--wait"], ["backup", tmp_path / "backup"], ["upgrade"]):
        await pool.run_command(*command)
    assert not pool.root_key_path.exists()
    for command in (["rotate-node-key"], ["add-node", pool.directory]):
        with pytest.raises(CoframeError, match="give it with --root-key"):
            await pool.run_command(*command)
    assert len((await pool.run_json_command("nodes"))["node_set"]["target"]) == 1
    await pool.run_command("rotate-root-key", "--root-key", offline_path)
    for arguments, cause in (
        (["rotate-node-key", "--root-key", old_path], "lacks the key of root 2"),
        (["rotate-node-key", "--root-key", offline_path, "--node", 1], r"no nodes \[1\]"),
        (["revoke-node-key", "--root-key", offline_path, "--node", 0], "no other node could sign"),
    ):
        with pytest.raises(CoframeError, match=cause):
            await pool.run_command(*arguments)


async def test_old_copy_of_a_node_undoes_no_revocation(pool: KeyPool, tmp_path: Path):
    async def is_key_refused() -> bool:
        """Until a member has sent its chain, the node only says that it is recovering. It must never serve the site."""
        with pytest.raises(UnavailableError) as refusal:
            await pool.fetch_signer(0)
        return "has not certified this node's key" in refusal.value.message

    path = pool.directory / "node-0"
    await pool.cluster.stop_node(0)
    shutil.copytree(path, tmp_path / "snapshot")
    for _ in range(2):  # The site's epoch is then later than the copy's next one, so the node must verify its report.
        await pool.cluster.stop()
        pool.cluster.start()
        await pool.wait_for_recovery()
    await pool.run_command("rotate-node-key")
    await pool.wait_for_finality()
    await pool.fetch_signer(0)
    await pool.cluster.stop()
    shutil.rmtree(path)
    shutil.copytree(tmp_path / "snapshot", path)
    offline_path = pool.root_key_path.rename(tmp_path / "offline")  # The cluster would certify the node's new key.
    pool.cluster.start()
    await pool.cluster.wait_until_ready()
    await wait_until(is_key_refused)
    offline_path.rename(pool.root_key_path)
    node_keys = list_node_keys(await pool.run_json_command("rotate-node-key"))
    await pool.wait_for_recovery()
    assert node_keys == [await pool.fetch_signer(0)]


@pytest.mark.parametrize("command", ["rotate-node-key", "rotate-api-authority"])
async def test_runbook_resumes_a_snapshot_from_before_a_rotation(pool: KeyPool, tmp_path: Path, command: str):
    path, arguments = pool.directory / "node-0", [pool.directory] * (command == "rotate-api-authority")
    await pool.run_command(command, *arguments)  # The snapshot's chain then has a key pair of its own.
    await pool.run_round(1)
    await pool.cluster.stop()
    shutil.copytree(path, tmp_path / "snapshot")
    pool.cluster.start()
    await pool.wait_for_recovery()
    await pool.run_command(command, *arguments)
    await pool.run_round(2)
    await pool.cluster.stop()
    shutil.rmtree(path)
    shutil.copytree(tmp_path / "snapshot", path)
    rotate_certificates(pool.directory)
    pool.cluster.start()
    await pool.cluster.wait_until_ready()
    await pool.run_command("reconcile", "--wait-s", 60)
    assert (await pool.run_round(3))[0].revision == 3


async def test_node_changes_certify_and_revoke_keys(pool: KeyPool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch):
    async def list_regions() -> list[str]:
        return [node["region"] for node in (await pool.run_json_command("status"))["nodes"]]

    await pool.run_round(1)
    with pytest.raises(CoframeError, match="got 1 regions, expected one for each of the 2 nodes"):
        await pool.run_command("add-node", pool.directory, "--region", "north")
    await pool.run_command("add-node", pool.directory, "--region", "north", "--region", "south")
    for index in (1, 2):
        assert not (pool.directory / f"node-{index}/signing").exists()
        pool.cluster.start_node(index)
    assert "survives the loss of any one of its 3 regions" in await pool.run_command("nodes", "--wait")
    pool.cluster.refresh_settings()
    assert await list_regions() == ["node-0", "north", "south"]
    regions = (await pool.run_json_command("status"))["regions"]
    assert [(region["name"], region["node_indices"]) for region in regions] == [
        ("node-0", [0]),
        ("north", [1]),
        ("south", [2]),
    ]
    assert [await pool.fetch_signer(index) for index in range(3)] == list_node_keys(await pool.run_json_command("keys"))
    await pool.run_round(2)
    history = await fetch_history(pool.administrator)  # Two regions sign the revisions from before the growth too.
    assert history.trust.key_set.message.checkpoint.revision == 1
    assert [history.build_trust_root().verify_message(signed, 2).number for signed in history.revisions] == [0, 1, 2]

    await pool.cluster.stop_node(2)
    monkeypatch.setattr(key_changes, "OFFER_TIMEOUT_S", 1.0)
    with pytest.raises(CoframeError, match=r"nodes \[.*2\] generated no key"):
        await pool.run_command("rotate-node-key")
    await pool.run_command("replace-node", pool.directory, 2, "-o", tmp_path / "replacement")
    old_path = (pool.directory / "node-2").rename(tmp_path / "replaced")
    await check_stolen_disk(pool, old_path, "a")
    (tmp_path / "replacement").rename(pool.directory / "node-2")
    pool.cluster.start_node(2)
    await pool.run_command("nodes", "--wait")
    assert await pool.fetch_signer(2) == list_node_keys(await pool.run_json_command("keys"))[2]
    assert await list_regions() == ["node-0", "north", "south"]

    removed_path = copy_keys(pool.directory / "node-1", tmp_path / "removed")
    await pool.run_command("remove-node", pool.directory, "--wait")
    await check_stolen_disk(pool, removed_path, "a")
    assert (await pool.run_round(3))[0].revision == 3


@pytest.mark.parametrize("pool", [3], indirect=True)
async def test_revoked_node_serves_no_site_until_it_gets_another_key(pool: KeyPool):
    await pool.run_command("revoke-node-key", "--node", 0)  # The leader.
    assert (await pool.run_round(1))[0].revision == 1
    with pytest.raises(RefusalError, match="has not certified this node's key"):
        await pool.fetch_signer(0)
    assert "no certified key" in await pool.run_command("status")
    assert list_node_keys(await pool.run_json_command("rotate-node-key", "--node", 0))[0] == await pool.fetch_signer(0)

"""No copy of the directories of `pool init` starts a pool that has the identity of an earlier one."""

import asyncio
import shutil
import ssl
from contextlib import suppress
from pathlib import Path

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.admin import founding
from coframe.admin.backup import Backup, write_backup
from coframe.admin.founding import create_chain, ensure_pool_founded, sign_founding
from coframe.admin.local_cluster import LocalCluster
from coframe.admin.pool_directory import found_local_pool, list_node_directories, write_pool_directory
from coframe.admin.restored_pool import restore_pool
from coframe.admin.root_key import get_root_key_path
from coframe.client.credentials import Credentials, load_credentials, save_credentials
from coframe.client.transport import ClientOptions, PoolClient
from coframe.node.pool_founding import accept_founding, build_offer, create_nonce, serve_founding
from coframe.node.settings import NodeOptions, read_settings_file
from coframe.node.startup import prepare_node_directory
from coframe.protocol.errors import CoframeError, RefusalError, UnavailableError
from coframe.protocol.founding import Founding
from coframe.protocol.model_config import Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.protocol.signatures import SigningKey
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from tests.node.cluster.test_repeated_installation import convert_to_earlier_release
from tests.support.definitions import MODEL, build_untrained_definition
from tests.support.waiting import wait_for_log, wait_until

OPTIONS = ClientOptions(retry_timeout_s=90)


def write_directories(pool_path: Path, node_count: int) -> None:
    definition = create_pool_definition(MODEL, Recipe(), RoundPolicy(1), 1, cache_directory=get_cache_directory())
    options = NodeOptions(api_worker_count=1, evaluator_thread_count=1)
    write_pool_directory(pool_path, definition, node_count, options=options)


def install_nodes(pool_path: Path) -> LocalCluster:
    """Copy the node directories to their machines, where no administrator's key is."""
    shutil.rmtree(machines_path := pool_path.with_name("machines"), ignore_errors=True)
    return LocalCluster(shutil.copytree(pool_path, machines_path, ignore=shutil.ignore_patterns("admin")))


@pytest.fixture
async def start_cluster():
    clusters = []

    def start_nodes(cluster: LocalCluster) -> LocalCluster:
        clusters.append(cluster)
        cluster.start()
        return cluster

    yield start_nodes
    for cluster in clusters:
        await cluster.stop()


async def run_first_command(admin_path: Path, options: ClientOptions = OPTIONS) -> str:
    """Return the ID of the pool that has answered."""
    async with PoolClient(await ensure_pool_founded(admin_path, options), options) as client:
        await client.get_head()
        return client.credentials.identity.pool_id


@pytest.mark.parametrize("node_count", [1, 3])
async def test_reinstalled_nodes_never_serve_the_same_pool_again(pool_path, start_cluster, node_count):
    write_directories(pool_path, node_count)
    copies = [shutil.copytree(pool_path / "admin", pool_path.with_name(f"admin-{index}")) for index in range(2)]
    cluster = start_cluster(install_nodes(pool_path))
    assert len(pool_ids := set(await asyncio.gather(*map(run_first_command, (pool_path / "admin", copies[0]))))) == 1
    await cluster.stop()

    cluster = start_cluster(install_nodes(pool_path))
    for index in range(node_count):
        await wait_for_log(cluster, index, "waiting_for_founding")
    with pytest.raises(UnavailableError, match="If the pool has run before"):
        await run_first_command(pool_path / "admin", ClientOptions(retry_timeout_s=2))
    assert await run_first_command(copies[1]) not in pool_ids


async def test_a_reinstalled_minority_rejoins_and_founds_no_second_pool(pool_path, start_cluster):
    write_directories(pool_path, 3)
    old_copy_path = shutil.copytree(pool_path / "admin", pool_path.with_name("old-admin"))
    cluster = start_cluster(install_nodes(pool_path))
    pool_id = await run_first_command(pool_path / "admin")
    cluster.kill_node(0)
    shutil.rmtree(path := cluster.get_node_directory(0).path)
    shutil.copytree(pool_path / "node-0", path)
    cluster.start_node(0)
    assert await run_first_command(old_copy_path) == pool_id
    await cluster.wait_until_ready()


async def test_a_node_of_a_second_founding_is_no_peer_of_the_first_pool(pool_path, start_cluster):
    write_pool_directory(pool_path, build_untrained_definition(), 3)
    found_local_pool(other_path := shutil.copytree(pool_path, pool_path.with_name("other")))
    found_local_pool(pool_path)
    for name in ("node-1", "node-2"):
        shutil.rmtree(pool_path / name)
        (other_path / name).rename(pool_path / name)
    await wait_for_log(start_cluster(LocalCluster(pool_path)), 0, "nodes [1, 2] belong to another pool")


@pytest.mark.parametrize("accepted_count", [0, 1, 3])
async def test_an_interrupted_founding_is_completed_after_a_restart(
    pool_path, start_cluster, monkeypatch, accepted_count
):
    write_directories(pool_path, 3)
    cluster, call_node, foundings = start_cluster(install_nodes(pool_path)), founding._call_node, []

    async def interrupt_call(session, url, reply_type, message=None):
        if message is not None and len(foundings) == accepted_count:
            raise InterruptedError
        reply = await call_node(session, url, reply_type, message)
        foundings.extend([message] if message else [])
        if len(foundings) == 3:
            raise InterruptedError
        return reply

    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(founding, "_call_node", interrupt_call)
        await run_first_command(pool_path / "admin")
    await cluster.stop()
    cluster.start()
    pool_id = await run_first_command(pool_path / "admin")
    assert {item.message.chain.pool_id for item in foundings} <= {pool_id}
    await cluster.wait_until_ready()


async def test_the_first_command_names_a_node_that_does_not_run(pool_path):
    write_pool_directory(pool_path, build_untrained_definition(), 1)
    url = load_credentials(pool_path / "admin").identity.node_urls[0]
    with pytest.raises(UnavailableError, match=f"needs all of its nodes: {url}"):
        await ensure_pool_founded(pool_path / "admin", ClientOptions(retry_timeout_s=0))


def test_a_node_accepts_only_its_administrators_founding_with_its_own_nonce(pool_path):
    write_pool_directory(pool_path, build_untrained_definition(), 1)
    [copy] = list_node_directories(shutil.copytree(pool_path, pool_path.with_name("copy")))
    [node], credentials = list_node_directories(pool_path), load_credentials(pool_path / "admin")
    for directory in (node, copy):
        prepare_node_directory(directory, 0)
    offers = [build_offer(node, read_settings_file(node.path))]
    first, second = (sign_founding(credentials, create_chain(pool_path / "admin", offers)) for _ in range(2))
    with pytest.raises(RefusalError, match="does not match public key"):
        accept_founding(node, SigningKey.generate().sign_message(Founding(first.message.chain)))
    with pytest.raises(RefusalError, match="without this node's disk"):
        accept_founding(copy, first)
    for _ in range(2):
        accept_founding(node, first)
    with pytest.raises(RefusalError, match="another command has founded"):
        accept_founding(node, second)
    with pytest.raises(CoframeError, match="install each node-I at its own address"):
        create_chain(pool_path / "admin", [replace(offers[0], directory_id="0" * 64)])


async def test_a_copy_of_the_pool_directory_from_before_the_founding_restores_a_backup(pool_path):
    write_directories(pool_path, 1)
    offline_path = shutil.copytree(pool_path, pool_path.with_name("offline"))
    async with LocalCluster(pool_path):  # Node 0 finds the administrator's credentials beside its directory.
        credentials = await ensure_pool_founded(pool_path / "admin", OPTIONS)
        async with PoolClient(credentials, OPTIONS) as client:
            await write_backup(client, backup_path := pool_path.with_name("backup"))
    restore_pool(Backup(backup_path), offline_path, restored_path := pool_path.with_name("restored"))
    assert load_credentials(restored_path / "admin").identity.pool_id == credentials.identity.pool_id
    async with LocalCluster(restored_path):
        pass


@pytest.mark.parametrize("has_run", [False, True])
async def test_unused_directories_of_an_earlier_release_are_founded_with_a_new_id(pool_path, start_cluster, has_run):
    write_directories(pool_path, 1)
    convert_to_earlier_release(list_node_directories(pool_path)[0], is_restored=False)
    get_root_key_path(admin_path := pool_path / "admin").unlink()
    stored = load_credentials(admin_path)
    save_credentials(admin_path, Credentials(replace(stored.identity, root_fingerprint=UNSET), "admin", stored.key))
    if has_run:
        (admin_path / ".coframe-checkpoint.json").touch()
    await wait_for_log(start_cluster(install_nodes(pool_path)), 0, "waiting_for_founding")
    if has_run:
        with pytest.raises(UnavailableError, match="If the pool has run before"):
            await run_first_command(admin_path, ClientOptions(retry_timeout_s=2))
    else:
        assert await run_first_command(admin_path) != stored.identity.pool_id


async def test_connection_whose_handshake_outlasts_the_founding_server_is_closed_after_one_reply(pool_path):
    """Otherwise its client would get that server's refusal for as long as it polls, and never reach an API worker."""
    write_directories(pool_path, 1)
    (directory,), connections = list_node_directories(pool_path), []
    settings, context = read_settings_file(directory.path), ssl.create_default_context(cafile=pool_path / "api-ca.pem")
    create_nonce(directory)
    server = asyncio.create_task(serve_founding(directory, settings))

    async def has_two_connections() -> bool:
        with suppress(ConnectionRefusedError):
            connections.append(await asyncio.open_connection(settings.address.host, settings.address.api_port))
        return len(connections) == 2

    await wait_until(has_two_connections)
    (reader, writer), (_, later_writer) = connections
    try:
        await later_writer.start_tls(context, server_hostname=settings.address.host)  # So the first is accepted.
        server.cancel()
        await asyncio.wait([server])
        await writer.start_tls(context, server_hostname=settings.address.host)
        writer.write(b"GET /ready HTTP/1.1\r\nHost: node\r\n\r\n")
        assert b"Connection: close" in await reader.readuntil(b"\r\n\r\n")
    finally:
        writer.close()
        later_writer.close()

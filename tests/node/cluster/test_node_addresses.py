"""Sites learn of a growth without a round, and no change removes the only address that they know."""

import asyncio
import json

import pytest

from coframe.admin import node_changes
from coframe.admin.local_cluster import LocalCluster
from coframe.admin.ports import allocate_loopback_address
from coframe.client.credentials import CREDENTIALS_FILE_NAME, load_credentials, save_credentials
from coframe.client.node_addresses import follow_node_urls
from coframe.client.transport import ClientOptions, PoolClient
from coframe.protocol.administration import REVOCATIONS_PATH
from coframe.protocol.errors import RefusalError, UnavailableError
from coframe.protocol.nodes import NODE_URLS_PATH, hash_node_urls
from tests.node.cluster.fault_scenarios import ResizingPool
from tests.support.pool import PoolFixture
from tests.support.waiting import wait_until


async def test_a_site_learns_of_a_growth_between_two_rounds_and_survives_the_loss_of_node_0(pool_path):
    async with PoolFixture(pool_path, 1, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a")
        site, client, resizing = pool.sites["a"], pool.administrator, ResizingPool(pool, cluster)
        save_credentials(site.store.directory, site.pool.credentials)
        await resizing.run_round()
        await resizing._change_node_count(3)
        urls = (await node_changes.fetch_node_status(client)).node_set.list_api_urls(tls=True)
        client.connection.set_node_urls(urls)

        # A round that no site has seen announces nothing.
        await pool.allow_rounds(2)
        while (await client.get_round(1, 5000)).record.message.round_number < 2:
            pass
        with pytest.raises(RefusalError, match="the sites know only"):
            await node_changes.move_node(client, pool_path, 0, allocate_loopback_address(), pool_path / "new")

        async def has_learned_urls() -> bool:
            """The client adopts them first, and a thread saves them afterwards."""
            return load_credentials(site.store.directory).identity.node_urls == urls

        pool.callback(asyncio.create_task(follow_node_urls(site.pool, site.store.directory)).cancel)
        await wait_until(has_learned_urls)
        assert site.pool.connection.node_urls == urls
        cluster.kill_node(0)
        await resizing.run_round()


@pytest.mark.parametrize("remedy", ["start", "force"])
async def test_move_of_the_last_address_that_a_stopped_site_knows_is_refused(pool_path, remedy):
    async def get_refusal() -> str:
        try:
            await pool.run_command("replace-node", pool_path, 0, "-o", pool_path / "new", "--host", host, *options)
        except RefusalError as error:
            return error.message
        return ""

    async with PoolFixture(pool_path, 1, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("running")
        (stopped,) = await pool.enroll_members("stopped")
        await pool.administrator.request("POST", REVOCATIONS_PATH, object, ["stopped"])  # No round waits for it.
        resizing, host, options = ResizingPool(pool, cluster), node_changes.format_host(allocate_loopback_address()), []
        await resizing._change_node_count(3)
        await resizing.run_round()
        await pool.run_command("reinstate", "stopped")
        assert "none of the addresses that would remain: stopped." in await get_refusal()
        assert (await node_changes.fetch_node_status(pool.administrator)).node_set.is_stable
        if remedy == "force":
            options.append("--force")
        else:
            urls = await stopped.request("GET", NODE_URLS_PATH, list[str])
            await stopped.request("GET", f"{NODE_URLS_PATH}?known={hash_node_urls(urls)}", list[str])
        assert await get_refusal() == ""


@pytest.mark.parametrize(
    "is_edited",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=UnavailableError, reason="sites-miss-new-addresses: it knows no running node"
            ),
        ),
    ],
)
async def test_a_site_that_was_stopped_during_a_growth_survives_the_loss_of_node_0(pool_path, is_edited):
    async with PoolFixture(pool_path, 1, quorum=1) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("running", "stopped")
        stopped, resizing = pool.sites.pop("stopped"), ResizingPool(pool, cluster)
        save_credentials(directory := stopped.store.directory, stopped.pool.credentials)
        await resizing._change_node_count(3)
        urls = (await node_changes.fetch_node_status(pool.administrator)).node_set.list_api_urls(tls=True)
        pool.administrator.connection.set_node_urls(urls)
        cluster.kill_node(0)
        head = await pool.administrator.get_head()
        if is_edited:
            path = directory / CREDENTIALS_FILE_NAME
            content = json.loads(path.read_text())
            content["identity"]["node_urls"].append(urls[1])
            path.write_text(json.dumps(content, indent=2))
        options = ClientOptions() if is_edited else ClientOptions(retry_timeout_s=0)
        async with PoolClient(load_credentials(directory), options) as client:
            assert (await client.get_head()).message == head.message

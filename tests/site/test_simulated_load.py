"""A simulated site costs the nodes the same connections and requests as ``coframe site run``."""

import asyncio
import re
from collections import Counter
from contextlib import asynccontextmanager
from unittest.mock import AsyncMock, Mock

from coframe.client.credentials import Credentials, save_credentials
from coframe.protocol.members import PoolIdentity, Roster
from coframe.protocol.pool_log import LOG_SYNC_PATH
from coframe.protocol.readers import READER_HISTORY_PATH
from coframe.site.agent import SiteAgent
from coframe.site.declaration import load_settings
from coframe.testbed.history import HistoryRecorder
from coframe.testbed.population import derive_site_key, draw_population
from coframe.testbed.site_worker import SiteWorker
from coframe.testbed.worker_pool import WorkerSpec
from coframe.testbed.workload import PoolSpec, RunSpec, Workload
from tests.site.conftest import SITE_KEY
from tests.site.mock_node import MockNode
from tests.site.mock_pool import MockPool, wait_until

PERIODIC_PATHS = {"/ready", LOG_SYNC_PATH, "/v1/node-urls", "/v1/progress", READER_HISTORY_PATH}
LONG_POLL_PATHS = {"/v1/round", "/v1/rounds/N/outcome"}


def create_workload(site_count):
    return Workload(pool=PoolSpec(local_steps=4), run=RunSpec(participant_count=site_count, round_count=3))


@asynccontextmanager
async def run_sites(mock_pool, run_site):
    """Yield a node with which ``run_site(credentials)`` runs. The pool's roster has the first simulated site."""
    name = draw_population(create_workload(1))[0].name
    key, node = derive_site_key(SITE_KEY, name), MockNode(mock_pool)
    mock_pool.roster = Roster({name: key.public_key})
    await node.start()
    node.node_urls = [node.url]
    task = asyncio.create_task(
        run_site(Credentials(PoolIdentity(mock_pool.key.public_key, (node.url,), None), name, key))
    )
    try:
        yield node
    finally:
        task.cancel()
        await asyncio.wait([task])
        await node.close()
        assert task.cancelled(), task.exception()


def create_daemon_runner(directory, data_path):
    async def run_daemon(credentials):
        save_credentials(directory, credentials)
        (directory / "site.toml").write_text(f'data = "{data_path}"\n[disclosure]\nmin_transition_count = 0\n')
        await SiteAgent(directory, load_settings(directory)).run()

    return run_daemon


def create_worker_runner(directory, site_count):
    async def run_worker(credentials):
        workload = create_workload(site_count)
        spec = WorkerSpec("sites", workload, draw_population(workload), "", str(directory), "", 1, 0)
        barrier = Mock(wait_for_total=AsyncMock(), send_history=AsyncMock())
        administrator = Credentials(credentials.identity, "administrator", SITE_KEY)
        await SiteWorker(spec, barrier, HistoryRecorder(0), 1).run_rounds(administrator)

    return run_worker


def list_paths(node):
    """Return each connection's paths, without their numbers and digests."""
    pattern = re.compile(r"(?<=/)[0-9a-f]{64}|(?<=/)\d+")
    return [[pattern.sub("N", path) for path in paths] for paths in node.paths_by_connection.values()]


def count_connections(node, path):
    return sum(path in paths for paths in list_paths(node))


async def measure_second_round(mock_pool, run_site):
    """Return the round's connections, each as its set of paths, and the counts of the requests that are no polls."""
    async with run_sites(mock_pool, run_site) as node:
        for number in (1, 2):
            node.paths_by_connection.clear()
            mock_pool.open_round()
            await wait_until(lambda: mock_pool.is_audited(number))  # noqa: B023
            mock_pool.end_round()
            await wait_until(lambda: len(node.error_reports) == number)  # noqa: B023
            await wait_until(lambda: any(target.startswith(f"/v1/round?after={number}") for target in node.targets))  # noqa: B023
        connections = [set(paths) - PERIODIC_PATHS for paths in list_paths(node)]
        counts = Counter(path for paths in list_paths(node) for path in paths)
    return (
        Counter(frozenset(paths - LONG_POLL_PATHS) for paths in connections if paths - LONG_POLL_PATHS),
        {path: count for path, count in counts.items() if path not in PERIODIC_PATHS | LONG_POLL_PATHS},
    )


async def measure_idle_connections(mock_pool, run_site, site_count):
    """Return the number of connections for each poll, once every site has probed the node three times."""
    async with run_sites(mock_pool, run_site) as node:
        await wait_until(lambda: count_connections(node, READER_HISTORY_PATH) == site_count)
        await wait_until(lambda: sum(paths.count("/ready") for paths in list_paths(node)) >= 3 * site_count)
        await wait_until(lambda: count_connections(node, "/v1/round") >= site_count)
        return {path: count_connections(node, path) for path in PERIODIC_PATHS | {"/v1/round"}}


async def test_round_has_the_same_connections_and_requests(pool, logs_path, tmp_path):
    other_pool = MockPool(pool.config, pool.blobs[pool.config.assets.digest], pool.get_weights(0), pool.roster)
    expected = await measure_second_round(pool, create_daemon_runner(tmp_path / "daemon", logs_path))
    assert expected[1]["/v1/error-report"] == expected[1]["/v1/rounds/N/payload"] == 1
    assert await measure_second_round(other_pool, create_worker_runner(tmp_path / "worker", 1)) == expected


async def test_each_idle_site_has_one_connection_for_each_poll_and_one_for_its_probes(
    pool, logs_path, tmp_path, monkeypatch
):
    monkeypatch.setattr("coframe.client.node_monitor.IDLE_PROBE_INTERVAL_S", 0.0)
    daemon_counts = await measure_idle_connections(pool, create_daemon_runner(tmp_path / "daemon", logs_path), 1)
    assert set(daemon_counts.values()) == {1}
    worker_counts = await measure_idle_connections(pool, create_worker_runner(tmp_path / "worker", 2), 2)
    assert worker_counts == {path: 2 * count for path, count in daemon_counts.items()}

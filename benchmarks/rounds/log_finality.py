"""Measures the pool log on real nodes: joins, the time until an entry is final, and the resumption after a restart.

The witnesses are coroutines without a disk, which verify nothing, so the figures are the nodes' share.
"""

import argparse
import asyncio
import json
import statistics
import tempfile
import time
from collections.abc import Callable
from contextlib import AsyncExitStack, suppress
from pathlib import Path

import psutil
import uvloop

from coframe.admin.local_cluster import LocalCluster
from coframe.admin.pool_directory import create_pool
from coframe.admin.reconciliation import fetch_recovery_status
from coframe.client.credentials import Credentials
from coframe.client.node_monitor import NodeMonitor
from coframe.client.transport import ClientOptions, PoolClient
from coframe.client.witness import Witness
from coframe.concurrency.processes import raise_open_file_limit
from coframe.concurrency.tasks import map_concurrently
from coframe.node.settings import NodeOptions
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.errors import CoframeError
from coframe.protocol.members import Member
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.protocol.pool_log import LOG_SYNC_PATH, LogUpdate, WitnessReport
from coframe.protocol.signatures import SigningKey
from coframe.simulation.genesis import create_pool_definition, get_cache_directory

JOIN_CONCURRENCY = 64


async def follow_log(client: PoolClient) -> None:
    report = WitnessReport(None, None)
    while True:
        with suppress(CoframeError):
            update = await client.request("POST", f"{LOG_SYNC_PATH}?wait_ms=25000", LogUpdate, report)
            report = WitnessReport(update.claim, update.segment.head if update.segment else report.head)


async def wait_for_finality(administrator: PoolClient, is_expected: Callable[[LogUpdate], bool]) -> None:
    report = WitnessReport(None, None)
    while True:
        update = await administrator.request("POST", LOG_SYNC_PATH, LogUpdate, report)
        if update.segment is not None:
            report, head = WitnessReport(update.claim, update.segment.head), update.segment.head.message
            if head.final_index == head.index and is_expected(update):
                return
        await asyncio.sleep(0.005)


def measure_node_cpu_s() -> float:
    return sum(sum(child.cpu_times()[:2]) for child in psutil.Process().children(recursive=True))


async def measure_pool(directory: Path, site_count: int, node_count: int, repeat_count: int) -> dict[str, object]:
    rounds = RoundPolicy(3, quorum_percent=50)
    definition = create_pool_definition(
        MODEL_PRESETS["small"], Recipe(), rounds, 1, cache_directory=get_cache_directory()
    )
    options = NodeOptions(api_worker_count=1)
    credentials = create_pool(directory, definition, node_count, options=options, last_round=0)
    async with LocalCluster(directory) as cluster, AsyncExitStack() as stack:
        stack.push_async_callback((monitor := NodeMonitor(credentials.identity)).close)  # One set of probes for all.
        client_options = ClientOptions(retry_timeout_s=300, monitor=monitor)
        administrator = await stack.enter_async_context(PoolClient(credentials, client_options))
        tokens = [index.to_bytes(32) for index in range(site_count)]
        await administrator.put_members(
            [Member(f"site-{index}", invitation_hash=hash_bytes(token)) for index, token in enumerate(tokens)]
        )
        async with Witness(administrator) as witness:  # The first appointment waits for this.
            await witness.fetch_current_log()
        sites = []
        for index in range(site_count):
            site = Credentials(credentials.identity, f"site-{index}", SigningKey.generate())
            sites.append(await stack.enter_async_context(PoolClient(site, client_options)))
            sites[-1].connection.select_node(index)
        started_at = time.monotonic()
        await map_concurrently(
            lambda index: sites[index].join_pool(tokens[index].hex()), range(site_count), JOIN_CONCURRENCY
        )
        join_s = time.monotonic() - started_at

        tasks = [asyncio.create_task(follow_log(site)) for site in sites]
        await wait_for_finality(administrator, lambda update: update.claim.message.epoch.era > 0)
        final_times_s, cpu_times_s, settle_s = [], [], max(1.0, site_count / 500)
        for _ in range(repeat_count):
            await asyncio.sleep(settle_s)
            settings, started_cpu_s = await administrator.get_settings(), measure_node_cpu_s()
            started_at = time.monotonic()
            await administrator.put_settings(settings)
            await wait_for_finality(administrator, lambda _: True)
            final_times_s.append(time.monotonic() - started_at)
            await asyncio.sleep(settle_s)
            cpu_times_s.append(measure_node_cpu_s() - started_cpu_s)

        await cluster.stop()
        started_at = time.monotonic()
        cluster.start()
        await fetch_recovery_status(administrator)
        start_s = time.monotonic() - started_at
        while (await fetch_recovery_status(administrator)).state != "serving":
            await asyncio.sleep(0.1)
        resume_s = time.monotonic() - started_at
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
    figures = {
        "join_s": join_s,
        "final_median_s": statistics.median(final_times_s),
        "final_max_s": max(final_times_s),
        "node_cpu_s_per_entry": statistics.median(cpu_times_s),  # With the idle load of that time.
        "start_s": start_s,
        "resume_s": resume_s,
    }
    return {"site_count": site_count, "node_count": node_count} | {
        key: round(value, 3) for key, value in figures.items()
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=400)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--repeats", type=int, default=5)
    arguments = parser.parse_args()
    raise_open_file_limit()
    with tempfile.TemporaryDirectory() as directory:
        run = measure_pool(Path(directory) / "pool", arguments.sites, arguments.nodes, arguments.repeats)
        print(json.dumps(uvloop.run(run)))


if __name__ == "__main__":
    main()

"""Measure how long a client's long poll stays on a node of a real three-node cluster after that node fails."""

import argparse
import asyncio
import tempfile
import time
from pathlib import Path

from coframe.admin.local_cluster import LocalCluster
from coframe.admin.pool_directory import create_pool
from coframe.client.credentials import Credentials
from coframe.client.transport import PoolClient
from coframe.node.settings import NodeOptions
from coframe.protocol.api import MAX_WAIT_MS
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation.genesis import create_pool_definition, get_cache_directory

REPEAT_COUNT = 3


async def measure_failover(cluster: LocalCluster, credentials: Credentials, fault: str, is_leader: bool) -> float:
    await cluster.wait_until_ready()
    leader_index = await cluster.find_etcd_leader() or 0
    node_index = leader_index if is_leader else (leader_index + 1) % 3
    async with PoolClient(credentials) as client:
        client.connection.select_node(node_index)
        poll = asyncio.create_task(client.get_round(0, MAX_WAIT_MS))
        await asyncio.sleep(1.3)
        started_at = time.monotonic()
        (cluster.kill_node if fault == "kill" else cluster.pause_node)(node_index)
        while client.connection.node_index == node_index:
            await asyncio.sleep(0.01)
        duration_s = time.monotonic() - started_at
        poll.cancel()
        await asyncio.wait([poll])
    (cluster.start_node if fault == "kill" else cluster.resume_node)(node_index)
    await asyncio.sleep(2)
    return duration_s


async def run_benchmark(directory: Path) -> None:
    definition = create_pool_definition(
        MODEL_PRESETS["small"],
        Recipe(20),
        RoundPolicy(1),
        seed=1,
        cache_directory=get_cache_directory(),
        require_improvement=False,
    )
    credentials = create_pool(directory, definition, 3, options=NodeOptions(api_worker_count=1), last_round=0)
    async with LocalCluster(directory) as cluster:
        for fault in ("kill", "pause"):
            for role in ("follower", "leader"):
                durations_s = [
                    await measure_failover(cluster, credentials, fault, role == "leader") for _ in range(REPEAT_COUNT)
                ]
                print(f"{fault} the etcd {role}: {', '.join(f'{value:.2f}' for value in durations_s)} s", flush=True)


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        asyncio.run(run_benchmark(Path(temporary_directory) / "pool"))

"""Measure the API workers' CPU time for one submission, without training, audits or a revision.

Sites send random bodies of the sizes that a `full` delta has, to a real local pool with TLS. The nodes refuse each at
once. Every wave has new sites, and the first one warms up.
"""

import argparse
import asyncio
import os
import tempfile
import time
from pathlib import Path

import psutil
import uvloop
from msgspec.structs import replace

from coframe.admin.local_cluster import LocalCluster
from coframe.admin.pool_directory import create_pool
from coframe.node.settings import NodeOptions
from coframe.protocol.encoding import hash_bytes, hash_message
from coframe.protocol.members import Member, Role
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.protocol.rounds import ZERO_DIGEST, Commitment, RoundRecord
from coframe.protocol.signatures import SigningKey
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from coframe.site.credentials import Credentials
from coframe.site.transport import PoolClient


def measure_cpu_time(processes: list[psutil.Process]) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in processes)


async def submit_bodies(credentials: Credentials, rank: int, record: RoundRecord, bodies: list[bytes]) -> None:
    payload, *answers = bodies
    fields = record.round_number, hash_message(record), record.parent_revision, credentials.name
    commitment = Commitment(*fields, hash_bytes(payload), len(payload), ZERO_DIGEST)
    async with PoolClient(credentials) as client:
        client.connection.select_node(rank)
        await client.submit_payload(credentials.key.sign_message(commitment), payload)
        for exchange_index, answer in enumerate(answers):
            await client.send_answer(record.round_number, exchange_index, answer)


async def run_waves(directory: Path, arguments: argparse.Namespace) -> None:
    model, policy = MODEL_PRESETS["full"], RoundPolicy(1, interval_ms=0)
    definition = create_pool_definition(
        model, Recipe(local_steps=20), policy, 1, cache_directory=get_cache_directory(), require_improvement=False
    )
    options = NodeOptions(api_worker_count=arguments.workers, evaluator_thread_count=1)
    credentials = create_pool(directory, definition, arguments.nodes, True, options=options, last_round=0)
    names = [f"site-{index}" for index in range(arguments.sites * (1 + arguments.waves) + 1)]  # One keeps it open.
    sites = [Credentials(credentials.identity, name, SigningKey.generate()) for name in names]
    async with LocalCluster(directory), PoolClient(credentials) as administrator:
        await administrator.put_members([Member(site.name, Role.SITE, site.key.public_key) for site in sites])
        await administrator.put_settings(replace(await administrator.get_settings(), last_round=1))
        while (record := (await administrator.get_round(wait_ms=5000)).record) is None:
            pass
        children = psutil.Process().children(recursive=True)
        workers = [process for process in children if "api_worker" in " ".join(process.cmdline())]
        for wave in range(1 + arguments.waves):
            wave_sites = sites[wave * arguments.sites : (wave + 1) * arguments.sites]
            bodies = [[os.urandom(64) + bytes(size - 64) for size in arguments.sizes] for _ in wave_sites]
            started_at, initial_cpu_s = time.monotonic(), measure_cpu_time(workers)
            await asyncio.gather(
                *(submit_bodies(site, rank, record.message, bodies[rank]) for rank, site in enumerate(wave_sites))
            )
            cpu_ms = 1000 * (measure_cpu_time(workers) - initial_cpu_s) / arguments.sites
            rss_mb = max(worker.memory_info().rss for worker in workers) / 1e6
            duration_s = time.monotonic() - started_at
            print(
                f"wave {wave}: {duration_s:.2f} s, largest worker {rss_mb:.0f} MB, {cpu_ms:.1f} ms a delta", flush=True
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--workers", type=int, default=2, help="API workers of each node")
    parser.add_argument("--sites", type=int, default=60, help="in each wave")
    parser.add_argument("--waves", type=int, default=3)
    parser.add_argument(
        "--sizes", type=int, nargs=4, default=[5_400_000, 11_000, 21_000, 2_300_000], help="payload, then answers"
    )
    parser.add_argument("--directory", type=Path, default=Path(), help="on the disk that the nodes use")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        uvloop.run(run_waves(Path(directory, "pool"), arguments))


if __name__ == "__main__":
    main()

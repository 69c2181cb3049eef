"""Measure the API workers' CPU time for one submission, without training, audits or a revision.

Sites send random bodies of the sizes that a `full` delta has, to a real local pool with TLS. The nodes refuse each at
once. Every wave has new sites, and the first one warms up.

``--link-mb-s`` limits what each node receives. It needs ``tc``, and a network namespace of its own:

    unshare -rn python benchmarks/rounds/upload_path.py --nodes 5 --link-mb-s 30 60 60 60 60 --answer-delay-s 1
"""

import argparse
import asyncio
import mmap
import os
import socket
import statistics
import subprocess
import tempfile
from collections import Counter
from pathlib import Path

import psutil
import uvloop
from msgspec.structs import replace

from coframe.admin.local_cluster import LocalCluster
from coframe.admin.pool_directory import create_pool
from coframe.client.credentials import Credentials
from coframe.client.link import Link
from coframe.client.node_monitor import NodeMonitor
from coframe.client.transport import ClientOptions, Exchange, PoolClient
from coframe.node.node_directory import get_node_directory
from coframe.node.settings import NodeOptions, read_settings
from coframe.protocol.encoding import hash_bytes, hash_message
from coframe.protocol.members import Member, Role
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.protocol.rounds import ZERO_DIGEST, Commitment, RoundRecord
from coframe.protocol.signatures import SigningKey
from coframe.simulation.genesis import create_pool_definition, get_cache_directory

LINK_QUEUE_S = 0.03
EXACT_PAYLOAD_SIZE = 81_940_032


def measure_cpu_time(processes: list[psutil.Process]) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def read_peak_rss(process: psutil.Process) -> int:
    return int(Path(f"/proc/{process.pid}/status").read_text().partition("VmHWM:")[2].split()[0]) << 10


def create_body(size: int) -> memoryview:
    """Only the first page is random, so the others occupy no memory."""
    body = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
    body[:64] = os.urandom(64)
    return memoryview(body)


def limit_links(directory: Path, rates_mb_s: list[float]) -> None:
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        raise SystemExit("--link-mb-s changes the loopback interface, so run this under `unshare -rn`")
    commands = ["ip link set lo up mtu 60000", "tc qdisc add dev lo root handle 1: htb"]
    for node_index, rate_mb_s in enumerate(rates_mb_s):
        address, class_id = read_settings(get_node_directory(directory, node_index)).address, f"1:{node_index + 1}"
        commands.append(f"tc class add dev lo parent 1: classid {class_id} htb rate {rate_mb_s}mbps quantum 60000")
        commands.append(f"tc qdisc add dev lo parent {class_id} bfifo limit {int(rate_mb_s * 1e6 * LINK_QUEUE_S)}")
        for port in (address.api_port, address.peer_port):
            commands.append(f"tc filter add dev lo parent 1: u32 match ip dport {port} 0xffff flowid {class_id}")
    for command in commands:
        subprocess.run(command.split(), check=True)


async def submit_bodies(
    credentials: Credentials,
    monitor: NodeMonitor,
    start: asyncio.Barrier,
    rank: int,
    record: RoundRecord,
    bodies: list[memoryview],
    arguments: argparse.Namespace,
) -> list[Exchange]:
    payload, *answers = bodies
    fields = record.round_number, hash_message(record), record.parent_revision, credentials.name
    commitment = Commitment(*fields, hash_bytes(payload), len(payload), ZERO_DIGEST)
    exchanges: list[Exchange] = []
    options = ClientOptions(link=Link(arguments.uplink_mbit_s), observer=exchanges.append, monitor=monitor)
    async with PoolClient(credentials, options) as client:
        client.connection.select_node(rank)
        await client.get_member()
        await start.wait()
        exchanges.clear()
        await client.submit_payload(credentials.key.sign_message(commitment), payload)
        for exchange_index, answer in enumerate(answers):
            await asyncio.sleep(arguments.answer_delay_s / len(answers))
            await client.send_answer(record.round_number, exchange_index, answer)
    return exchanges


def describe_wave(sites: list[list[Exchange]], body_size: int) -> str:
    started_at = min(exchanges[0].started_at for exchanges in sites)
    end_times_s = [exchanges[-1].ended_at - started_at for exchanges in sites]
    node_counts = Counter(exchanges[-1].node_index for exchanges in sites)
    byte_ratio = sum(exchange.sent_bytes for exchanges in sites for exchange in exchanges) / len(sites) / body_size
    return (
        f"{max(end_times_s):.2f} s, median {statistics.median(end_times_s):.2f} s, {byte_ratio:.3f} times the bytes, "
        f"deltas by node {[node_counts[index] for index in range(max(node_counts) + 1)]}"
    )


async def run_waves(directory: Path, arguments: argparse.Namespace) -> None:
    model, policy = MODEL_PRESETS["full"], RoundPolicy(1, interval_ms=0)
    recipe = Recipe(local_steps=20)
    if arguments.sizes[0] == EXACT_PAYLOAD_SIZE:
        recipe = replace(recipe, delta_encoding="exact")
    definition = create_pool_definition(
        model, recipe, policy, 1, cache_directory=get_cache_directory(), require_improvement=False
    )
    options = NodeOptions(api_worker_count=arguments.workers, evaluator_thread_count=1)
    credentials = create_pool(directory, definition, arguments.nodes, True, options=options, last_round=0)
    if arguments.link_mb_s:
        limit_links(directory, arguments.link_mb_s)
    names = [f"site-{index}" for index in range(arguments.sites * (1 + arguments.waves) + 1)]  # One keeps it open.
    sites = [Credentials(credentials.identity, name, SigningKey.generate()) for name in names]
    async with LocalCluster(directory), PoolClient(credentials) as administrator:
        monitor = administrator.connection.monitor
        await administrator.put_members([Member(site.name, Role.SITE, site.key.public_key) for site in sites])
        await administrator.put_settings(replace(await administrator.get_settings(), last_round=1))
        while (record := (await administrator.get_round(wait_ms=5000)).record) is None:
            pass
        children = psutil.Process().children(recursive=True)
        workers = [process for process in children if "api_worker" in " ".join(process.cmdline())]
        members = [process for process in children if process.name() == "etcd"]
        for wave in range(1 + arguments.waves):
            wave_sites = sites[wave * arguments.sites : (wave + 1) * arguments.sites]
            bodies = [list(map(create_body, arguments.sizes)) for _ in wave_sites]
            start = asyncio.Barrier(arguments.sites)
            initial_cpu_s = [measure_cpu_time(group) for group in (workers, members)]
            exchanges = await asyncio.gather(
                *(
                    submit_bodies(site, monitor, start, rank, record.message, bodies[rank], arguments)
                    for rank, site in enumerate(wave_sites)
                )
            )
            worker_ms, etcd_ms = (
                1000 * (measure_cpu_time(group) - initial_s) / arguments.sites
                for group, initial_s in zip((workers, members), initial_cpu_s, strict=True)
            )
            rss_mb = max(read_peak_rss(worker) for worker in workers) / 1e6
            print(
                f"wave {wave}: {describe_wave(exchanges, sum(arguments.sizes))}, "
                f"largest peak RSS {rss_mb:.0f} MB, {worker_ms:.1f} ms a delta and {etcd_ms:.1f} ms in etcd",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--workers", type=int, default=2, help="API workers of each node")
    parser.add_argument("--sites", type=int, default=60, help="in each wave")
    parser.add_argument("--waves", type=int, default=3)
    parser.add_argument(
        "--sizes",
        type=int,
        nargs=4,
        default=[5_400_000, 11_000, 21_000, 2_300_000],
        help=f"payload, then answers. {EXACT_PAYLOAD_SIZE} selects the exact encoding.",
    )
    parser.add_argument("--link-mb-s", type=float, nargs="+", help="for each node")
    parser.add_argument("--uplink-mbit-s", type=float, help="for each site")
    parser.add_argument("--answer-delay-s", type=float, default=0, help="a site's time for its three answers")
    parser.add_argument("--directory", type=Path, default=Path(), help="on the disk that the nodes use")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        uvloop.run(run_waves(Path(directory, "pool"), arguments))


if __name__ == "__main__":
    main()

"""Measures the replicated metadata store on complete nodes. Run with ``--help`` for the experiments."""

import asyncio
import multiprocessing
import os
import random
import shutil
import statistics
import tempfile
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import AsyncExitStack, aclosing, asynccontextmanager, contextmanager, suppress
from itertools import count, pairwise
from pathlib import Path

import psutil
import typer

from coframe.admin.local_cluster import LocalCluster
from coframe.admin.pool_directory import create_pool
from coframe.node.etcd.process import HISTORY_RETENTION_S
from coframe.node.runtime import open_metadata
from coframe.node.settings import EtcdOptions, NodeOptions
from coframe.protocol.errors import UnavailableError
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from coframe.storage.metadata import MetadataStore, gateway

DELTA_BYTES = 80_000_000
SLOT_BYTES = 1400
WRITES_PER_SLOT = 6  # The pin, the save, three answers and the verdict.

app = typer.Typer(add_completion=False, no_args_is_help=True)


class MeasuredCluster(LocalCluster):
    stores: list[MetadataStore]
    start_s: float

    async def fetch_etcd_status(self, node_index: int) -> gateway.Reply:
        path = self.get_node_directory(node_index).etcd_socket_path
        async with aclosing(gateway.EtcdGateway.connect_socket(path)) as client:
            return await client.call("maintenance/status", {})

    def find_etcd_process(self, node_index: int) -> psutil.Process:
        return next(
            item for item in psutil.Process(self.get_process_id(node_index)).children() if item.name() == "etcd"
        )

    async def wait_for_leader(self) -> int:
        while (leader := await self.find_etcd_leader()) is None:
            await asyncio.sleep(0.1)
        return leader


@asynccontextmanager
async def start_cluster(node_count: int, election_ms: int | None = None) -> AsyncIterator[MeasuredCluster]:
    model, cache_directory = MODEL_PRESETS["small"], get_cache_directory()
    definition = create_pool_definition(model, Recipe(), RoundPolicy(1), 1, cache_directory=cache_directory)
    etcd = EtcdOptions(election_timeout_ms=election_ms) if election_ms else EtcdOptions()
    async with AsyncExitStack() as stack:
        path = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        create_pool(path, definition, node_count, options=NodeOptions(api_worker_count=1, etcd=etcd))
        started_at = time.monotonic()
        cluster = await stack.enter_async_context(MeasuredCluster(path))
        cluster.start_s = time.monotonic() - started_at
        directories = map(cluster.get_node_directory, range(node_count))
        cluster.stores = [await stack.enter_async_context(open_metadata(directory)) for directory in directories]
        yield cluster


@asynccontextmanager
async def write_continuously(store: MetadataStore, prefix: str) -> AsyncIterator[dict[str, float]]:
    """Yield a growing map from each acknowledged key to the time of its acknowledgement."""
    acknowledged: dict[str, float] = {}

    async def write_records() -> None:
        for index in count():
            with suppress(UnavailableError):
                key = f"benchmark/{prefix}/{index}"
                await store.transact({key: None}, {key: b"value"})
                acknowledged[key] = time.monotonic()
            await asyncio.sleep(0.02)

    task = asyncio.create_task(write_records())
    try:
        yield acknowledged
    finally:
        task.cancel()


def find_longest_gap(acknowledged: dict[str, float]) -> float:
    return max(later - earlier for earlier, later in pairwise([*acknowledged.values(), time.monotonic()]))


def format_range(values: list[float]) -> str:
    return f"{statistics.median(values):.2f} s ({min(values):.2f} to {max(values):.2f})"


def write_deltas(path: Path) -> None:
    data = os.urandom(DELTA_BYTES)
    while True:
        with path.open("wb") as file:
            file.write(data)
            os.fsync(file.fileno())
        path.unlink()


def consume_cpu() -> None:
    while True:
        pass


@contextmanager
def saturate_machine(writer_count: int) -> Iterator[None]:
    context = multiprocessing.get_context("spawn")
    with tempfile.TemporaryDirectory() as directory:
        paths = [Path(directory, str(index)) for index in range(writer_count)]
        processes = [context.Process(target=write_deltas, args=(path,), daemon=True) for path in paths]
        processes += [context.Process(target=consume_cpu, daemon=True) for _ in 2 * [*os.sched_getaffinity(0)]]
        for process in processes:
            process.start()
        try:
            yield
        finally:
            for process in processes:
                process.kill()
                process.join()


@app.command("failover")
def measure_failover(election_ms: int = 0, resend_s: float = gateway.RESEND_INTERVAL_S, repeats: int = 6) -> None:
    """The longest pause of a follower's writes when the leader is killed or paused, and the time to rejoin."""
    gateway.RESEND_INTERVAL_S = resend_s

    async def run_experiment() -> None:
        times: dict[str, list[float]] = {"kill": [], "pause": [], "rejoin": []}
        async with start_cluster(3, election_ms) as cluster:
            for index, action in enumerate(["kill", "pause"] * repeats):
                leader = await cluster.wait_for_leader()
                async with write_continuously(cluster.stores[(leader + 1) % 3], str(index)) as acknowledged:
                    while len(acknowledged) < 10:
                        await asyncio.sleep(0.05)
                    (cluster.kill_node if action == "kill" else cluster.pause_node)(leader)
                    final_count = len(acknowledged) + 5
                    while len(acknowledged) < final_count:
                        await asyncio.sleep(0.05)
                    times[action].append(find_longest_gap(acknowledged))
                started_at = time.monotonic()
                (cluster.start_node if action == "kill" else cluster.resume_node)(leader)
                await cluster.wait_until_ready()
                if action == "kill":
                    times["rejoin"].append(time.monotonic() - started_at)
                await asyncio.sleep(1.5)
            print(
                f"first start {cluster.start_s:.2f} s", *(f"{k} {format_range(v)}" for k, v in times.items()), sep="; "
            )

    asyncio.run(run_experiment())


@app.command("saturation")
def measure_saturation(election_ms: list[int], duration_s: float = 60, writer_count: int = 16) -> None:
    """Elections without a fault, in one cluster for each timeout, while the cores and the disk are saturated."""

    async def run_experiment() -> None:
        async with AsyncExitStack() as stack:
            clusters = [await stack.enter_async_context(start_cluster(3, timeout)) for timeout in election_ms]
            terms = [int((await cluster.fetch_etcd_status(0))["raftTerm"]) for cluster in clusters]
            stack.enter_context(saturate_machine(writer_count))
            writes = [await stack.enter_async_context(write_continuously(item.stores[0], "")) for item in clusters]
            await asyncio.sleep(duration_s)
            for timeout, cluster, term, acknowledged in zip(election_ms, clusters, terms, writes, strict=True):
                election_count = int((await cluster.fetch_etcd_status(0))["raftTerm"]) - term
                gap_s = find_longest_gap(acknowledged)
                print(
                    f"{timeout} ms: {election_count} elections, {len(acknowledged)} writes, longest gap {gap_s:.2f} s"
                )

    asyncio.run(run_experiment())


@app.command("cost")
def measure_cost(idle_s: float = 12, writer_count: int = 100, write_count: int = 3000) -> None:
    """The CPU time of all three members when idle and for each write, and the throughput of one client process."""

    async def write_records(store: MetadataStore, writer_index: int) -> None:
        for index in range(writer_index, write_count, writer_count):
            await store.transact({f"benchmark/{index}": None}, {f"benchmark/{index}": bytes(SLOT_BYTES)})

    async def run_experiment() -> None:
        async with start_cluster(3) as cluster:
            members = list(map(cluster.find_etcd_process, range(3)))

            def read_clocks() -> tuple[float, float, float]:
                return time.monotonic(), time.process_time(), sum(sum(item.cpu_times()[:2]) for item in members)

            await asyncio.sleep(3)
            before_idle = read_clocks()
            await asyncio.sleep(idle_s)
            before_writes = read_clocks()
            await asyncio.gather(*(write_records(cluster.stores[index % 3], index) for index in range(writer_count)))
            wall_s, client_s, etcd_s = (
                (b - a) / write_count for a, b in zip(before_writes, read_clocks(), strict=True)
            )
            print(
                f"idle {(before_writes[2] - before_idle[2]) / idle_s:.2f} cores; {1 / wall_s:.0f} writes/s, "
                f"each {1000 * etcd_s:.2f} ms in etcd and {1000 * client_s:.2f} ms in the client"
            )

    asyncio.run(run_experiment())


@app.command("growth")
def measure_growth(round_count: int = 200, site_count: int = 100) -> None:
    """etcd's size while rounds write and delete their slots, then the times to rejoin and to restart all nodes."""

    async def write_slot(store: MetadataStore, key: str) -> None:
        previous = None
        for _ in range(WRITES_PER_SLOT):
            value = os.urandom(SLOT_BYTES // 2).hex().encode()
            await store.transact({key: previous}, {key: value})
            previous = value

    async def run_experiment() -> None:
        async with start_cluster(3) as cluster:
            etcd = cluster.find_etcd_process(0)
            started_at = time.monotonic()
            for number in range(1, round_count + 1):
                keys = [f"benchmark/slots/{number}/{site}" for site in range(site_count)]
                await asyncio.gather(*(write_slot(cluster.stores[index % 3], key) for index, key in enumerate(keys)))
                header_key = f"benchmark/headers/{number}"
                await cluster.stores[0].transact({header_key: None}, {header_key: b"x" * 1200}, ["benchmark/slots/"])
                if number % max(1, round_count // 8) == 0:
                    database_bytes = int((await cluster.fetch_etcd_status(0))["dbSize"])
                    paths = cluster.get_node_directory(0).etcd_directory.rglob("*")
                    print(
                        f"round {number}: {number * site_count * WRITES_PER_SLOT / (time.monotonic() - started_at):.0f}"
                        f" writes/s, database {database_bytes / 1e6:.0f} MB, RSS {etcd.memory_info().rss / 1e6:.0f} MB,"
                        f" directory {sum(path.stat().st_size for path in paths) / 1e6:.0f} MB"
                    )
            for name, node_indices in (("one node", [1]), ("all nodes", [0, 1, 2])):
                for node_index in node_indices:
                    cluster.kill_node(node_index)
                started_at = time.monotonic()
                for node_index in node_indices:
                    cluster.start_node(node_index)
                await cluster.wait_until_ready()
                print(f"restart of {name}: {time.monotonic() - started_at:.2f} s")
            await asyncio.sleep(3 * HISTORY_RETENTION_S)
            for index in range(5):  # etcd frees the pages of compacted records in its later commits.
                await write_slot(cluster.stores[0], f"benchmark/slots/idle/{index}")
                await asyncio.sleep(0.2)
            print(f"in use when idle: {int((await cluster.fetch_etcd_status(0))['dbSizeInUse']) / 1e6:.1f} MB")

    asyncio.run(run_experiment())


@app.command("recovery")
def measure_recovery(record_count: int = 0, repeats: int = 3) -> None:
    """The time until all three nodes are ready after all were killed. A round leaves two records."""

    async def run_experiment() -> None:
        times_s = []
        async with start_cluster(3) as cluster:
            for start in range(0, record_count, 1000):
                puts = {f"benchmark/{index}": os.urandom(300).hex().encode() for index in range(start, start + 1000)}
                await cluster.stores[0].transact({}, puts)
            for _ in range(repeats):
                await cluster.stop()
                started_at = time.monotonic()
                cluster.start()
                await cluster.wait_until_ready(timeout_s=600)
                times_s.append(time.monotonic() - started_at)
        print(f"{record_count} records: {format_range(times_s)}")

    asyncio.run(run_experiment())


@app.command("faults")
def inject_faults(seed: int = 1, node_count: int = 3, episode_count: int = 10) -> None:
    """Kills at random instants of rejoins and recoveries, with a minority of the disks wiped or rolled back."""
    generator = random.Random(seed)

    async def run_episode(cluster: MeasuredCluster) -> int:
        nodes = range(node_count)
        damaged_nodes = generator.sample(nodes, generator.randint(0, node_count // 2))
        for node_index in damaged_nodes:
            cluster.pause_node(node_index)
            shutil.copytree(cluster.get_data_directory(node_index), cluster.directory / f"old-{node_index}")
            cluster.resume_node(node_index)
        await asyncio.sleep(generator.uniform(0, 1))
        for node_index in generator.sample(nodes, generator.randint(1, node_count)) + damaged_nodes:
            cluster.kill_node(node_index)
            await asyncio.sleep(generator.choice([0, 0, 0.3, 1.5]))
        for node_index in damaged_nodes:
            shutil.rmtree(cluster.get_data_directory(node_index))
            if generator.random() < 0.7:
                (cluster.directory / f"old-{node_index}").rename(cluster.get_data_directory(node_index))
            shutil.rmtree(cluster.directory / f"old-{node_index}", ignore_errors=True)
        kill_count = generator.randint(0, 3)
        for kill_index in range(kill_count + 1):
            for node_index in generator.sample(nodes, node_count):
                if cluster.get_process_id(node_index) is None:
                    cluster.start_node(node_index)
                    await asyncio.sleep(generator.choice([0, 0, 0.5]))
            if kill_index < kill_count:
                await asyncio.sleep(generator.uniform(0.5, 3.5))
                for node_index in generator.sample(nodes, generator.randint(1, node_count)):
                    cluster.kill_node(node_index)
        await cluster.wait_until_ready(timeout_s=90)
        return 1 + kill_count

    async def run_experiment() -> None:
        async with start_cluster(node_count) as cluster, AsyncExitStack() as stack:
            writes = [
                await stack.enter_async_context(write_continuously(store, str(index)))
                for index, store in enumerate(cluster.stores)
            ]
            fault_count = 0
            for episode in range(episode_count):
                fault_count += await run_episode(cluster)
                expected_keys = {key for acknowledged in writes for key in acknowledged}
                for store in cluster.stores:
                    if lost_keys := expected_keys - (await store.get_prefix("benchmark/")).keys():
                        raise SystemExit(f"episode {episode} lost {len(lost_keys)} acknowledged writes")
            print(f"{fault_count} faults in {episode_count} episodes lost none of {len(expected_keys)} writes")

    asyncio.run(run_experiment())


if __name__ == "__main__":
    app()

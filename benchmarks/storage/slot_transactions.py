"""Measures etcd's CPU time for the six slot transactions of each delta, on complete nodes, at a steady rate of deltas.

Each node has three clients that stand for its API workers, one for its verdicts, and one watch of the slots.
"""

import asyncio
import os
import random
import statistics
import time
from contextlib import AsyncExitStack

import typer
from metadata_cluster import MeasuredCluster, start_cluster
from msgspec.structs import replace

from coframe.node.runtime import open_metadata
from coframe.node.state.ledger import Ledger, Slot
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.gate_config import EFFECT_SKETCH_LENGTH, SKETCH_LENGTH, Measurements
from coframe.protocol.rounds import Commitment, Verdict
from coframe.protocol.signatures import Signed
from coframe.storage.metadata import batching

API_WORKER_COUNT = 3
IDLE_S = 5.0
MAX_STEP_S = 0.5
DIGEST = "a" * 64
ANSWER = BlobRef(BlobKind.SUBMISSION, 1, DIGEST, 100_000)
MEASUREMENTS = Measurements(65000, 100, 10**7, 65536, -100, -100, 1, 2**31, 10, 10, 1, 100)


async def run_burst(nodes: list[list[Ledger]], round_number: int, delta_count: int, duration_s: float) -> list[float]:
    """Return the latency of each transaction."""
    state, latencies_s = await nodes[0][0].get_state(), []

    async def submit_delta(index: int) -> None:
        *workers, core = nodes[index % len(nodes)]
        slots = [Slot(Signed(Commitment(round_number, DIGEST, 0, f"site-{index}", DIGEST, 1, DIGEST), 2 * DIGEST))]
        slots += [replace(slots[0], node_index=0, answers=(ANSWER,) * count) for count in range(EXCHANGE_COUNT + 1)]
        slots.append(
            replace(slots[-1], verdict=Verdict(None, MEASUREMENTS, os.urandom(SKETCH_LENGTH + EFFECT_SKETCH_LENGTH)))
        )
        worker = random.choice(workers)
        await asyncio.sleep(random.uniform(0, duration_s))
        for step, (previous, slot) in enumerate(zip([None, *slots], slots, strict=False)):
            started_at = time.monotonic()
            await (core if slot.verdict else worker).swap_slot(previous, slot, state if step < 2 else None)
            latencies_s.append(time.monotonic() - started_at)
            await asyncio.sleep(random.uniform(0, MAX_STEP_S))

    async def watch_slots(ledger: Ledger) -> None:
        decided = set()
        async for _, slots in ledger.watch_slots(round_number):
            decided.update(slot.participant for slot in slots if slot.verdict)
            if len(decided) == delta_count:
                return

    await asyncio.gather(*map(submit_delta, range(delta_count)), *(watch_slots(node[-1]) for node in nodes))
    return latencies_s


def read_clocks(cluster: MeasuredCluster) -> tuple[float, float, float]:
    members = map(cluster.find_etcd_process, range(cluster.node_count))
    return time.monotonic(), time.process_time(), sum(sum(member.cpu_times()[:2]) for member in members)


async def run_experiment(delays_ms: list[int], node_count: int, delta_count: int, duration_s: float) -> None:
    async with start_cluster(node_count) as cluster, AsyncExitStack() as stack:
        nodes = [
            [Ledger(await stack.enter_async_context(open_metadata(directory))) for _ in range(API_WORKER_COUNT + 1)]
            for directory in map(cluster.get_node_directory, range(node_count))
        ]
        before = read_clocks(cluster)
        await asyncio.sleep(IDLE_S)
        idle_cores = (read_clocks(cluster)[2] - before[2]) / IDLE_S
        print(f"idle: {idle_cores:.2f} cores")
        for round_number, delay_ms in enumerate(delays_ms, 1):
            batching.FLUSH_TICK_S, before = delay_ms / 1000, read_clocks(cluster)
            latencies_s = await run_burst(nodes, round_number, delta_count, duration_s)
            wall_s, client_s, etcd_s = (end - start for start, end in zip(before, read_clocks(cluster), strict=True))
            print(
                f"{delay_ms} ms: etcd {1000 * (etcd_s - idle_cores * wall_s) / delta_count:.1f} ms above idle and "
                f"clients {1000 * client_s / delta_count:.1f} ms for each delta; "
                f"median latency {1000 * statistics.median(latencies_s):.1f} ms",
                flush=True,
            )


def main(delays_ms: list[int], node_count: int = 5, delta_count: int = 400, duration_s: float = 4) -> None:
    """Run one burst for each value of FLUSH_TICK_S. 1 in effect turns the ticks off."""
    asyncio.run(run_experiment(delays_ms, node_count, delta_count, duration_s))


if __name__ == "__main__":
    typer.run(main)

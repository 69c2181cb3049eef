"""Prints the time and the peak memory of `pool backup` and `pool events` on a node with many read events.

Usage: python -m benchmarks.cases.many_events EVENT_COUNT
"""

import asyncio
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from coframe.node.recovery.event_records import build_event_record
from coframe.node.runtime import open_metadata
from coframe.protocol.events import Event, EventKind
from tests.support.pool import PoolFixture

BATCH_EVENT_COUNT = 1000


def measure_command(directory: Path, *arguments: str) -> None:
    started_at, output_path = time.monotonic(), directory / "output"
    with output_path.open("wb") as output:
        process = subprocess.Popen(["coframe", "pool", *arguments, "-c", "pool/admin"], cwd=directory, stdout=output)
    _, status, usage = os.wait4(process.pid, 0)
    print(
        f"{' '.join(arguments)}: exit {os.waitstatus_to_exitcode(status)}, {time.monotonic() - started_at:.0f} s, "
        f"peak {usage.ru_maxrss / 1024:.0f} MiB, output {output_path.stat().st_size:,} bytes",
        flush=True,
    )


async def run_case(directory: Path, event_count: int) -> None:
    async with PoolFixture(directory / "pool", 1) as pool:
        await pool.start_nodes()
        async with open_metadata(pool.cluster.get_node_directory(0)) as store:
            for start in range(0, event_count, BATCH_EVENT_COUNT):
                records: dict[str, bytes] = {}
                for number in range(start, start + BATCH_EVENT_COUNT):
                    event = Event(EventKind.DELTAS_READ, f"read {number}", round_number=number % 1000, actor="auditor")
                    records |= build_event_record(1, [event])
                await store.transact({}, records)
        for arguments in (["backup", "backup"], ["events", "--json"], ["events"]):
            await asyncio.to_thread(measure_command, directory, *arguments)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        asyncio.run(run_case(Path(temporary_directory), int(sys.argv[1])))

"""Runs many rounds on 3 nodes with an archive, and with ``capacity_bytes`` as docs/sizing.md computes it.

    python -m benchmarks.faults.long_running_pool DIRECTORY --round-count 2000

A backup and a replay run while the rounds continue. Prints the bytes of each kind of file on node 0 as JSON lines.
"""

import argparse
import asyncio
import json
import re
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from coframe.admin.local_cluster import LocalCluster
from coframe.cli.logging_setup import configure_logging
from coframe.cli.pool.plan import PoolPlan
from coframe.cli.pool.storage_estimate import estimate_storage
from coframe.node.settings import read_settings_file, save_settings
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.status import STATUS_PATH, PoolStatus
from coframe.storage.blobs import StorageOptions
from coframe.storage.blobs.maintenance_plan import MAX_REPORT_FRACTION
from coframe.storage.blobs.space import measure_directory_size
from tests.support.pool import PoolFixture
from tests.support.waiting import wait_until

NODE_COUNT = 3
SITE_NAMES = "abc"
ROUND_TIMEOUT_S = 120
STORED_ROUND_COUNT = 2 + 2 * 3  # Two rounds, and the free room with which a round opens after a failure.
RESERVED_FRACTION = 0.1
SAMPLE_COUNT = 20


def measure_file_kinds(data_directory: Path) -> dict[str, int]:
    """Return the allocated bytes by directory, with every number and hash in a path replaced by ``N``."""
    sizes = Counter[str]()
    for path in data_directory.rglob("*"):
        with suppress(FileNotFoundError):
            parts = path.relative_to(data_directory).parts
            kind = "/".join(parts[:4] if parts[0] == "etcd" else parts[:3])
            sizes[re.sub(r"\b[0-9][0-9a-f-]*|[0-9a-f]{16,}", "N", kind)] += path.lstat().st_blocks * 512
    return {kind: size for kind, size in sorted(sizes.items()) if size > 1 << 14}


async def run_command(*arguments: object) -> None:
    process = await asyncio.create_subprocess_exec(sys.executable, "-m", "coframe", *map(str, arguments), stdout=2)
    if exit_code := await process.wait():
        raise RuntimeError(f"coframe {arguments} exited with code {exit_code}")


async def run_pool(directory: Path, round_count: int) -> None:
    async with PoolFixture(directory / "pool", NODE_COUNT, len(SITE_NAMES)) as pool, asyncio.TaskGroup() as tasks:
        cluster, admin_directory = LocalCluster(pool.directory), pool.directory / "admin"
        nodes = [cluster.get_node_directory(index) for index in range(NODE_COUNT)]
        async with cluster:
            config = await pool.administrator.download_message(nodes[0].load_pool_record().genesis.config, PoolConfig)
        round_bytes = estimate_storage(PoolPlan(node_count=NODE_COUNT), config, directory).node_bytes_per_round
        used_bytes = measure_directory_size(nodes[0].blobs_directory) + STORED_ROUND_COUNT * round_bytes
        capacity_bytes = round(used_bytes / (1 - RESERVED_FRACTION - MAX_REPORT_FRACTION))
        (archive := directory / "archive" / "v1").mkdir(parents=True)
        storage = StorageOptions(capacity_bytes=capacity_bytes, archive_url=str(archive.parent))
        for node in nodes:
            save_settings(node.path, replace(read_settings_file(node.path), storage=storage))
        print(json.dumps({"round_bytes": round_bytes, "capacity_bytes": capacity_bytes}), flush=True)

        async def allows_one_failure() -> bool:
            status = await pool.administrator.request("GET", STATUS_PATH, PoolStatus)
            return status.durability.tolerated_failure_count == 1

        await pool.enter_async_context(cluster)
        await pool.enroll_sites(*SITE_NAMES)
        start_time, max_round_s = time.monotonic(), 0.0
        for round_number in range(1, round_count + 1):
            round_start_time = time.monotonic()
            entries = await asyncio.wait_for(pool.run_round(round_number), ROUND_TIMEOUT_S)
            max_round_s = max(max_round_s, time.monotonic() - round_start_time)
            if not all(entry.receipt for entry in entries):
                raise RuntimeError(f"a site has no receipt in round {round_number}: {entries}")
            if round_number == round_count // 4:
                tasks.create_task(run_command("pool", "backup", "-c", admin_directory, directory / "backup"))
            if round_number == round_count // 2:
                tasks.create_task(run_command("replay", "-c", admin_directory, "--threads", 2))
            if round_number % max(1, round_count // SAMPLE_COUNT) == 0:
                sample = {"round": round_number, "time_s": time.monotonic() - start_time, "max_round_s": max_round_s}
                print(json.dumps(sample | measure_file_kinds(nodes[0].data_directory)), flush=True)
        await wait_until(allows_one_failure)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--round-count", type=int, default=2000)
    arguments = parser.parse_args()
    configure_logging()
    asyncio.run(run_pool(arguments.directory.absolute(), arguments.round_count))

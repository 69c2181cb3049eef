"""The leader alone has the most recent log when all nodes fail. Each of its fsyncs then takes 4 s.

Run ``pytest -s experiments/slow_founder_disk.py``, which needs strace. See journal/bugs/slow-founder.md.
"""

import asyncio
import time
from contextlib import suppress

from tests.support.clusters import MetadataCluster

SLOW_FSYNC = ("strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fsync,fdatasync")
SLOW_FSYNC += ("-e", "inject=fsync,fdatasync:delay_enter=4000000")


async def fail_with_one_recent_log(cluster: MetadataCluster) -> tuple[int, list[int]]:
    await cluster.create_record(0, "record", b"value")
    leader_index = await cluster.find_etcd_leader()
    others = [index for index in range(3) if index != leader_index]
    async with cluster.open_store(leader_index) as store:
        await store.get("record")
        for index in others:
            cluster.pause_node(index)
        with suppress(TimeoutError):
            await asyncio.wait_for(store.transact({}, {"last": b"value"}), 0.3)
    for index in (leader_index, *others):
        cluster.kill_node(index)
    return leader_index, others


async def test_pool_resumes_with_the_records_of_a_slow_disk(tmp_path):
    async with MetadataCluster(tmp_path / "pool", 3) as cluster:
        slow_index, others = await fail_with_one_recent_log(cluster)
        started_at = time.monotonic()
        for index in others:
            cluster.start_node(index)
        cluster._command = (*SLOW_FSYNC, *cluster._command)
        cluster.start_node(slow_index)
        await cluster.wait_until_ready(others, timeout_s=500)
        print(f"ready after {time.monotonic() - started_at:.0f} s")
        for key in ("record", "last"):
            assert await cluster.read_record(others[0], key) == b"value"

"""Admits only as many slow uploads to a node as it has room for working copies, and compares that with larger disks.

It lost: see ``journal/bugs/concurrent-working-copies.md``. Run it as ``python -m experiments.upload_admission``.
"""

import asyncio
import tempfile
from collections.abc import AsyncIterator
from itertools import product
from pathlib import Path

from coframe.protocol.errors import RefusalError
from coframe.storage.blobs import StorageOptions
from tests.storage.blobs.store_cluster import PartReader, StoreCluster, create_blob

PAYLOAD_SIZE = 1 << 20
SITE_COUNT = 12
NODE_COUNT = 3
UPLOAD_S = 3.0
DEADLINE_S = 3 * UPLOAD_S
PART_COUNT = 8
RETRY_DELAY_S = 0.5


async def count_saved_uploads(directory: Path, copy_count: int, has_admission: bool, stalled_count: int) -> int:
    """Each disk has room for its shards and ``copy_count`` working copies. A refused site tries the next node."""
    capacity_bytes = SITE_COUNT * PAYLOAD_SIZE // 2 + copy_count * PAYLOAD_SIZE + 200_000
    cluster = StoreCluster(directory, NODE_COUNT, StorageOptions(capacity_bytes=capacity_bytes, reserved_bytes=0))
    for node_index in range(NODE_COUNT):
        await cluster.start_node(node_index)
    permits = [asyncio.Semaphore(copy_count if has_admission else SITE_COUNT) for _ in range(NODE_COUNT)]

    async def generate_parts(data: bytes, is_stalled: bool) -> AsyncIterator[bytes]:
        for start in range(0, len(data), part_size := len(data) // PART_COUNT):
            await asyncio.sleep(DEADLINE_S if is_stalled and start else UPLOAD_S / PART_COUNT)
            yield data[start : start + part_size]

    async def send_upload(site_index: int) -> None:
        (blob, data), node_index = create_blob(PAYLOAD_SIZE, site_index), site_index % NODE_COUNT
        while True:
            try:
                async with permits[node_index]:
                    reader = PartReader(generate_parts(data, site_index < stalled_count))
                    await cluster.stores[node_index].receive_upload(blob.digest, blob, 0, reader)
                return
            except RefusalError:
                node_index = (node_index + 1) % NODE_COUNT
                await asyncio.sleep(RETRY_DELAY_S)

    saved, pending = await asyncio.wait(
        [asyncio.create_task(send_upload(index)) for index in range(SITE_COUNT)], timeout=DEADLINE_S + 1
    )
    for task in pending:
        task.cancel()
    await asyncio.gather(*pending, return_exceptions=True)
    for node_index in range(NODE_COUNT):
        await cluster.stop_node(node_index)
    return sum(task.exception() is None for task in saved)


async def compare_designs() -> None:
    for (copy_count, has_admission), stalled_count in product([(1, False), (1, True), (2, False), (4, False)], (0, 3)):
        with tempfile.TemporaryDirectory() as directory:
            paths = [Path(directory, str(index)) for index in range(3)]
            counts = await asyncio.gather(
                *(count_saved_uploads(path, copy_count, has_admission, stalled_count) for path in paths)
            )
        print(f"RESULT {copy_count=} {has_admission=} {stalled_count=}: {counts} of {SITE_COUNT - stalled_count} saved")


if __name__ == "__main__":
    asyncio.run(compare_designs())

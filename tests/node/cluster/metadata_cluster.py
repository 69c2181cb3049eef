"""A pool whose nodes run only their supervisors and etcd members."""

import asyncio
import shutil
import sys
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from contextlib import AbstractAsyncContextManager, aclosing, asynccontextmanager, suppress
from pathlib import Path

import numpy as np

from coframe.admin.local_cluster import LocalCluster
from coframe.admin.pool_directory import create_pool
from coframe.aggregation.definition import PoolDefinition
from coframe.node.runtime import open_metadata
from coframe.protocol.audit_policy import Version2AuditPolicy
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.errors import UnavailableError
from coframe.protocol.gate_config import GateConfig
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import PoolConfig, RoundPolicy
from coframe.storage.metadata import MetadataStore
from coframe.storage.metadata.gateway import EtcdGateway

TIMEOUT_S = 90


def build_untrained_definition() -> PoolDefinition:
    assets = describe_blob(BlobKind.RECORD, 0, b"assets")
    config = PoolConfig(
        MODEL_PRESETS["small"], Recipe(), Version2AuditPolicy(), GateConfig(), RoundPolicy(1), assets, 2
    )
    return PoolDefinition(config, b"assets", np.zeros(16, np.int32))


async def wait_until(condition: Callable[[], Awaitable[object]], timeout_s: float = TIMEOUT_S) -> None:
    async with asyncio.timeout(timeout_s):
        while True:
            with suppress(UnavailableError):
                if await condition():
                    return
            await asyncio.sleep(0.2)


async def wait_for_log(cluster: LocalCluster, node_index: int, text: str) -> None:
    async def has_text() -> bool:
        return text in cluster.get_log_path(node_index).read_text()

    await wait_until(has_text)


class MetadataCluster(LocalCluster):
    def __init__(self, directory: Path, node_count: int, **pool_arguments) -> None:
        create_pool(directory, build_untrained_definition(), node_count, **pool_arguments)
        super().__init__(directory, command=(sys.executable, str(Path(__file__).with_name("metadata_node.py"))))

    async def wait_until_ready(self, node_indices: Iterable[int] | None = None, timeout_s: float = TIMEOUT_S) -> None:
        indices = list(range(self.node_count) if node_indices is None else node_indices)

        async def has_quorum() -> bool:
            statuses = await self.fetch_member_statuses()
            return all(statuses[index] and statuses[index].has_quorum for index in indices)

        try:
            await wait_until(has_quorum, timeout_s)
        except TimeoutError:
            raise AssertionError("\n".join(str(self.describe_failure(index, "")) for index in indices)) from None

    def open_store(self, node_index: int) -> AbstractAsyncContextManager[MetadataStore]:
        directory = self.get_node_directory(node_index)
        return open_metadata(directory)

    @asynccontextmanager
    async def open_gateway(self, node_index: int) -> AsyncIterator[EtcdGateway]:
        path = self.get_node_directory(node_index).etcd_socket_path
        async with aclosing(EtcdGateway.connect_socket(path)) as gateway:
            yield gateway

    async def create_record(self, node_index: int, key: str, value: bytes) -> bytes:
        """Write ``value`` unless ``key`` exists, and return the value that ``key`` then has."""
        async with self.open_store(node_index) as store:

            async def attempt_write() -> bool:
                await store.transact({key: None}, {key: value})
                return True

            await wait_until(attempt_write)
        return await self.read_record(node_index, key)

    async def read_record(self, node_index: int, key: str) -> bytes | None:
        async with self.open_store(node_index) as store, asyncio.timeout(TIMEOUT_S):
            while True:
                with suppress(UnavailableError):
                    return await store.get(key)

    def save_disk(self, node_index: int) -> None:
        self.pause_node(node_index)
        shutil.copytree(self.get_data_directory(node_index), self.directory / f"old-disk-{node_index}")
        self.resume_node(node_index)

    def wipe_disk(self, node_index: int) -> None:
        self.kill_node(node_index)
        shutil.rmtree(self.get_data_directory(node_index))

    def restore_disk(self, node_index: int) -> None:
        self.wipe_disk(node_index)
        (self.directory / f"old-disk-{node_index}").rename(self.get_data_directory(node_index))

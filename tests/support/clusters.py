"""Node processes with fault injection."""

import asyncio
import shutil
import sys
from collections.abc import AsyncIterator, Iterable, Sequence
from contextlib import (
    AbstractAsyncContextManager,
    aclosing,
    asynccontextmanager,
    suppress,
)
from enum import StrEnum, auto
from pathlib import Path

from coframe.admin.local_cluster import LocalCluster
from coframe.admin.pool_directory import create_pool
from coframe.node.runtime import open_metadata
from coframe.protocol.errors import UnavailableError
from coframe.storage.clock import get_unix_time_ms
from coframe.storage.crash_points import CRASH_POINT_DIRECTORY_VARIABLE
from coframe.storage.metadata import MetadataStore
from coframe.storage.metadata.gateway import EtcdGateway
from coframe.testbed.disk_faults import copy_data_directory, list_repairing_directories
from tests.support.definitions import build_untrained_definition
from tests.support.waiting import TIMEOUT_S, wait_until


class DiskFault(StrEnum):
    NONE = auto()
    WIPE = auto()
    ROLLBACK = auto()


class FaultyCluster(LocalCluster):
    """All nodes share one crash point directory, so the first to reach an armed point stops."""

    def __init__(self, directory: Path) -> None:
        self._crash_point_directory = directory / "crash-points"
        self._crash_point_directory.mkdir()
        super().__init__(directory, {CRASH_POINT_DIRECTORY_VARIABLE: str(self._crash_point_directory)})

    def arm_crash_point(self, step: StrEnum) -> None:
        (self._crash_point_directory / step).touch()

    def disarm_crash_point(self, step: StrEnum) -> None:
        (self._crash_point_directory / step).unlink(missing_ok=True)

    async def wait_for_crash_point(self) -> int:
        """Return the node whose supervisor has stopped."""
        while (path := next(self._crash_point_directory.glob("*.reached.*"), None)) is None:
            await asyncio.sleep(0.02)
        path.unlink()
        return next(index for index in self._processes if self.get_process_id(index) == int(path.suffix[1:]))

    def save_disks(self, node_indices: Iterable[int]) -> None:
        for index in node_indices:
            shutil.rmtree(self.directory / f"old-disk-{index}", ignore_errors=True)
            self.pause_node(index)
            copy_data_directory(self.get_node_directory(index), self.directory / f"old-disk-{index}")
            self.resume_node(index)

    async def inject_fault(
        self, node_index: int, damaged_indices: Sequence[int], fault: DiskFault, has_power_loss: bool
    ) -> None:
        """Kill ``node_index`` and ``damaged_indices``, or all nodes; damage the disks; and start the nodes again."""
        killed_indices = set(self._processes) if has_power_loss else {node_index, *damaged_indices}
        for index in killed_indices:
            self.pause_node(index)  # So that all fail at the same instant.
        for index in killed_indices:
            self.kill_node(index)
        for index in damaged_indices:
            shutil.rmtree(self.get_data_directory(index))
            if fault is DiskFault.ROLLBACK:
                shutil.copytree(self.directory / f"old-disk-{index}", self.get_data_directory(index))
        for index in self._processes:
            self.resume_node(index)
        for index in killed_indices:
            self.start_node(index)

    async def wait_for_repair(self) -> None:
        since_ms, nodes = get_unix_time_ms(), [self.get_node_directory(index) for index in range(self.node_count)]

        async def is_repaired() -> bool:
            return not list_repairing_directories(nodes, since_ms)

        await wait_until(is_repaired)


class MetadataCluster(LocalCluster):
    """Its nodes run only their supervisors and etcd members."""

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

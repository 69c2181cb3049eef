"""Creates and runs the nodes of a workload on this machine."""

import asyncio
import contextlib
import dataclasses
import shutil
from collections.abc import AsyncIterator, Callable, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from coframe.admin.local_cluster import LocalCluster
from coframe.admin.pool_directory import found_local_pool, write_pool_directory
from coframe.concurrency.tasks import run_until_first
from coframe.node.settings import NodeOptions
from coframe.protocol.config_files import convert_config
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.errors import CoframeError
from coframe.protocol.gate_config import GateConfig
from coframe.protocol.model_config import MODEL_PRESETS
from coframe.protocol.nodes import NodeAddress
from coframe.protocol.rounds import RoundReport
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from coframe.storage.blobs import get_submission_directory
from coframe.storage.crash_points import CRASH_POINT_DIRECTORY_VARIABLE
from coframe.testbed import slow_disk
from coframe.testbed.network.controller import EmulatedNetwork
from coframe.testbed.network.links import Endpoint
from coframe.testbed.progress import ProgressCallback, StageProgress
from coframe.testbed.resource_monitor import ResourceMonitor, measure_directory_size
from coframe.testbed.workload import WRONG_RESULT_ACTIONS, Action, Trigger, Workload

MAX_WORKER_EXIT_COUNT = 3
LOG_POLL_INTERVAL_S = 1.0


def create_workload_pool(
    workload: Workload,
    directory: Path,
    on_progress: ProgressCallback,
    addresses: Sequence[NodeAddress] | None = None,
    adjust_options: Callable[[NodeOptions, int], NodeOptions] = lambda options, _: options,
) -> None:
    """Write the directories of a pool that has the workload's settings and opens no round yet."""
    spec = workload.pool
    if addresses is not None and len(addresses) != spec.node_count:
        raise CoframeError(f"{len(addresses)} node addresses were given, but pool.node_count is {spec.node_count}")
    common_options = convert_config(spec.node, NodeOptions, "pool.node")
    if workload.has_action(Action.CORRUPT_BLOB):
        # The run waits for the scrubber, whose default interval is an hour.
        common_options = replace(common_options, storage=replace(common_options.storage, scrub_interval_s=1))
    options = [adjust_options(common_options, index) for index in range(spec.node_count)]
    convert_config(spec.gates, GateConfig, "pool.gates")
    definition = create_pool_definition(
        MODEL_PRESETS[spec.preset],
        spec.build_recipe(),
        spec.build_round_policy(),
        spec.genesis_seed,
        progress=lambda stage, completed, total: on_progress(StageProgress(stage.lower(), completed, total)),
        cache_directory=get_cache_directory(),
        require_improvement=False,
        site_count=workload.run.participant_count,
        format_version=spec.format_version or FORMAT_VERSION,
    )
    gates = convert_config({**msgspec.to_builtins(definition.config.gates), **spec.gates}, GateConfig, "pool.gates")
    definition = dataclasses.replace(definition, config=replace(definition.config, gates=gates))
    write_pool_directory(directory, definition, spec.node_count, spec.tls, addresses, options, 0, spec.regions or ())


class LocalPool:
    def __init__(self, workload: Workload, directory: Path, network: EmulatedNetwork) -> None:
        self.directory = directory
        self.network = network
        self._regions = workload.pool.list_regions()
        self.cluster = LocalCluster(directory)
        self.nodes = [self.cluster.get_node_directory(index) for index in range(workload.pool.node_count)]
        self.ended_reports: list[RoundReport] = []
        self.monitor = ResourceMonitor(self.list_group_ids)
        self._has_slow_disks = workload.has_action(Action.SLOW_DISK)
        self._has_crash_points = any(
            fault.trigger is Trigger.CRASH_POINT or fault.action in WRONG_RESULT_ACTIONS for fault in workload.fault
        )

    def list_group_ids(self) -> list[int | None]:
        return [self.cluster.get_process_id(index) for index in range(len(self.nodes))]

    def get_crash_point_directory(self, node_index: int) -> Path:
        return self.directory / "crash-points" / str(node_index)

    def get_disk_rate_path(self, node_index: int) -> Path:
        return self.directory / f"disk-rate-{node_index}"

    def start_node(self, node_index: int) -> None:
        environment = slow_disk.build_environment(self.get_disk_rate_path(node_index)) if self._has_slow_disks else {}
        if self._has_crash_points:
            self.get_crash_point_directory(node_index).mkdir(parents=True, exist_ok=True)
            environment[CRASH_POINT_DIRECTORY_VARIABLE] = str(self.get_crash_point_directory(node_index))
        with self.network.enter_region(region := self._regions[node_index]):
            self.cluster.start_node(node_index, environment)
        if (group_id := self.cluster.get_process_id(node_index)) is not None:
            self.network.record_process_group(group_id, Endpoint(region, node_index))

    async def watch_workers(self) -> None:
        """Raise ``CoframeError`` once a node's workers keep exiting. Its supervisor would restart them for ever."""

        async def watch_log(node_index: int) -> None:
            exit_count = 0
            with self.cluster.get_log_path(node_index).open("rb") as log:
                while exit_count < MAX_WORKER_EXIT_COUNT:
                    await asyncio.sleep(LOG_POLL_INTERVAL_S)
                    exit_count += log.read().count(b"worker_exited")
            raise self.cluster.describe_failure(node_index, f"has a worker that crashes in a loop ({exit_count} exits)")

        await run_until_first(*map(watch_log, range(len(self.nodes))))

    def measure_metadata_bytes(self) -> int:
        """Return the size of the largest node's database file, without etcd's fixed-size log segments."""
        paths = [
            path for node in self.nodes for path in (node.database_path, node.etcd_state_directory / "member/snap/db")
        ]
        return max((path.stat().st_size for path in paths if path.exists()), default=0)

    def measure_submission_bytes(self) -> int:
        return sum(measure_directory_size(get_submission_directory(node.blobs_directory)) for node in self.nodes)


@contextlib.asynccontextmanager
async def run_local_pool(
    workload: Workload, directory: Path, on_progress: ProgressCallback, keep_data: bool
) -> AsyncIterator[LocalPool]:
    network = EmulatedNetwork(workload)
    async with contextlib.AsyncExitStack() as stack:
        (log_directory := directory.with_name("logs")).mkdir(exist_ok=True)
        await stack.enter_async_context(network.serve(log_directory / "network.log"))
        await asyncio.to_thread(
            create_workload_pool, workload, directory, on_progress, network.addresses, network.build_node_options
        )
        found_local_pool(directory)
        pool = LocalPool(workload, directory, network)
        if not keep_data:
            for node in pool.nodes:
                stack.callback(shutil.rmtree, node.data_directory, ignore_errors=True)
        on_progress(StageProgress("nodes", 0, len(pool.nodes)))
        stack.push_async_callback(pool.cluster.stop)
        for node_index in range(len(pool.nodes)):
            pool.start_node(node_index)
        stack.callback(asyncio.create_task(pool.monitor.sample_periodically()).cancel)
        yield pool

"""Injects the faults of a workload into a local pool."""

import asyncio
import contextlib
import resource
import shutil
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Literal

import psutil

from coframe.admin.local_cluster import list_group_processes
from coframe.protocol.blobs import BlobRef
from coframe.protocol.errors import CoframeError
from coframe.protocol.snapshots import will_be_snapshot
from coframe.storage.clock import get_unix_time_ms
from coframe.storage.crash_points import InjectedFault
from coframe.testbed.barrier import BarrierServer
from coframe.testbed.disk_faults import (
    copy_data_directory,
    corrupt_pieces,
    list_remaining_files,
    list_repairing_directories,
    list_unrepaired_blobs,
)
from coframe.testbed.history import FaultChanged, HistoryRecorder
from coframe.testbed.local_pool import LocalPool
from coframe.testbed.population import create_generator
from coframe.testbed.slow_disk import set_disk_rate
from coframe.testbed.worker_pool import UPLOAD_UNITS_PER_SITE, Stage
from coframe.testbed.workload import DATA_LOSS_ACTIONS, WRONG_RESULT_ACTIONS, Action, Fault, Trigger, Workload

CRASH_POINT_POLL_S = 0.005
CRASH_POINT_GRACE_S = 0.5  # A node can reach the last point of a round after the sites have the result.
FLAP_PAUSE_S = 3.0
FLAP_PERIOD_S = 12.0
REPAIR_POLL_S = 0.25
RECOVERY_TIMEOUT_S = 180.0


class FaultInjector:
    """Faults on one node run one after another. Faults on different nodes overlap, except those that destroy data."""

    def __init__(
        self,
        workload: Workload,
        pool: LocalPool,
        barrier: BarrierServer,
        recorder: HistoryRecorder,
        tasks: asyncio.TaskGroup,
    ) -> None:
        self._workload = workload
        self._pool = pool
        self._barrier = barrier
        self._recorder = recorder
        self._task_group = tasks
        self._tasks: list[asyncio.Task[None]] = []
        self._node_locks = [asyncio.Lock() for _ in pool.nodes]
        self._data_loss_lock = asyncio.Lock()
        self._snapshot_nodes: dict[int, list[int]] = {}
        self._corrupt_inodes: dict[Path, int] = {}
        self._opened_round_count = 0
        self._repair_errors: list[str] = []
        self._last_round_ended = asyncio.Event()

    async def schedule_round(self, number: int) -> None:
        """Call just before round ``number`` opens."""
        self._opened_round_count = number
        for index, fault in enumerate(self._workload.fault):
            if fault.action is Action.RESTORE_OLD_DISK and max(1, fault.round - 1) == number:
                self._snapshot_nodes[index] = await self._select_nodes(index)
                for node_index in self._snapshot_nodes[index]:
                    await self._create_snapshot(index, node_index)
        for index, fault in enumerate(self._workload.fault):
            if fault.round == number:
                armed_nodes = await self._arm_crash_point(index) if fault.trigger is Trigger.CRASH_POINT else []
                self._tasks.append(self._task_group.create_task(self._run_fault(index, armed_nodes)))

    async def wait_for_recovery(self) -> None:
        """Return once every scheduled fault has ended and every node is ready."""
        await asyncio.gather(*self._tasks)
        await self._pool.cluster.wait_until_ready(timeout_s=RECOVERY_TIMEOUT_S)
        if self._repair_errors:
            raise CoframeError("; ".join(self._repair_errors))

    def end_wrong_results(self) -> None:
        """After the last round a node computes nothing, so the rest of such a fault's duration has no effect."""
        self._last_round_ended.set()

    def cancel_faults(self) -> None:
        for task in self._tasks:
            task.cancel()

    async def _run_fault(self, index: int, armed_nodes: list[int]) -> None:
        fault = self._workload.fault[index]
        stopped_process, nodes = None, self._snapshot_nodes.get(index)
        if fault.trigger is Trigger.CRASH_POINT:
            if (reached := await self._wait_for_crash_point(fault, armed_nodes)) is None:
                self._record_phase(index, "not_triggered", armed_nodes)
                return
            stopped_process, nodes = reached[1], armed_nodes if fault.target == "all" or fault.region else [reached[0]]
        else:
            await self._wait_for_trigger(fault)
        async with contextlib.AsyncExitStack() as stack:
            if fault.action in DATA_LOSS_ACTIONS:
                if stopped_process is not None and (self._data_loss_lock.locked() or self._repair_errors):
                    # The repair can take minutes, and may need the stopped process.
                    await _resume_process(stopped_process)
                    stopped_process = None
                await stack.enter_async_context(self._data_loss_lock)
                if self._repair_errors:
                    # The run has failed already, and a second loss would hide the cause.
                    self._record_phase(index, "not_triggered", nodes or [])
                    return
                nodes = nodes or await self._select_nodes(index)
                await stack.enter_async_context(self._wait_for_repair(nodes))
            nodes = nodes or await self._select_nodes(index)
            for node_index in nodes:
                await stack.enter_async_context(self._node_locks[node_index])
            self._pool.monitor.record_sample()
            self._record_phase(index, "injected", nodes)
            await asyncio.gather(*(self._apply_action(index, node_index, stopped_process) for node_index in nodes))
            self._record_phase(index, "ended", nodes)

    async def _wait_for_trigger(self, fault: Fault) -> None:
        site_count = self._workload.run.participant_count
        # A round opens only once a majority of nodes is up, which an earlier fault can delay.
        await self._barrier.wait_for_total(Stage.OBSERVED.format_key(fault.round), 1)
        if fault.trigger is Trigger.TIME_S:
            await asyncio.sleep(float(fault.value))
        elif fault.trigger is Trigger.UPLOAD_FRACTION:
            units = float(fault.value) * site_count * UPLOAD_UNITS_PER_SITE
            await self._barrier.wait_for_total(Stage.UPLOADED.format_key(fault.round), max(1, units))
        else:
            await self._barrier.wait_for_total(
                Stage.ANSWERED.format_key(fault.round), max(1, float(fault.value) * site_count)
            )

    async def _select_nodes(self, index: int) -> list[int]:
        if (region := self._workload.fault[index].region) is not None:
            return self._workload.pool.list_region_nodes(region)
        target = self._workload.fault[index].target
        all_nodes = list(range(len(self._pool.nodes)))
        live_nodes = [node_index for node_index in all_nodes if not self._node_locks[node_index].locked()] or all_nodes
        if isinstance(target, int):
            return [target]
        if target == "all":
            return all_nodes
        if target == "etcd_leader" and len(all_nodes) > 1:
            leader = await self._pool.cluster.find_etcd_leader()
            return [live_nodes[0] if leader is None else leader]
        candidates = {"any": live_nodes, "follower": live_nodes[1:]}.get(target) or live_nodes[:1]
        return [create_generator(self._workload.seed, "target", index).choice(candidates)]

    async def _arm_crash_point(self, index: int) -> list[int]:
        fault = self._workload.fault[index]
        nodes = self._snapshot_nodes.get(index)
        nodes = nodes or (
            list(range(len(self._pool.nodes))) if fault.target == "any" else await self._select_nodes(index)
        )
        for node_index in nodes:
            (self._pool.get_crash_point_directory(node_index) / str(fault.value)).touch()
        return nodes

    async def _wait_for_crash_point(self, fault: Fault, nodes: list[int]) -> tuple[int, int] | None:
        """Return the first node that reaches the point and the id of its stopped process. Disarm the others."""
        paths = {node: self._pool.get_crash_point_directory(node) / str(fault.value) for node in nodes}
        remaining_s = CRASH_POINT_GRACE_S
        while remaining_s > 0 and all(path.exists() for path in paths.values()):
            await asyncio.sleep(CRASH_POINT_POLL_S)
            if self._barrier.get_total(Stage.FINISHED.format_key(fault.round)):
                remaining_s -= CRASH_POINT_POLL_S
        reached = []
        for node_index, path in paths.items():
            path.unlink(missing_ok=True)
            for marker in path.parent.glob(f"{path.name}.reached.*"):
                reached.append((node_index, int(marker.suffix[1:])))
                marker.unlink()
        for _, process_id in reached[1:]:
            await _resume_process(process_id)
        return reached[0] if reached else None

    async def _apply_action(self, index: int, node_index: int, stopped_process: int | None) -> None:
        fault, cluster, node = self._workload.fault[index], self._pool.cluster, self._pool.nodes[node_index]
        if fault.action in (Action.KILL, Action.WIPE_DISK, Action.RESTORE_OLD_DISK):
            await asyncio.to_thread(cluster.kill_node, node_index)
            if fault.action is not Action.KILL:
                await asyncio.to_thread(shutil.rmtree, node.data_directory)
            if fault.action is Action.RESTORE_OLD_DISK:
                self._get_snapshot_directory(index, node_index).rename(node.data_directory)
            await asyncio.sleep(fault.duration_s)
            self._pool.start_node(node_index)
            return
        if fault.action in (Action.PAUSE, Action.FLAP):
            pause_s, remaining_s = FLAP_PAUSE_S if fault.action is Action.FLAP else fault.duration_s, fault.duration_s
            while True:
                cluster.pause_node(node_index)
                await asyncio.sleep(min(pause_s, remaining_s))
                cluster.resume_node(node_index)
                if remaining_s <= max(pause_s, FLAP_PERIOD_S):
                    return
                await asyncio.sleep(FLAP_PERIOD_S - pause_s)
                remaining_s -= FLAP_PERIOD_S
        if fault.action in WRONG_RESULT_ACTIONS:
            (path := self._pool.get_crash_point_directory(node_index) / InjectedFault(fault.action)).touch()
            if stopped_process is not None:
                await _resume_process(stopped_process)
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._last_round_ended.wait(), fault.duration_s)
            path.unlink()
            return
        with contextlib.ExitStack() as stack:
            if fault.action is Action.PARTITION:
                side = [node_index] if fault.region is None else self._workload.pool.list_region_nodes(fault.region)
                stack.enter_context(self._pool.network.partition_nodes(side))
            elif fault.action is Action.SLOW_LINK and fault.region and self._workload.uses_namespaces:
                limit = fault.region, fault.peer_region or None, fault.rate_mb_s or 0
                stack.enter_context(self._pool.network.limit_region_rate(*limit))
            elif fault.action is Action.SLOW_LINK:
                stack.enter_context(self._pool.network.limit_node_rate(node_index, fault.rate_mb_s or 0))
            elif fault.action is Action.SLOW_DISK:
                set_disk_rate(self._pool.get_disk_rate_path(node_index), fault.rate_mb_s)
                stack.callback(set_disk_rate, self._pool.get_disk_rate_path(node_index), None)
            elif fault.action is Action.FILL_DISK:
                self._limit_file_size(node_index, 0)
                stack.callback(self._limit_file_size, node_index, resource.RLIM_INFINITY)
            else:
                generator = create_generator(self._workload.seed, "corruption", index)
                inodes = await asyncio.to_thread(corrupt_pieces, node, generator)
                self._corrupt_inodes |= inodes
            if stopped_process is not None:
                await _resume_process(stopped_process)
            await asyncio.sleep(0 if fault.action is Action.CORRUPT_BLOB else fault.duration_s)

    def _limit_file_size(self, node_index: int, limit: int) -> None:
        """At 0, the kernel fails every write to a file. The space of etcd is reserved, so it has no limit."""
        for process in list_group_processes([self._pool.cluster.get_process_id(node_index)])[0]:
            with contextlib.suppress(psutil.NoSuchProcess):
                is_worker = any(argument.endswith("_worker") for argument in process.cmdline())
                if is_worker:
                    process.rlimit(psutil.RLIMIT_FSIZE, (limit, process.rlimit(psutil.RLIMIT_FSIZE)[1]))

    @contextlib.asynccontextmanager
    async def _wait_for_repair(self, nodes: list[int]) -> AsyncIterator[None]:
        """On exit, wait until ``nodes`` have caught up and the pool has repaired what they lost."""
        self._corrupt_inodes = {}
        yield
        ended_at_ms = get_unix_time_ms()
        # Only the report of the open round tells which of its blobs were acknowledged.
        round_count = self._opened_round_count
        while len(self._pool.ended_reports) < round_count:
            await asyncio.sleep(REPAIR_POLL_S)
        blobs = {blob for report in self._pool.ended_reports for blob in report.list_blobs()}
        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        while problem := await self._find_repair_problem(nodes, blobs, ended_at_ms):
            if time.monotonic() > deadline:
                self._repair_errors.append(f"{RECOVERY_TIMEOUT_S} s after a fault, {problem}")
                break
            await asyncio.sleep(REPAIR_POLL_S)

    async def _find_repair_problem(self, nodes: list[int], blobs: set[BlobRef], ended_at_ms: int) -> str | None:
        try:
            # Until it is ready, a node lacks its copy of the metadata, even if no blob needs repair.
            await self._pool.cluster.wait_until_ready(nodes, timeout_s=1)
        except CoframeError as error:
            return str(error)
        damaged = await asyncio.to_thread(self._list_damage, blobs, ended_at_ms)
        return f"{damaged[0]} and {len(damaged) - 1} more are not repaired" if damaged else None

    def _list_damage(self, blobs: set[BlobRef], ended_at_ms: int) -> list[Path | BlobRef]:
        corrupt_paths, storage = list_remaining_files(self._corrupt_inodes), self._pool.cluster.settings.storage
        if storage.archive_url or storage.retention_round_count:
            # From outside, an evicted blob looks like a lost one, so ask the nodes.
            return [*corrupt_paths, *list_repairing_directories(self._pool.nodes, ended_at_ms)]
        # The updates and the snapshots replace the other weights, except the current head and best weights.
        reports = list(self._pool.ended_reports)
        published = [(item.revision, item.record.base_weights) for item in reports if item.revision]
        replaced = {
            revision.weights
            for revision, base in published
            if not will_be_snapshot(revision.number, revision.round_number, revision.base_revision, base)
        }
        used = {
            revision.weights
            for revision, _ in published
            if revision.number in (published[-1][0].number, reports[-1].best_revision)
        }
        return [*corrupt_paths, *list_unrepaired_blobs(self._pool.nodes, (blobs - replaced) | used)]

    def _get_snapshot_directory(self, index: int, node_index: int) -> Path:
        return self._pool.directory / f"snapshot-{index}-{node_index}"

    async def _create_snapshot(self, index: int, node_index: int) -> None:
        async with self._node_locks[node_index]:
            await self._pool.cluster.wait_until_ready([node_index], timeout_s=RECOVERY_TIMEOUT_S)
            self._pool.cluster.pause_node(node_index)
            try:
                await asyncio.to_thread(
                    copy_data_directory, self._pool.nodes[node_index], self._get_snapshot_directory(index, node_index)
                )
            finally:
                self._pool.cluster.resume_node(node_index)

    def _record_phase(self, index: int, phase: Literal["injected", "ended", "not_triggered"], nodes: list[int]) -> None:
        action = self._workload.fault[index].action
        time_s = self._recorder.get_time()
        self._recorder.record_event(
            FaultChanged(time_s=time_s, phase=phase, index=index, action=action, nodes=tuple(nodes))
        )


async def _resume_process(process_id: int) -> None:
    """Resume a process at a crash point. It renames the marker before it stops, so wait for the stop first."""
    with contextlib.suppress(psutil.NoSuchProcess, TimeoutError):
        process = psutil.Process(process_id)
        async with asyncio.timeout(5):
            while process.status() != psutil.STATUS_STOPPED:
                await asyncio.sleep(CRASH_POINT_POLL_S)
        process.resume()

"""Drives a pool and its simulated sites one round at a time, and measures each round."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Coroutine
from typing import Any, BinaryIO, NamedTuple, TypeVar

import numpy as np
from msgspec.structs import replace

from coframe.aggregation.validation import measure_held_out_ratios
from coframe.client.credentials import Credentials
from coframe.client.pool_cache import PoolCache
from coframe.client.transport import ClientOptions, PoolClient
from coframe.concurrency.resources import count_available_cores
from coframe.model.data import Episodes
from coframe.protocol.api import MAX_WAIT_MS
from coframe.protocol.blobs import BlobRef
from coframe.protocol.errors import CoframeError, UnavailableError
from coframe.protocol.round_budget import fit_round_budget
from coframe.protocol.rounds import RoundReport, RoundResult
from coframe.protocol.status import STATUS_PATH, PoolStatus
from coframe.simulation.public_data import generate_held_out_episodes
from coframe.testbed.barrier import BarrierServer, derive_barrier_token
from coframe.testbed.checker import EndedRound
from coframe.testbed.enrollment import enroll_workload
from coframe.testbed.faults import FaultInjector
from coframe.testbed.history import RUNNER_CLIENT_NAME, HistoryRecorder, RunStarted, UploadsReleased, decode_events
from coframe.testbed.local_pool import LocalPool
from coframe.testbed.observations import Observations
from coframe.testbed.progress import ProgressCallback, RoundFinished, StageProgress
from coframe.testbed.summary import RoundSummary, summarize_round
from coframe.testbed.worker_pool import Stage
from coframe.testbed.workload import WRONG_RESULT_ACTIONS, Workload

PROGRESS_INTERVAL_S = 0.2
HEAD_POLL_INTERVAL_S = 0.25
STALL_TIMEOUT_S = 300.0
NAMING_TIMEOUT_S = 10.0
NAMING_POLL_S = 0.25

T = TypeVar("T")


class _Usage(NamedTuple):
    cpu_time_s: float = 0.0
    cross_region_bytes: int = 0


NO_USAGE = _Usage()


class Simulation:
    """``runner.open_simulation`` creates it. Between rounds, a caller may use ``client`` as the administrator."""

    def __init__(
        self,
        workload: Workload,
        credentials: Credentials,
        pool: LocalPool | None,
        history_file: BinaryIO,
        on_progress: ProgressCallback,
        tasks: asyncio.TaskGroup,
    ) -> None:
        self.workload = workload
        self.pool = pool
        self.on_progress = on_progress
        self.observations = Observations()
        self.summaries: list[RoundSummary] = []
        self.ended_rounds: list[EndedRound] = []
        self.genesis_ratios = self._ratios = (0.0, 0.0)
        self.barrier = BarrierServer(derive_barrier_token(credentials.key, workload), self._append_history)
        self._recorder = HistoryRecorder(self.barrier.epoch)
        self._observer = self._recorder.create_observer(RUNNER_CLIENT_NAME)
        self.client = PoolClient(credentials, ClientOptions(retry_timeout_s=None, observer=self._observer))
        self._injector = None if pool is None else FaultInjector(workload, pool, self.barrier, self._recorder, tasks)
        self._history_file = history_file
        self._tasks = tasks
        self._schedule: asyncio.Task[None] | None = None
        self._scheduled_results: asyncio.Queue[tuple[RoundResult, _Usage]] = asyncio.Queue()
        self._cache = PoolCache()
        self._held_out_episodes: Episodes | None = None

    async def start_sites(self, run_stack: contextlib.AsyncExitStack) -> None:
        first_round = await enroll_workload(self.client, self.workload, run_stack)
        unix_time_s = time.time() - self.barrier.get_time()
        pool_id = self.client.credentials.identity.pool_id
        self._recorder.record_event(
            RunStarted(
                time_s=0,
                version=1,
                unix_time_s=unix_time_s,
                pool=pool_id,
                first_round=first_round,
                workload=self.workload,
            )
        )
        self.flush_history()
        self.barrier.set_value(Stage.FIRST_ROUND, first_round)
        head = (await self.client.get_head()).message
        self.genesis_ratios = self._ratios = await self._compute_ratios(head.config, head.weights)
        await self._supervise_stage("sites", [Stage.CREATED], self._wait_for_sites(Stage.CREATED))

    async def run_round(self) -> RoundSummary:
        """Open the next round, or with ``interval_s`` await it. Return once every site holds its revision."""
        number = len(self.summaries) + 1
        if self.workload.pool.build_round_policy().interval_ms:
            self._schedule = self._schedule or self._tasks.create_task(self._follow_schedule())
        elif self._injector is not None:
            if self.workload.run.await_recovery:
                await self._injector.wait_for_recovery()
            await self._injector.schedule_round(number)
        counters = [stage.format_key(number) for stage in (Stage.PREPARED, Stage.ANSWERED, Stage.HELD)]
        result, usage = await self._supervise_stage(f"round {number}", counters, self._complete_round(number))
        self.flush_history()

        report = await self.client.download_message(result.report, RoundReport)
        roster = await self._cache.get_roster(self.client, report.record.roster)
        summary = summarize_round(self.observations, result, report, len(roster.public_keys))
        if self.pool is not None:
            self.pool.ended_reports.append(report)
            summary.coordinator_cpu_s = round(usage.cpu_time_s, 2)
            summary.cross_region_bytes = usage.cross_region_bytes if self.workload.links else None
            summary.coordinator_rss_bytes = self.pool.monitor.rss_bytes
            summary.coordinator_open_file_count = self.pool.monitor.count_open_files()
            summary.metadata_bytes = self.pool.measure_metadata_bytes()
        if report.revision is not None:
            self._ratios = await self._compute_ratios(report.revision.config, report.revision.weights)
        summary.held_out_ratio, summary.held_out_ratio_5_step = self._ratios
        self.summaries.append(summary)
        self.ended_rounds.append(
            EndedRound(result, report, await self._cache.get_config(self.client, report.record.config))
        )
        self.on_progress(RoundFinished(summary, result, report))
        return summary

    async def list_wrong_nodes(self) -> list[int]:
        """Return the nodes that ``pool status`` names for a wrong result, and end the faults that cause those.

        A node's self-test can outlast its round, so this waits up to ``NAMING_TIMEOUT_S`` for the faults' targets.
        """
        self.flush_history()
        faults = [item for item in self.observations.faults if item.action in WRONG_RESULT_ACTIONS]
        targets = {index for item in faults if item.phase == "injected" for index in item.nodes}
        deadline = time.monotonic() + NAMING_TIMEOUT_S
        while True:
            status = await self.client.request("GET", STATUS_PATH, PoolStatus)
            named = sorted(result.node_index for result in status.wrong_results)
            if targets <= set(named) or time.monotonic() > deadline:
                break
            await asyncio.sleep(NAMING_POLL_S)
        if self._injector is not None:
            self._injector.end_wrong_results()
        return named

    async def wait_for_recovery(self) -> None:
        if self._injector is not None:
            await self._injector.wait_for_recovery()
        self.flush_history()

    def cancel_tasks(self) -> None:
        if self._schedule is not None:
            self._schedule.cancel()
        if self._injector is not None:
            self._injector.cancel_faults()

    def flush_history(self) -> None:
        self._append_history(self._recorder.drain_lines())

    async def poll_heads(self) -> None:
        """Read the head from each node in turn until cancelled, so that the history shows any stale answer."""
        options = ClientOptions(retry_timeout_s=0, observer=self._observer)
        async with PoolClient(self.client.credentials, options) as client:
            for poll_index in itertools.count():
                client.connection.set_node_urls(self.client.connection.node_urls)
                client.connection.node_index = poll_index % len(client.connection.node_urls)
                with contextlib.suppress(UnavailableError):
                    await client.get_head()
                await asyncio.sleep(HEAD_POLL_INTERVAL_S)

    def _append_history(self, lines: bytes) -> None:
        self._history_file.write(lines)
        self._history_file.flush()
        self.observations.add_events(decode_events(lines))

    async def _complete_round(self, number: int) -> tuple[RoundResult, _Usage]:
        """Return the round's result and what it has used."""
        if self._schedule is not None:
            await self._wait_for_sites(Stage.FINISHED.format_key(number))
            return await self._scheduled_results.get()
        initial_usage = await self._measure_usage()
        result = await self._drive_round(number, last_number=number)
        await self._wait_for_sites(Stage.FINISHED.format_key(number))
        return result, await self._measure_usage(initial_usage)

    async def _follow_schedule(self) -> None:
        """The nodes open the rounds. A round's usage counts from the previous round's end to its own."""
        round_count = self.workload.run.round_count
        for number in range(1, round_count + 1):
            initial_usage = await self._measure_usage()
            if self._injector is not None:
                await self._injector.schedule_round(number)
            result = await self._drive_round(number, last_number=round_count if number == 1 else None)
            self._scheduled_results.put_nowait((result, await self._measure_usage(initial_usage)))

    async def _measure_usage(self, initial: _Usage = NO_USAGE) -> _Usage:
        if self.pool is None:
            return NO_USAGE
        return _Usage(
            self.pool.monitor.get_cpu_time() - initial.cpu_time_s,
            await self.pool.network.count_bytes() - initial.cross_region_bytes,
        )

    async def _drive_round(self, number: int, last_number: int | None) -> RoundResult:
        """Let the rounds up to ``last_number`` open, and follow round ``number`` to its result."""
        round_offset = self.observations.start.first_round - 1
        pool_round = round_offset + number
        self.barrier.set_value(Stage.OPENED.format_key(number), 1)
        if last_number is not None:
            await self.client.put_settings(
                replace(await self.client.get_settings(), last_round=round_offset + last_number)
            )
        while True:
            record = (await self.client.get_round(pool_round - 1, MAX_WAIT_MS)).record
            if record is not None and record.message.round_number >= pool_round:
                break
        self.client.connection.adopt_node_urls(record.message.node_urls or ())
        self.barrier.set_value(Stage.OBSERVED.format_key(number), 1)
        if self.workload.run.burst:
            await self._wait_for_sites(Stage.PREPARED.format_key(number))
            self._recorder.record_event(UploadsReleased(time_s=self._recorder.get_time(), round=pool_round))
            self.barrier.set_value(Stage.RELEASED.format_key(number), 1)
        while (outcome := await self.client.get_outcome(pool_round, MAX_WAIT_MS)) is None:
            pass
        return outcome.result.message

    async def _wait_for_sites(self, counter: str) -> None:
        await self.barrier.wait_for_total(counter, self.workload.run.participant_count)

    async def _supervise_stage(self, stage: str, counters: list[str], work: Coroutine[Any, Any, T]) -> T:
        """Await ``work`` and report its progress. Raises ``CoframeError`` if no site advances for too long."""
        policy, site_count = self.workload.pool.build_round_policy(), self.workload.run.participant_count
        timeout_s = STALL_TIMEOUT_S + sum(fault.duration_s for fault in self.workload.fault)
        timeout_s += fit_round_budget(policy).total_ms / 1000
        task = asyncio.create_task(work)
        totals, changed_at = None, time.monotonic()
        try:
            while not task.done():
                await asyncio.wait([task], timeout=PROGRESS_INTERVAL_S)
                if totals != (totals := {counter: self.barrier.get_total(counter) for counter in counters}):
                    changed_at = time.monotonic()
                    self.on_progress(StageProgress(stage, sum(totals.values()) // len(counters), site_count))
                elif time.monotonic() - changed_at > timeout_s:
                    counts = ", ".join(f"{counter}: {total}" for counter, total in totals.items())
                    raise CoframeError(
                        f"{stage} made no progress for {timeout_s:.0f} s ({counts}; of {site_count} sites)"
                    )
            return task.result()
        finally:
            task.cancel()
            await asyncio.wait([task])

    async def _compute_ratios(self, config_blob: BlobRef, weights_blob: BlobRef) -> tuple[float, float]:
        config = await self._cache.get_config(self.client, config_blob)
        if self._held_out_episodes is None:
            assets = await self._cache.get_assets(self.client, config.assets)
            self._held_out_episodes = await asyncio.to_thread(generate_held_out_episodes, assets.stem)
        weights = np.frombuffer(await self.client.download_blob(weights_blob), "<i4")
        thread_count = count_available_cores() if self.workload.pool.preset == "large" else 1
        ratios = await asyncio.to_thread(
            measure_held_out_ratios, config.model, weights, self._held_out_episodes, thread_count=thread_count
        )
        return round(ratios.one_step, 5), round(ratios.five_step, 5)

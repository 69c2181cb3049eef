"""Runs a workload from start to finish, and writes ``summary.json``, ``history.jsonl`` and ``bundle/``."""

import asyncio
import contextlib
import shutil
import signal
import sys
import threading
from collections.abc import AsyncIterator, Coroutine
from contextlib import AbstractAsyncContextManager
from pathlib import Path
from typing import Any, TypeVar

import structlog
from msgspec import UNSET

from coframe.admin.founding import ensure_pool_founded
from coframe.admin.pool_directory import ADMIN_DIRECTORY_NAME
from coframe.client.original_directory import require_original
from coframe.client.transport import ClientOptions, PoolClient
from coframe.client.witness import create_witness
from coframe.model.layout import get_parameter_count
from coframe.node.settings import LOOPBACK_HOST
from coframe.protocol.errors import CoframeError
from coframe.protocol.nodes import format_url
from coframe.protocol.rounds import RoundReport
from coframe.replay.bundle import export_bundle
from coframe.replay.verification import replay_bundle, replay_pool
from coframe.testbed.checker import BUNDLE_DIRECTORY_NAME, FinalState, check_history, read_final_state
from coframe.testbed.driver import Simulation
from coframe.testbed.history import HISTORY_FILE_NAME
from coframe.testbed.local_pool import run_local_pool
from coframe.testbed.network.controller import EmulatedNetwork
from coframe.testbed.options import ReplayMode, SimulationOptions
from coframe.testbed.population import draw_population, partition_sites
from coframe.testbed.progress import ProgressCallback, StageProgress
from coframe.testbed.summary import (
    SUMMARY_FILE_NAME,
    Summary,
    Violation,
    compute_uploaded_bytes_per_delta,
    summarize_groups,
    write_summary,
)
from coframe.testbed.worker_pool import WorkerPool, start_workers
from coframe.testbed.workload import WRONG_RESULT_ACTIONS, Workload

POOL_DIRECTORY_NAME = "pool"
START_TIMEOUT_S = 180.0
READ_TIMEOUT_S = 60.0

T = TypeVar("T")


def run_simulation(
    workload: Workload, options: SimulationOptions, on_progress: ProgressCallback | None = None
) -> Summary:
    """Run every round. No process outlives the call, also after an error or a signal."""

    async def run_rounds() -> Summary:
        async with open_simulation(workload, options, on_progress) as simulation:
            for _ in range(workload.run.round_count):
                await simulation.run_round()
            return await finish_simulation(simulation, options)

    return _run_until_signal(run_rounds())


def run_shard(workload: Workload, options: SimulationOptions) -> None:
    """Run the sites of a shard other than 0. Their history goes to shard 0, which writes all results."""

    async def run_sites() -> None:
        if options.credentials_directory is None or options.barrier_address is None:
            raise CoframeError("a shard needs --credentials and --barrier")
        async with _start_shard(workload, options, options.credentials_directory, *options.barrier_address) as workers:
            await workers.wait_for_exit()

    _run_until_signal(run_sites())


@contextlib.asynccontextmanager
async def open_simulation(
    workload: Workload, options: SimulationOptions, on_progress: ProgressCallback | None = None
) -> AsyncIterator[Simulation]:
    """Start the nodes and the sites. No round opens until ``Simulation.run_round`` is called."""
    report_progress = on_progress or (lambda _: None)
    directory = options.output_directory.absolute()
    if options.credentials_directory is not None and workload.fault:
        raise CoframeError(f"the workload has {len(workload.fault)} faults, but only local nodes can be given faults")
    if options.credentials_directory is not None and (workload.links or workload.uses_namespaces):
        raise CoframeError("the workload has [[link]] or real_tcp, but only the network of local nodes is emulated")
    for name in (SUMMARY_FILE_NAME, HISTORY_FILE_NAME, BUNDLE_DIRECTORY_NAME, POOL_DIRECTORY_NAME):
        if (directory / name).exists():
            raise CoframeError(f"{directory / name} exists; choose a new output directory")
    directory.mkdir(parents=True, exist_ok=True)
    try:
        async with contextlib.AsyncExitStack() as stack:
            pool, credentials_directory = None, options.credentials_directory
            if credentials_directory is None:
                pool_context = run_local_pool(
                    workload, directory / POOL_DIRECTORY_NAME, report_progress, options.keep_pool
                )
                pool = await stack.enter_async_context(pool_context)
                credentials_directory = pool.directory / ADMIN_DIRECTORY_NAME
            credentials = await ensure_pool_founded(credentials_directory, ClientOptions(START_TIMEOUT_S))
            require_original(credentials_directory, credentials.identity, is_storing=True)  # It enrolls the sites.
            history_file = stack.enter_context((directory / HISTORY_FILE_NAME).open("wb"))
            tasks = asyncio.TaskGroup()
            simulation = Simulation(workload, credentials, pool, history_file, report_progress, tasks)
            stack.callback(simulation.flush_history)
            await stack.enter_async_context(simulation.client)
            network = None if pool is None else pool.network
            host, port = options.barrier_address or (network.runner_host if network else LOOPBACK_HOST, 0)
            port = await stack.enter_async_context(simulation.barrier.serve(host, port))
            workers = await stack.enter_async_context(
                _start_shard(workload, options, credentials_directory, host, port, network)
            )
            await stack.enter_async_context(tasks)
            stack.callback(simulation.cancel_tasks)
            stack.callback(tasks.create_task(workers.wait_for_exit()).cancel)
            if network is not None:
                stack.callback(tasks.create_task(network.raise_on_exit()).cancel)
            if pool is not None and not workload.fault:
                stack.callback(tasks.create_task(pool.watch_workers()).cancel)
            if pool is None:
                async with PoolClient(credentials, ClientOptions(START_TIMEOUT_S)) as client:
                    await client.get_settings()
            else:
                await pool.cluster.wait_until_ready(timeout_s=START_TIMEOUT_S)
                report_progress(StageProgress("nodes", len(pool.nodes), len(pool.nodes)))
            await stack.enter_async_context(create_witness(simulation.client, credentials_directory))
            await simulation.start_sites(stack)
            if workload.fault or pool is None:
                stack.callback(tasks.create_task(simulation.poll_heads()).cancel)
            yield simulation
    except ExceptionGroup as errors:
        raise errors.exceptions[0] from None


async def finish_simulation(simulation: Simulation, options: SimulationOptions) -> Summary:
    """Wait for the nodes to recover, then replay the rounds, check the history and write the summary."""
    pool, observations = simulation.pool, simulation.observations
    violations = []
    if pool is not None:
        pool.network.remove_links()  # No figure depends on them any more, and they would slow the export.
    has_wrong_results = any(map(simulation.workload.has_action, WRONG_RESULT_ACTIONS))
    wrong_nodes = await simulation.list_wrong_nodes() if has_wrong_results else UNSET
    try:
        await simulation.wait_for_recovery()
    except CoframeError as error:
        violations.append(Violation("recovery", None, str(error)))
    # Read before the export, whose load on the nodes is no part of a round.
    peak_rss_bytes = None if pool is None else pool.monitor.peak_rss_bytes
    node_peak_rss_bytes = None if pool is None else list(pool.monitor.node_peak_rss_bytes)
    reports = [ended.report for ended in simulation.ended_rounds]
    saved_count = sum(len(report.submissions) for report in reports)
    payload_total = sum(item.commitment.message.payload_size for report in reports for item in report.submissions)
    stored_bytes = None if pool is None else pool.measure_submission_bytes() // max(1, saved_count)

    async with PoolClient(simulation.client.credentials, ClientOptions(READ_TIMEOUT_S)) as client:
        state = FinalState([signed.message for signed in await client.list_revisions()], simulation.ended_rounds, None)
        replay_mode = _select_replay_mode(options, reports)
        replay_matches = None if replay_mode == "none" else False
        bundle_directory = options.output_directory / BUNDLE_DIRECTORY_NAME
        promise = "durability"
        try:
            if replay_mode == "bundle":
                state = await _export_rounds(simulation, client, bundle_directory)
            if replay_mode != "none":
                promise = "determinism"
                await _replay_rounds(simulation, client, bundle_directory if replay_mode == "bundle" else None)
                replay_matches = True
        except CoframeError as error:
            violations.append(Violation(promise, None, str(error)))
    simulation.flush_history()
    summary = Summary(
        genesis_held_out_ratio=simulation.genesis_ratios[0],
        genesis_held_out_ratio_5_step=simulation.genesis_ratios[1],
        rounds=simulation.summaries,
        groups=summarize_groups(observations, reports),
        injected_fault_count=sum(fault.phase == "injected" for fault in observations.faults),
        violations=violations + check_history(observations, state),
        replay_matches=replay_matches,
        replay_mode=replay_mode,
        delta_bytes=4 * get_parameter_count(simulation.ended_rounds[-1].config.model),
        payload_bytes=payload_total // max(1, saved_count),
        uploaded_bytes_per_delta=compute_uploaded_bytes_per_delta(observations),
        stored_bytes_per_delta=stored_bytes,
        coordinator_peak_rss_bytes=peak_rss_bytes,
        node_peak_rss_bytes=node_peak_rss_bytes,
        wrong_nodes=wrong_nodes,
    )
    write_summary(options.output_directory, summary)
    return summary


def _select_replay_mode(options: SimulationOptions, reports: list[RoundReport]) -> ReplayMode:
    if options.replay != "auto":
        return options.replay
    bundle_bytes = sum(blob.size for blob in {blob for report in reports for blob in report.list_blobs()})
    return "bundle" if bundle_bytes < shutil.disk_usage(options.output_directory).free / 2 else "live"


async def _export_rounds(simulation: Simulation, client: PoolClient, directory: Path) -> FinalState:
    await export_bundle(
        client,
        directory,
        [] if simulation.pool is None else [node.blobs_directory for node in simulation.pool.nodes],
        lambda completed, total: simulation.on_progress(StageProgress("export", completed, total)),
        simulation.observations.start.first_round,
    )
    return read_final_state(directory)


async def _replay_rounds(simulation: Simulation, client: PoolClient, bundle_directory: Path | None) -> None:
    def report_progress(completed: int, total: int) -> None:
        simulation.on_progress(StageProgress("replay", completed, total))

    if bundle_directory is not None:
        await replay_bundle(bundle_directory, on_progress=report_progress)
    else:
        await replay_pool(client, on_progress=report_progress, first_round=simulation.observations.start.first_round)


def _start_shard(
    workload: Workload,
    options: SimulationOptions,
    credentials_directory: Path,
    host: str,
    port: int,
    network: EmulatedNetwork | None = None,
) -> AbstractAsyncContextManager[WorkerPool]:
    sites = partition_sites(draw_population(workload), options.shard_count)[options.shard_index]
    return start_workers(workload, sites, options, credentials_directory, format_url(host, port, tls=False), network)


def _run_until_signal(work: Coroutine[Any, Any, T]) -> T:
    """Run ``work``. SIGTERM and SIGHUP cancel it as SIGINT does, so that it stops its processes."""

    async def run_work() -> T:
        task = asyncio.create_task(work)
        if threading.current_thread() is threading.main_thread():
            for signal_number in (signal.SIGTERM, signal.SIGHUP):
                if signal.getsignal(signal_number) is not signal.SIG_IGN:
                    asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        return await task

    # By default structlog writes to standard output, where a client's warning would corrupt the caller's output.
    structlog.configure(logger_factory=lambda *_: structlog.WriteLogger(sys.stderr))
    try:
        return asyncio.run(run_work())
    except asyncio.CancelledError:
        raise CoframeError("the simulation was stopped by a signal") from None

"""The main process of a node. It keeps etcd and the workers running, all in its own process group."""

import asyncio
import fcntl
import math
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NoReturn

import structlog

from coframe.concurrency.processes import build_module_command, build_parent_death_hook, stop_process
from coframe.concurrency.retries import RetryPolicy
from coframe.concurrency.tasks import run_until_first, start_task
from coframe.node.certificates import describe_certificate_warning
from coframe.node.etcd.process import find_etcd_executable
from coframe.node.etcd.quorum import IDLE_POLL_INTERVAL_S
from coframe.node.etcd.replica import MetadataReplica
from coframe.node.etcd.supervisor_state import SupervisorState
from coframe.node.node_directory import NodeDirectory
from coframe.node.pool_founding import serve_founding
from coframe.node.rpc import create_session
from coframe.node.settings import (
    CRASH_LOOP_VARIABLE,
    ROLE_CHANGE_VARIABLE,
    SHORT_RUN_S,
    NodeSettings,
    is_listed,
    load_settings,
)
from coframe.node.start_checks import check_node_files
from coframe.node.startup import prepare_node_directory
from coframe.node.state.node_set import START_ID_VARIABLE
from coframe.node.workers.liveness import (
    BUSY_TIMEOUT_FACTOR,
    HEARTBEAT_DESCRIPTOR_VARIABLE,
    LONG_SILENCE_TIMEOUT_S,
    SILENCE_TIMEOUT_S,
    HeartbeatPipe,
)
from coframe.node.workers.worker import (
    LOG_LEVEL_VARIABLE,
    WORKER_NODE_VARIABLE,
    Main,
    configure_process,
    run_until_signal,
)
from coframe.protocol.errors import CoframeError
from coframe.storage.blobs.status import delete_status_files

API_WORKER_MODULE = "coframe.node.workers.api_worker"
WAITING_WORKER_MODULE = "coframe.node.workers.waiting_worker"
WAITING_WORKER_DELAY_S = 10.0  # Until then the port stays closed, which is the fastest refusal in an ordinary restart.
WORKER_STOP_GRACE_PERIOD_S = 3.0
RESTART_POLICY = RetryPolicy(0.1, 5.0)
STABLE_RUN_S = 10.0  # A worker that ran for this long restarts after the minimum delay.
CERTIFICATE_CHECK_INTERVAL_S = 3600.0

log = structlog.get_logger()


class NodeRunningError(CoframeError):
    pass


@contextmanager
def lock_node_directory(directory: NodeDirectory) -> Iterator[None]:
    """Raise ``NodeRunningError`` if a node is running in ``directory``; otherwise keep any from starting."""
    descriptor = os.open(directory.path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise NodeRunningError(f"a node is already running in {directory.path}") from error
        yield
    finally:
        os.close(descriptor)


def list_worker_commands(directory: NodeDirectory, settings: NodeSettings) -> list[list[str]]:
    path = str(directory.path)
    commands = [["coframe.node.workers.core_worker", path], ["coframe.node.workers.maintenance_worker", path]]
    return commands + [[API_WORKER_MODULE, path, str(index)] for index in range(settings.api_worker_count)]


async def _run_worker(
    command: list[str], environment: dict[str, str], may_serve: asyncio.Event, silence_timeout_s: float
) -> tuple[int | None, float]:
    """Return the worker's exit code, or None if it was killed for its silence, and for how long it served."""
    with HeartbeatPipe() as pipe:
        process = await asyncio.create_subprocess_exec(
            *build_module_command(*command),
            env=environment | {HEARTBEAT_DESCRIPTOR_VARIABLE: str(pipe.write_descriptor)},
            stdin=asyncio.subprocess.PIPE,
            pass_fds=[pipe.write_descriptor],
            preexec_fn=build_parent_death_hook(),
        )
        grace_period_s = 0.0
        try:
            await may_serve.wait()
            started_at, grace_period_s = time.monotonic(), WORKER_STOP_GRACE_PERIOD_S
            if process.stdin is not None:
                with suppress(ConnectionError):
                    process.stdin.write(b"\n")
                    process.stdin.close()
            await run_until_first(process.wait(), pipe.wait_for_silence(process.pid, silence_timeout_s))
            grace_period_s = 0
            return process.returncode, time.monotonic() - started_at
        finally:
            await stop_process(process, grace_period_s)


async def supervise_worker(command: list[str], environment: dict[str, str], may_serve: asyncio.Event) -> NoReturn:
    """Restart the worker when it exits or is silent. That is urgent for an API worker, whose connections stay open."""
    failure_count = silence_count = short_run_count = 0
    first_short_run_at = 0.0
    initial_timeout_s = SILENCE_TIMEOUT_S if command[0] == API_WORKER_MODULE else LONG_SILENCE_TIMEOUT_S
    while True:
        # If the silence has a cause outside the worker, the timeout soon exceeds its duration.
        timeout_s = initial_timeout_s * 2**silence_count
        crash_loop = {CRASH_LOOP_VARIABLE: str(first_short_run_at)} if short_run_count > 1 else {}
        exit_code, duration_s = await _run_worker(command, environment | crash_loop, may_serve, timeout_s)
        short_run_count = short_run_count + 1 if duration_s < SHORT_RUN_S else 0
        if short_run_count == 1:
            first_short_run_at = time.monotonic() - duration_s
        failure_count = 1 if duration_s > STABLE_RUN_S else failure_count + 1
        restart_delay_s = RESTART_POLICY.compute_delay(failure_count)
        if exit_code is None:
            silence_count = 0 if duration_s > 2 * BUSY_TIMEOUT_FACTOR * timeout_s else silence_count + 1
            log.error("worker_silent", worker=command[0], timeout_s=timeout_s, restart_delay_s=restart_delay_s)
        else:
            log.error("worker_exited", worker=command[0], exit_code=exit_code, restart_delay_s=restart_delay_s)
        await asyncio.sleep(restart_delay_s)


def _build_worker_environment(settings: NodeSettings, role_changed_at: float) -> dict[str, str]:
    # With an arena for each thread, glibc keeps about 200 MB of freed memory a node; see journal/data-path.md.
    environment = {"OPENBLAS_NUM_THREADS": "1", "MALLOC_ARENA_MAX": "1", **os.environ}
    environment |= {WORKER_NODE_VARIABLE: str(settings.node_index), LOG_LEVEL_VARIABLE: settings.log_level}
    return environment | {ROLE_CHANGE_VARIABLE: str(role_changed_at)}


async def _serve_wait_reason(state: SupervisorState, environment: dict[str, str]) -> NoReturn:
    """Run the waiting worker while the guard's reason lasts. During a founding, ``serve_founding`` has the port."""

    def get_reason() -> str | None:
        is_waiting = state.member.state == "waiting" and not state.directory.founding_nonce_path.exists()
        return state.quorum_wait_reason if is_waiting else None

    async def wait_for_other_reason(reason: str | None) -> None:
        while get_reason() == reason:
            await asyncio.sleep(IDLE_POLL_INTERVAL_S)

    async def run_waiting_worker(reason: str) -> None:
        await asyncio.sleep(WAITING_WORKER_DELAY_S)
        (may_serve := asyncio.Event()).set()
        await supervise_worker([WAITING_WORKER_MODULE, str(state.directory.path), reason], environment, may_serve)

    while True:
        reason = get_reason()
        await run_until_first(wait_for_other_reason(reason), *([run_waiting_worker(reason)] if reason else []))


async def _run_workers(state: SupervisorState, replica: MetadataReplica, commands: list[list[str]]) -> None:
    """Run the workers that the node's role needs. All old workers have exited before a new one starts."""
    settings = state.settings

    def get_role() -> tuple[int, bool, bool]:
        """Return the worker generation, whether the node serves, and whether it drains."""
        node_set = state.node_set
        is_draining = settings.address in node_set.draining_nodes
        return node_set.worker_generation, is_listed(settings, node_set.serving_nodes), is_draining

    async def wait_for_other_role(role: tuple[int, bool, bool]) -> None:
        await state.changes.wait_until(lambda: get_role() != role)

    async def release_workers(may_serve: asyncio.Event, is_serving: bool, environment: dict[str, str]) -> None:
        if is_serving:
            listeners = serve_founding(state.directory, settings), _serve_wait_reason(state, environment)
            await run_until_first(replica.wait_until_ready(), *listeners)
            log.info("node_serving", api_url=settings.get_api_url(settings.node_index))
        may_serve.set()
        await asyncio.Event().wait()

    draining_commands = [["coframe.node.workers.draining_worker", str(state.directory.path)]]
    role_changed_at = -math.inf
    while True:
        _, is_serving, is_draining = role = get_role()
        may_serve = asyncio.Event()
        role_commands = commands if is_serving else draining_commands if is_draining else []
        environment = _build_worker_environment(settings, role_changed_at) | {START_ID_VARIABLE: state.start_id}
        workers = [supervise_worker(command, environment, may_serve) for command in role_commands]
        await run_until_first(wait_for_other_role(role), release_workers(may_serve, is_serving, environment), *workers)
        role_changed_at = time.monotonic()


async def _warn_about_certificates(directory: NodeDirectory) -> None:
    while True:
        if (warning := describe_certificate_warning(directory)) is not None:
            log.warning("certificate_expiry", problem=warning)
        await asyncio.sleep(CERTIFICATE_CHECK_INTERVAL_S)


async def supervise_node(
    directory: NodeDirectory, settings: NodeSettings, worker_commands: list[list[str]], trust_disk: bool = False
) -> None:
    """Run until cancelled."""
    delete_status_files(directory.blobs_directory)
    ssl_context = directory.create_node_client_context()
    async with create_session(ssl_context) as session:
        state = SupervisorState(directory, settings, ssl_context, session)
        replica = MetadataReplica(state, trust_disk)
        await run_until_first(
            replica.run(),
            _run_workers(state, replica, worker_commands),
            _warn_about_certificates(directory),
        )


def run_node(node_directory: Path, trust_disk: bool = False, found_pool: Main | None = None) -> None:
    """Run a node until SIGTERM or SIGINT. ``found_pool`` runs beside a node that waits for its founding."""
    directory = NodeDirectory(node_directory.absolute())
    settings = load_settings(directory.path)
    configure_process(settings.log_level, node=str(settings.node_index), process="supervisor")
    if settings.node_count > 1:
        find_etcd_executable(settings.etcd.executable)
    check_node_files(directory, settings)
    worker_commands = list_worker_commands(directory, settings)
    with lock_node_directory(directory):
        prepare_node_directory(directory, settings.node_index)
        settings = load_settings(directory.path)  # That may have set an old node set aside.

        async def run_tasks() -> None:
            if found_pool is not None and directory.founding_nonce_path.exists():
                start_task(found_pool())
            await supervise_node(directory, settings, worker_commands, trust_disk)

        asyncio.run(run_until_signal(run_tasks))

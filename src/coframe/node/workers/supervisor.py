"""The main process of a node. It keeps etcd and the workers running, all in its own process group."""

import asyncio
import fcntl
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import structlog

from coframe.concurrency.processes import build_module_command, build_parent_death_hook, stop_process
from coframe.concurrency.tasks import run_until_first
from coframe.node.etcd.member import EtcdMember
from coframe.node.etcd.process import find_etcd_executable
from coframe.node.node_directory import NodeDirectory
from coframe.node.runtime import open_metadata
from coframe.node.settings import NodeSettings, load_settings
from coframe.node.state.initial_records import InitialRecords, import_records
from coframe.node.workers.worker import LOG_LEVEL_VARIABLE, WORKER_NODE_VARIABLE, configure_process, run_until_signal
from coframe.protocol.errors import CoframeError
from coframe.storage.files import PRIVATE_DIRECTORY_MODE, create_directory, fsync_directory, read_message_file

WORKER_STOP_GRACE_PERIOD_S = 3.0
MIN_RESTART_DELAY_S = 0.1
MAX_RESTART_DELAY_S = 5.0
STABLE_RUN_S = 10.0  # A worker that ran for this long restarts after the minimum delay.

log = structlog.get_logger()


@contextmanager
def lock_node_directory(directory: NodeDirectory) -> Iterator[None]:
    """Raise ``CoframeError`` if a node is running in ``directory``; otherwise keep any from starting."""
    descriptor = os.open(directory.path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise CoframeError(f"a node is already running in {directory.path}") from error
        yield
    finally:
        os.close(descriptor)


def list_worker_commands(directory: NodeDirectory, settings: NodeSettings) -> list[list[str]]:
    path = str(directory.path)
    commands = [["coframe.node.workers.core_worker", path], ["coframe.node.workers.maintenance_worker", path]]
    return commands + [
        ["coframe.node.workers.api_worker", path, str(index)] for index in range(settings.api_worker_count)
    ]


async def _supervise_worker(command: list[str], settings: NodeSettings, may_serve: asyncio.Event) -> None:
    # With an arena for each thread, glibc keeps about 200 MB of freed memory a node; see journal/data-path.md.
    environment = {"OPENBLAS_NUM_THREADS": "1", "MALLOC_ARENA_MAX": "1", **os.environ}
    environment |= {WORKER_NODE_VARIABLE: str(settings.node_index), LOG_LEVEL_VARIABLE: settings.log_level}
    restart_delay_s = MIN_RESTART_DELAY_S
    while True:
        process = await asyncio.create_subprocess_exec(
            *build_module_command(*command),
            env=environment,
            stdin=asyncio.subprocess.PIPE,
            preexec_fn=build_parent_death_hook(),
        )
        try:
            await may_serve.wait()
            started_at = time.monotonic()
            if process.stdin is not None:
                with suppress(ConnectionError):
                    process.stdin.write(b"\n")
                    process.stdin.close()
            exit_code = await process.wait()
        finally:
            await stop_process(process, WORKER_STOP_GRACE_PERIOD_S if may_serve.is_set() else 0)
        if time.monotonic() - started_at > STABLE_RUN_S:
            restart_delay_s = MIN_RESTART_DELAY_S
        log.error("worker_exited", worker=command[0], exit_code=exit_code, restart_delay_s=restart_delay_s)
        await asyncio.sleep(restart_delay_s)
        restart_delay_s = min(2 * restart_delay_s, MAX_RESTART_DELAY_S)


async def supervise_node(
    directory: NodeDirectory, settings: NodeSettings, worker_commands: list[list[str]], trust_disk: bool = False
) -> None:
    """Run until cancelled."""
    member = EtcdMember(directory, settings, trust_disk) if settings.node_count > 1 else None
    may_serve = asyncio.Event()

    async def release_workers() -> None:
        if member is not None:
            await member.caught_up.wait()
        if directory.initial_records_path.exists():
            async with open_metadata(directory, settings) as store:
                await import_records(store, read_message_file(directory.initial_records_path, InitialRecords))
        # In this order: a first start may be repeated with an empty store, and then needs the records again.
        for path in (directory.first_start_path, directory.initial_records_path):
            if path.exists():
                path.unlink()
                await asyncio.to_thread(fsync_directory, directory.path)
        log.info("node_serving", api_url=settings.get_api_url(settings.node_index))
        may_serve.set()
        await asyncio.Event().wait()

    workers = [_supervise_worker(command, settings, may_serve) for command in worker_commands]
    await run_until_first(*([member.run()] if member else []), release_workers(), *workers)


def run_node(node_directory: Path, trust_disk: bool = False) -> None:
    """Run a node until SIGTERM or SIGINT."""
    directory = NodeDirectory(node_directory.absolute())
    settings = load_settings(directory.path)
    configure_process(settings.log_level, node=str(settings.node_index), process="supervisor")
    if settings.node_count > 1:
        find_etcd_executable(settings.etcd.executable)
    elif not directory.database_path.exists():
        # An empty database would reissue revision numbers.
        raise CoframeError(f"{directory.database_path} is missing; run `coframe pool restore` with a backup")
    worker_commands = list_worker_commands(directory, settings)
    with lock_node_directory(directory):
        create_directory(directory.data_directory, PRIVATE_DIRECTORY_MODE)
        asyncio.run(run_until_signal(lambda: supervise_node(directory, settings, worker_commands, trust_disk)))

"""Runs all nodes of a pool on this machine, each in its own process group."""

import asyncio
import os
import signal
import subprocess
import time
from collections.abc import Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Self

import aiohttp
import psutil
from msgspec.structs import replace

from coframe.admin.node_certificates import update_node_certificates
from coframe.admin.pool_directory import ADMIN_DIRECTORY_NAME, list_node_directories
from coframe.admin.root_key import get_root_key_path
from coframe.client.credentials import load_credentials
from coframe.client.http_session import create_session
from coframe.client.original_directory import CopiedDirectoryError
from coframe.client.transport import ClientOptions, PoolClient
from coframe.concurrency.processes import build_module_command, build_parent_death_hook, describe_log_tail
from coframe.node.etcd.guard import MemberStatus
from coframe.node.etcd.supervisor_api import fetch_statuses
from coframe.node.keys.key_files import is_awaiting_certificate, read_trust_chain
from coframe.node.node_directory import NodeDirectory, get_node_directory
from coframe.node.settings import is_listed, read_node_set, read_settings, read_settings_file
from coframe.protocol.encoding import decode_message
from coframe.protocol.errors import CoframeError, Reason, RefusalError, UnavailableError
from coframe.protocol.members import PoolIdentity
from coframe.protocol.rounds import Refusal

NODE_COMMAND = build_module_command("coframe", "node", "run")
POLL_INTERVAL_S = 0.025
PAUSE_TIMEOUT_S = 2.0  # A thread that waits for a hung disk takes no signal.
PROBE_TIMEOUT_S = 5.0
READY_TIMEOUT_S = 120.0
STOP_TIMEOUT_S = 10.0


def list_current_nodes(pool_directory: Path) -> list[NodeDirectory]:
    """Return the pool's node directories, without those whose node has moved to another directory and address."""
    directories = list_node_directories(pool_directory)
    node_set = max((read_node_set(directory.path) for directory in directories), key=lambda item: item.generation)
    if not node_set.generation:  # Until the first change, the operator may edit the addresses in each node.toml.
        return directories
    current = [
        directory
        for directory in directories
        if any(is_listed(read_settings_file(directory.path), nodes) for nodes in (node_set.nodes, node_set.target))
    ]
    if not current:
        raise CoframeError(f"every node of {pool_directory} has moved to another address")
    return current


class LocalCluster:
    """``async with`` starts every node, waits until all are ready, and stops them at the end.

    The nodes are killed when the thread that started them ends, so start them from the event loop's thread.
    """

    def __init__(
        self, directory: Path, environment: Mapping[str, str] | None = None, command: Sequence[str] = NODE_COMMAND
    ) -> None:
        self.directory = directory
        self.refresh_settings()
        self._environment = {**os.environ, **(environment or {})}
        self._command = command
        self._processes: dict[int, subprocess.Popen[bytes]] = {}

    def refresh_settings(self) -> None:
        """Follow a change of the serving nodes."""
        # A node that has moved to another address stops following the node set.
        self.settings = read_settings(list_current_nodes(self.directory)[0].path)
        self.node_count = self.settings.node_count

    def _list_required_nodes(self) -> list[int]:
        return [read_settings(directory.path).node_index for directory in list_current_nodes(self.directory)]

    def _list_moved_nodes(self) -> set[int]:
        paths = {directory.path for directory in list_node_directories(self.directory)}
        paths -= {directory.path for directory in list_current_nodes(self.directory)}
        return {read_settings_file(path).node_index for path in paths}

    async def follow_node_set(self) -> list[str]:
        """Start the nodes that have exited or were added, and stop those that were removed. Describe each action."""
        self.refresh_settings()
        required_indices, events = self._list_required_nodes(), []
        for index in self._processes.keys() - required_indices:
            await self.stop_node(index)
            events.append(f"node {index} was removed; stopped it")
        for index in required_indices:
            if self.get_process_id(index) is None:
                cause = "exited; restarted" if index in self._processes else "was added; started"
                self.start_node(index)
                events.append(f"node {index} {cause} it as process {self.get_process_id(index)}")
        with suppress(CoframeError):  # Such as a command that is using the root key. The next call tries again.
            await self.certify_nodes(range(self.node_count))
        return events

    async def __aenter__(self) -> Self:
        try:
            self.start()
            await self.wait_until_ready()
        except BaseException:
            await self.stop()
            raise
        return self

    async def __aexit__(self, *_exception: object) -> None:
        await self.stop()

    def get_node_directory(self, node_index: int) -> NodeDirectory:
        return NodeDirectory(get_node_directory(self.directory, node_index))

    def get_data_directory(self, node_index: int) -> Path:
        return self.get_node_directory(node_index).data_directory

    def get_log_path(self, node_index: int) -> Path:
        return self.directory / f"node-{node_index}.log"

    def get_process_id(self, node_index: int) -> int | None:
        """Return the id of the node's supervisor and process group, or None if the node is not running."""
        process = self._processes.get(node_index)
        return process.pid if process is not None and process.poll() is None else None

    def start(self) -> None:
        for node_index in self._list_required_nodes():
            self.start_node(node_index)

    def start_node(
        self, node_index: int, environment: Mapping[str, str] | None = None, arguments: Sequence[str] = ()
    ) -> None:
        if (process_id := self.get_process_id(node_index)) is not None:
            raise CoframeError(f"node {node_index} is already running as process {process_id}")
        self.kill_node(node_index)  # The children of a supervisor that has exited may still hold its ports.
        with self.get_log_path(node_index).open("ab") as log_file:
            self._processes[node_index] = subprocess.Popen(
                [*self._command, str(get_node_directory(self.directory, node_index)), *arguments],
                env=self._environment | dict(environment or {}),
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                process_group=0,
                preexec_fn=build_parent_death_hook(),
            )

    def _signal_group(self, node_index: int, signal_number: int) -> None:
        if node_index in self._processes:
            with suppress(ProcessLookupError):
                os.killpg(self._processes[node_index].pid, signal_number)

    def pause_node(self, node_index: int) -> None:
        """Return once the node's processes have stopped. Their other threads run until one has taken the signal."""
        self._signal_group(node_index, signal.SIGSTOP)
        process, deadline = self._processes.get(node_index), time.monotonic() + PAUSE_TIMEOUT_S
        while process is not None and _has_running_process(process.pid) and time.monotonic() < deadline:
            time.sleep(0.001)

    def resume_node(self, node_index: int) -> None:
        self._signal_group(node_index, signal.SIGCONT)

    def kill_node(self, node_index: int) -> None:
        """Send SIGKILL to every process of the node, and return once none of them can still write."""
        self._signal_group(node_index, signal.SIGKILL)
        if (process := self._processes.pop(node_index, None)) is not None:
            process.wait()
            while _has_live_process(process.pid):
                time.sleep(0.005)

    async def stop_node(self, node_index: int) -> None:
        """Stop the node in order, as systemd does."""
        if (process_id := self.get_process_id(node_index)) is not None:
            os.kill(process_id, signal.SIGTERM)
            self.resume_node(node_index)
        deadline = time.monotonic() + STOP_TIMEOUT_S
        while self.get_process_id(node_index) is not None and time.monotonic() < deadline:
            await asyncio.sleep(POLL_INTERVAL_S)
        self.kill_node(node_index)

    async def stop(self) -> None:
        """Kill all nodes. Everything that they have acknowledged is durable, so no orderly stop is needed."""
        for node_index in self._processes:
            self._signal_group(node_index, signal.SIGKILL)
        for node_index in list(self._processes):
            self.kill_node(node_index)

    async def restart_nodes(self) -> None:
        """Restart one node at a time, each once all nodes are ready."""
        for node_index in sorted(set(range(self.node_count)) - self._list_moved_nodes()):
            await self.wait_until_ready()
            await self.stop_node(node_index)
            self.start_node(node_index)
        await self.wait_until_ready()

    async def fetch_member_statuses(self) -> list[MemberStatus | None]:
        return await fetch_statuses(self.get_node_directory(0), self.settings.nodes)

    async def find_etcd_leader(self) -> int | None:
        """Return the index of the node whose member led within the last half second, or None."""
        statuses = await self.fetch_member_statuses() if self.node_count > 1 else []
        return next((index for index, status in enumerate(statuses) if status and status.is_leader), None)

    async def _probe_nodes(self, session: aiohttp.ClientSession, node_indices: Collection[int]) -> dict[int, str]:
        """Return why each node that is not ready has failed ``GET /ready``."""

        async def probe_node(node_index: int) -> str | None:
            url = f"{self.settings.get_api_url(node_index)}/ready"
            try:
                async with asyncio.timeout(PROBE_TIMEOUT_S), session.get(url) as response:
                    refusal = None if response.ok else decode_message(await response.read(), Refusal)
            except (aiohttp.ClientError, OSError, RefusalError) as error:
                return str(error) or repr(error)
            # A node that lacks only a certified key is ready for ``certify_nodes``.
            return None if refusal is None or refusal.reason is Reason.NODE_BUSY else refusal.message

        causes = await asyncio.gather(*map(probe_node, node_indices))
        return {index: cause for index, cause in zip(node_indices, causes, strict=True) if cause is not None}

    def _load_identity(self) -> PoolIdentity:
        """The nodes' certificates verify only through the last few API authorities."""
        identity, chain = (
            (directory := self.get_node_directory(0)).load_pool_record().identity,
            read_trust_chain(directory),
        )
        return replace(identity, ca_certificate=chain.key_set.message.api_authority) if chain else identity

    async def wait_until_ready(
        self, node_indices: Iterable[int] | None = None, timeout_s: float = READY_TIMEOUT_S
    ) -> None:
        """Return once each of ``node_indices`` (by default, every node) has answered ``GET /ready``."""
        if node_indices is None:
            node_indices = set(range(self.node_count)) - self._list_moved_nodes()
        pending = dict.fromkeys(node_indices := sorted(node_indices), "")
        deadline = time.monotonic() + timeout_s
        async with create_session(self._load_identity(), None) as session:
            while pending := await self._probe_nodes(session, pending):
                for node_index in pending:
                    if self.get_process_id(node_index) is None:
                        raise self.describe_failure(node_index, "is not running")
                if time.monotonic() > deadline:
                    node_index, cause = min(pending.items())
                    raise self.describe_failure(node_index, f"is not ready after {timeout_s} s ({cause})")
                await asyncio.sleep(POLL_INTERVAL_S)
        while await self.certify_nodes(node_indices):
            if time.monotonic() > deadline:
                raise self.describe_failure(min(node_indices), f"or another has no certified key after {timeout_s} s")
            await asyncio.sleep(POLL_INTERVAL_S)

    async def certify_nodes(self, node_indices: Iterable[int]) -> bool:
        """Certify the keys of added or restored nodes if ``admin/`` has the root key. Return whether any waited."""
        admin_directory = self.directory / ADMIN_DIRECTORY_NAME
        if not (root_key_path := get_root_key_path(admin_directory)).exists() or not any(
            is_awaiting_certificate(self.get_node_directory(index), index) for index in node_indices
        ):
            return False
        credentials = load_credentials(admin_directory).with_node_urls(
            tuple(map(self.settings.get_api_url, range(self.node_count)))
        )
        try:
            async with PoolClient(credentials, ClientOptions(retry_timeout_s=PROBE_TIMEOUT_S)) as client:
                await update_node_certificates(client, root_key_path, min_node_count=self.node_count)
        except CopiedDirectoryError:
            return False  # As without the root key, `pool reconcile` says what is missing.
        except UnavailableError:
            pass
        return True

    def describe_failure(self, node_index: int, problem: str) -> CoframeError:
        return CoframeError(f"node {node_index} {problem}; {describe_log_tail(self.get_log_path(node_index))}")


def list_group_processes(group_ids: Sequence[int | None]) -> list[list[psutil.Process]]:
    """Return the processes of each process group."""
    members: dict[int | None, list[psutil.Process]] = {group_id: [] for group_id in group_ids}
    for process_id in psutil.pids():
        with suppress(OSError, psutil.Error):
            if (group_id := os.getpgid(process_id)) in members:
                members[group_id].append(psutil.Process(process_id))
    return [members[group_id] for group_id in group_ids]


def _has_running_process(group_id: int) -> bool:
    for process in list_group_processes([group_id])[0]:
        with suppress(psutil.Error):
            if process.status() not in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE):
                return True
    return False


def _has_live_process(group_id: int) -> bool:
    for process in list_group_processes([group_id])[0]:
        with suppress(psutil.Error):
            # The main thread becomes a zombie while other threads may still be in a system call.
            if process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
                return True
    return False

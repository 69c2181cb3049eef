"""One run of the etcd server."""

import asyncio
import os
import re
import shutil
import socket
import subprocess
import sys
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Iterable
from contextlib import asynccontextmanager
from functools import cache
from pathlib import Path
from typing import NoReturn, TypeVar

import structlog

from coframe.concurrency.processes import build_parent_death_hook, stop_process
from coframe.concurrency.tasks import run_until_first
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import NodeSettings
from coframe.protocol.errors import CoframeError
from coframe.protocol.nodes import format_url
from coframe.storage.metadata import MAX_OPERATION_COUNT, MAX_TRANSACTION_BYTES

HISTORY_RETENTION_S = 10  # Only a paged read and the start of a watch need earlier revisions.
SNAPSHOT_ENTRY_COUNT = 1000  # Bounds the Raft log in memory, with the 5,000 entries that etcd keeps for slow members.
HEAP_GROWTH_PERCENT = 50  # Between collections. Go's 100 costs 30 MB more; see journal/node-memory.md.
THREAD_COUNT = 1  # A second costs a quarter more CPU time, and helps only at saturation; see journal/metadata-cost.md.
# After each request, Go's monitor thread wakes about 50 times at intervals of 20 µs; see journal/data-centre-cost.md.
TIMER_SLACK_S = 0.002
STOP_GRACE_PERIOD_S = 1.0  # Enough to transfer the leadership.
# 3.3 has no learners. 3.6 reads the members from a database in which 3.5.1 to 3.5.19 leave every promoted learner
# marked as one, and a rejoining node removes learners.
SUPPORTED_VERSIONS = ("3.4", "3.5")
WITHOUT_TLS_1_3_PATTERN = re.compile(r"etcd Version: 3\.5\.[0-7]\b|Go Version: go1\.(1[0-2]|[0-9])\b")
STANDALONE_PEER_SOCKET_NAME = "peer.sock:0"
STANDALONE_HEARTBEAT_INTERVAL_MS = 10

CRASH_PATTERN = re.compile(r'^(panic: |fatal error: |unexpected fault address)|"level":"(panic|fatal)"')

Options = dict[str, object]
T = TypeVar("T")

log = structlog.get_logger()


class EtcdVersionError(CoframeError):
    """The node exits, since no later attempt can succeed with this executable."""


def find_etcd_executable(name: str = "etcd") -> str:
    """Search PATH, then the directory of the Python interpreter."""
    executable = shutil.which(name) or shutil.which(name, path=Path(sys.executable).parent)
    if executable is None:
        raise CoframeError(
            f"a pool of several nodes needs etcd 3.4 or 3.5, but {name!r} is not on PATH; install the Debian package "
            "etcd-server or the conda-forge package etcd, or use one node"
        )
    if (version := read_etcd_version(executable)) not in SUPPORTED_VERSIONS:
        raise CoframeError(
            f"{executable} has version {version}, expected etcd 3.4 or 3.5; install the conda-forge package etcd, "
            "or name another file in [etcd] executable"
        )
    return executable


@cache
def read_etcd_version(executable: str) -> str:
    """Return MAJOR.MINOR. Refuses a build that has no TLS 1.3."""
    result = subprocess.run([executable, "--version"], env=_build_environment(), capture_output=True, text=True)
    if (match := re.search(r"etcd Version: (\d+\.\d+)", result.stdout)) is None:
        output = (result.stdout + result.stderr).strip()[:300]
        raise CoframeError(f"`{executable} --version` printed {output!r}, expected etcd's version")
    if WITHOUT_TLS_1_3_PATTERN.search(result.stdout) and match[1] in SUPPORTED_VERSIONS:
        raise CoframeError(
            f"{executable} has no TLS 1.3; install etcd 3.5.8 or later, the Debian package etcd-server or the "
            "conda-forge package etcd"
        )
    return match[1]


def _build_environment() -> dict[str, str]:
    # ETCD_* variables would conflict with the options, and a proxy variable would divert the traffic between members.
    environment = {name: value for name, value in os.environ.items() if name in ("PATH", "ETCD_UNSUPPORTED_ARCH")}
    return environment | {"GOMAXPROCS": str(THREAD_COUNT), "GOGC": str(HEAP_GROWTH_PERCENT)}


def _list_listen_addresses(bind_host: str) -> list[str]:
    """etcd binds only IP addresses. For 0.0.0.0, Go accepts IPv6 too if the machine has it."""
    return sorted({str(item[4][0]) for item in socket.getaddrinfo(bind_host, None)}) if bind_host else ["0.0.0.0"]


def _build_common_options(directory: NodeDirectory, settings: NodeSettings, state_directory: Path) -> Options:
    # Relative to etcd's working directory. Only the owner can connect, because the umask is 077.
    client_url = f"unix://{directory.etcd_member_socket_path.name}"
    return {
        "name": f"node-{settings.node_index}",
        "data-dir": state_directory,
        "listen-client-urls": client_url,
        "advertise-client-urls": client_url,
        "pre-vote": "true",
        "max-txn-ops": MAX_OPERATION_COUNT,
        "max-request-bytes": 2 * MAX_TRANSACTION_BYTES,
        "logger": "zap",
        "log-level": "info" if settings.log_level == "debug" else "warn",
    }


def build_member_options(
    directory: NodeDirectory, settings: NodeSettings, peer_urls: Iterable[str], new_cluster_token: str | None = None
) -> Options:
    """Return the options of a member of the cluster ``peer_urls``, which exists unless a token is given."""
    address, options = settings.address, _build_common_options(directory, settings, directory.etcd_state_directory)
    names = {url: f"peer-{index}" for index, url in enumerate(peer_urls)} | {address.etcd_peer_url: options["name"]}
    listen_urls = [format_url(host, address.etcd_peer_port) for host in _list_listen_addresses(settings.bind_host)]
    return options | {
        "listen-peer-urls": ",".join(listen_urls),
        "initial-advertise-peer-urls": address.etcd_peer_url,
        "initial-cluster": ",".join(f"{name}={url}" for url, name in names.items()),
        "initial-cluster-state": "new" if new_cluster_token else "existing",
        # The token determines the cluster ID, and members refuse the messages of any other cluster.
        "initial-cluster-token": new_cluster_token or "unused",
        "heartbeat-interval": settings.etcd.heartbeat_interval_ms,
        "election-timeout": settings.etcd.election_timeout_ms,
        # The strict check refuses a learner while any voter is down. rejoin.py keeps the quorum intact instead.
        "strict-reconfig-check": "false",
        "auto-compaction-mode": "periodic",
        "auto-compaction-retention": f"{HISTORY_RETENTION_S}s",
        "snapshot-count": SNAPSHOT_ENTRY_COUNT,
        "max-wals": 2,
        # Revisions and results stay for ever, so at any quota the pool would end. Its disk is the limit.
        "quota-backend-bytes": -1,
        # Behind NAT or with several interfaces, a peer's source address is not the host in its certificate.
        "experimental-peer-skip-client-san-verification": "true",
        "peer-cert-file": directory.node_key_pair_path,
        "peer-key-file": directory.node_key_pair_path,
        "peer-trusted-ca-file": directory.node_ca_path,
        "peer-client-cert-auth": "true",
        # etcd 3.4.23 has no minimum version. This leaves TLS 1.2 only a suite that no node's P-256 key can use.
        "cipher-suites": "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256",
    }


def build_standalone_options(directory: NodeDirectory, settings: NodeSettings, state_directory: Path) -> Options:
    """Return the options of a member without peers. It has no TCP port and no certificate."""
    return _build_common_options(directory, settings, state_directory) | {
        "listen-peer-urls": f"unix://{STANDALONE_PEER_SOCKET_NAME}",
        "heartbeat-interval": STANDALONE_HEARTBEAT_INTERVAL_MS,
        "election-timeout": 5 * STANDALONE_HEARTBEAT_INTERVAL_MS,
    }


class EtcdExitError(CoframeError):
    def __init__(self, exit_code: int, last_lines: list[str], crash_line: str | None = None) -> None:
        """``crash_line`` is the first line of a panic or a fatal error. The last lines are then a stack trace."""
        output = crash_line[:1000] if crash_line else " ".join(last_lines)[-1000:]
        super().__init__(f"etcd exited with code {exit_code}: {output}")
        self.crash_line = crash_line


class EtcdProcess:
    def __init__(self, process: asyncio.subprocess.Process) -> None:
        self._process = process
        self._last_lines: deque[str] = deque(maxlen=2)
        self._crash_line: str | None = None
        self._reader = asyncio.create_task(self._read_output())

    async def _read_output(self) -> None:
        # etcd warns about every failed dial and slow request, many times a second while a peer is down.
        while self._process.stderr is not None and (line := await self._process.stderr.readline()):
            self._last_lines.append(line.decode(errors="replace").strip())
            if self._crash_line is None and CRASH_PATTERN.search(self._last_lines[-1]):
                self._crash_line = self._last_lines[-1]
            log.debug("etcd_output", line=self._last_lines[-1])

    async def run_while_alive(self, *awaitables: Awaitable[T]) -> T:
        """Wait for the first of ``awaitables``. Raises ``EtcdExitError`` if etcd exits before that."""
        return await run_until_first(self._raise_on_exit(), *awaitables)

    async def _raise_on_exit(self) -> NoReturn:
        await asyncio.shield(self._reader)
        raise EtcdExitError(await self._process.wait(), list(self._last_lines), self._crash_line)


@asynccontextmanager
async def run_etcd(executable: str, options: Options, working_directory: Path) -> AsyncIterator[EtcdProcess]:
    process = await asyncio.create_subprocess_exec(
        Path(find_etcd_executable(executable)).absolute(),
        *(f"--{name}={value}" for name, value in options.items()),
        cwd=working_directory,
        umask=0o077,
        env=_build_environment(),
        stdin=asyncio.subprocess.DEVNULL,
        stderr=asyncio.subprocess.PIPE,
        limit=1 << 24,
        preexec_fn=build_parent_death_hook(TIMER_SLACK_S),
    )
    try:
        yield EtcdProcess(process)
    finally:
        await stop_process(process, STOP_GRACE_PERIOD_S)

"""Runs the nodes and the commands of a pool on this machine, through the ``coframe`` program only."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Self

from .client import MemberClient

TIMEOUT_S = 180
MAX_NODE_COUNT = 7
PROGRAM = (sys.executable, "-m", "coframe")

Program = tuple[str, ...]


def print_step(message: str) -> None:
    print(time.strftime("%H:%M:%S"), message, flush=True)


def wait_until(condition: Callable[[], object], description: str, poll_interval_s: float = 0.2) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline:
        with suppress(ConnectionError, FileNotFoundError, json.JSONDecodeError):
            if condition():
                return
        time.sleep(poll_interval_s)
    raise TimeoutError(f"waited {TIMEOUT_S} s for {description}")


class LocalPool:
    """Commands run in ``directory``. Leaving the context kills every process that the instance started."""

    def __init__(self, directory: Path, node_count: int = 3) -> None:
        directory.mkdir(parents=True)
        self.directory = directory.absolute()
        self.pool_directory = self.directory / "pool"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.node_count = node_count

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.kill_processes(*self.processes)

    def list_node_urls(self) -> list[str] | None:
        """None selects the addresses in a member's credentials."""
        return None

    def create_client(self, directory: Path) -> MemberClient:
        return MemberClient(self.directory / directory, self.pool_directory / "api-ca.pem", self.list_node_urls())

    def create_administrator(self) -> MemberClient:
        return self.create_client(self.pool_directory / "admin")

    def get_fault_directory(self, index: int) -> Path:
        return self.directory / f"node-{index}.crash-points"

    def start_process(self, name: str, *arguments: object, program: Program = PROGRAM) -> None:
        environment = os.environ | {
            "COFRAME_CREDENTIALS": str(self.pool_directory / "admin"),
            "COFRAME_CRASH_POINT_DIRECTORY": str(self.directory / f"{name}.crash-points"),
        }
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                [*program, *map(str, arguments)],
                cwd=self.directory,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def run_command(self, *arguments: object, check: bool = True) -> tuple[int, str]:
        """Return the exit code and the output, which ``commands.log`` also receives."""
        log_path = self.directory / "command.log"
        log_path.unlink(missing_ok=True)
        self.start_process("command", *arguments)
        exit_code, output = self.processes["command"].wait(4 * TIMEOUT_S), log_path.read_text()
        del self.processes["command"]
        with (self.directory / "commands.log").open("a") as log:
            print("$", *arguments, f"\n{output}exit code {exit_code}", file=log)
        if check and exit_code:
            raise RuntimeError(f"{arguments} exited with {exit_code}, expected 0: {output}")
        return exit_code, output

    def send_signal(self, name: str, signal_number: int) -> None:
        with suppress(ProcessLookupError):
            os.killpg(self.processes[name].pid, signal_number)

    def kill_processes(self, *names: str) -> None:
        running_names = self.processes.keys() & names
        for name in running_names:
            self.send_signal(name, signal.SIGKILL)
        for name in running_names:
            self.processes.pop(name).wait()
        time.sleep(bool(running_names))  # The other processes of each group release their ports and locks.

    def get_node_program(self, index: int) -> Program:
        return PROGRAM

    def start_nodes(self, indexes: Iterable[int], crash_point: str | None = None, options: Sequence[str] = ()) -> None:
        """Start those that do not run. With ``crash_point``, each stops there."""
        for index in indexes:
            if (name := f"node-{index}") not in self.processes:
                self.arm_crash_point(index, crash_point)
                self.start_process(
                    name, "node", "run", *options, self.pool_directory / name, program=self.get_node_program(index)
                )

    def arm_crash_point(self, index: int, crash_point: str | None) -> None:
        (directory := self.get_fault_directory(index)).mkdir(exist_ok=True)
        for marker in directory.glob("*.reached.*"):
            marker.unlink()
        if crash_point is not None:
            (directory / crash_point).touch()

    def list_stopped_nodes(self) -> list[int]:
        paths = self.directory.glob("node-*.crash-points/*.reached.*")
        return sorted(int(path.parent.stem.removeprefix("node-")) for path in paths)

    def kill_nodes(self, indexes: Iterable[int]) -> None:
        self.kill_processes(*(f"node-{index}" for index in indexes))

    def lose_disks(self, indexes: list[int]) -> None:
        self.kill_nodes(indexes)
        for index in indexes:
            shutil.rmtree(self.pool_directory / f"node-{index}/data")

    def wait_until_ready(self, indexes: Iterable[int]) -> None:
        client, expected = self.create_administrator(), list(indexes)
        wait_until(
            lambda: all(client.send_request("/ready", index)[0] == 200 for index in expected), f"nodes {expected}"
        )

    def wait_until_repaired(self, node_count: int, allows_lost_blobs: bool = False) -> None:
        started_ms = time.time() * 1000

        def is_repaired(index: int) -> bool:
            status = json.loads((self.pool_directory / f"node-{index}/data/blobs/status.json").read_bytes())
            lacks_only_lost_blobs = allows_lost_blobs and status["lost_count"] and not status["missing_blob_count"]
            return bool(
                (status["is_repair_complete"] or lacks_only_lost_blobs) and status["checked_at_ms"] > started_ms
            )

        wait_until(lambda: all(map(is_repaired, range(node_count))), "the repair of all blobs")

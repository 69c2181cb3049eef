"""The faults and the administrator's operations of a campaign.

A step is ``NAME[:TARGET][@CRASH_POINT]``. A fault starts at a random time of a round, or when the first node reaches
``CRASH_POINT``, and lasts until ``heal``. ``TARGET`` is one of:

- a region's name, a node's index, or ``all``
- ``region``: a random one, or that of the node at the crash point. In a pool of one region it equals ``minority``.
- ``node``: a random one, or the node at the crash point
- ``leader``: the node of etcd's leader
- ``minority``: as many random nodes as may fail
"""

import itertools
import os
import random
import re
import shutil
import signal
import subprocess
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

from .access import list_reports
from .network import API_PORT, NamespacePool, get_host, list_link_commands, run_tool
from .pieces import is_recoverable_after_minority_loss, list_intact_pieces, verify_pieces
from .processes import MAX_NODE_COUNT, print_step, wait_until
from .record import list_submission_blobs

MAX_FAULT_DELAY_S = 4
MAX_RESUME_TIME_S = 60
SLEEP_S = 10
LINK_FAULTS = ("partition", "slow-link", "lossy-link")
BYTE_FAULTS = (
    *("wrong-reads", "wrong-writes", "wrong-sends", "wrong-receives", "wrong-messages"),
    *("read-errors", "write-errors"),
)
RESULT_FAULTS = ("wrong-sum", "wrong-verdicts")
REJOIN_POINTS = (
    *("after_lock_acquired", "after_member_removed", "after_log_replaced", "after_learner_added"),
    *("after_learner_started", "after_learner_promoted", "after_member_caught_up"),
)
FOUNDING_POINTS = (
    *("after_records_extracted", "after_founder_started", "after_records_imported", "after_log_completed"),
    "after_founder_acknowledged",
)
RESIZING_POINTS = ("before_node_set_committed", "before_node_set_saved", "after_node_set_saved")

Operation = Callable[[], Iterator[str] | object]


class StepRunner(ABC):
    """A subclass runs the sites. ``regions`` has one letter for each node index, those of later nodes included."""

    def __init__(self, pool: NamespacePool, regions: str, seed: int) -> None:
        self.pool, self.regions, self.generator = pool, regions, random.Random(seed)
        self.rolled_back_rounds: set[int] = set()
        self.damaged_rounds: set[int] = set()  # A minority has kept their reports, but too few pieces of their deltas.
        self.wrong_reply_periods: list[tuple[int, float, float]] = []  # The node's index, and two Unix times.
        self.region_counts = [(0.0, len(set(regions[: pool.node_count])))]  # From each Unix time on.
        self._wrong_nodes: set[int] = set()
        self._faults = ExitStack()
        self._snapshot_node_count = self._snapshot_round = self._backup_round = 0

    @abstractmethod
    def count_finished_rounds(self) -> int:
        """Return the number of the newest round whose result the sites have."""

    def run_steps(self, steps: list[str]) -> Iterator[str]:
        operations = self.build_operations()
        for step in steps:
            name, target, crash_point = re.findall(r"^([^:@]+):?([^@]*)@?(.*)$", step)[0]
            stopped_node = self.wait_for_crash_point(crash_point) if crash_point else None
            if not crash_point and (target or name in ("restart", "snapshot")):
                time.sleep(self.generator.uniform(0, MAX_FAULT_DELAY_S))
            targets = self.select_nodes(target, stopped_node) if target else []
            print_step(f"{step} {targets or ''}")
            result = self.inject_fault(name, targets) if target else operations[name]()
            if isinstance(result, Iterator):
                yield from result
            if crash_point:
                self.resume_stopped_processes(paused_nodes=targets if name == "pause" else [])

    def build_operations(self) -> dict[str, Operation]:
        commands = ("rotate-node-key", "rotate-root-key", "rotate-data-key")
        return {name: partial(self.run_command, f"pool {name}") for name in commands} | {
            "rotate-api-authority": lambda: self.run_command(f"pool rotate-api-authority {self.pool.pool_directory}"),
            "rotate-certificates": lambda: self.run_command(f"pool rotate-certificates {self.pool.pool_directory}"),
            "round": self.wait_for_round,
            "sleep": partial(time.sleep, SLEEP_S),
            "heal": self.heal_faults,
            "end-faults": self.end_faults,
            "pieces": self.check_newest_pieces,
            "restart": self.restart_nodes,
            "interrupt-rejoin": partial(self.lose_disks_in_restart, REJOIN_POINTS),
            "interrupt-founding": partial(self.lose_disks_in_restart, FOUNDING_POINTS),
            "snapshot": self.save_snapshots,
            "rollback": self.install_snapshots,
            "rollback-majority": lambda: self.install_snapshots(self.pool.node_count // 2 + 1),
            "backup": self.save_backup,
            "restore": self.restore_backup,
            "runbook": self.follow_runbook,
            "grow": partial(self.resize_pool, 2),
            "shrink": partial(self.resize_pool, -2),
            "interrupt-grow": partial(self.resize_pool, 2, loses_disks=True),
            "interrupt-shrink": partial(self.resize_pool, -2, loses_disks=True),
            "grow-4": partial(self.resize_pool, 4),
            "shrink-4": partial(self.resize_pool, -4),
            "replace-node": self.replace_node,
            "move-node": partial(self.replace_node, is_moved=True),
            "trust-disk": self.restart_majority,
            "rolling-restart": self.restart_one_by_one,
        }

    def run_command(self, command: str) -> str:
        return self.pool.run_command(*command.split())[1]

    def list_nodes(self) -> list[int]:
        return list(range(self.pool.node_count))

    def select_nodes(self, target: str, stopped_node: int | None) -> list[int]:
        nodes = self.list_nodes()
        first = self.generator.choice(nodes) if stopped_node is None else stopped_node
        if target == "minority" or (target == "region" and len(set(self.regions)) == 1):
            return [first, *self.generator.sample([index for index in nodes if index != first], len(nodes) // 2 - 1)]
        if target == "leader":
            return [max(nodes, key=self.read_election_time)]
        region = self.regions[first] if target == "region" else target
        selected = {"all": nodes, "node": [first]}.get(target) or [
            index for index in nodes if region in (self.regions[index], str(index))
        ]
        if not selected:
            raise ValueError(f"target {target!r} selects none of the nodes {nodes}")
        return selected

    def read_election_time(self, index: int) -> str:
        lines = (self.pool.directory / f"node-{index}.log").read_text().splitlines()
        return max((line.partition('"timestamp"')[2] for line in lines if '"is_leader": true' in line), default="")

    def wait_for_crash_point(self, crash_point: str) -> int:
        paths = [self.pool.get_fault_directory(index) / crash_point for index in self.list_nodes()]
        for path in paths:
            path.touch()
        wait_until(self.pool.list_stopped_nodes, crash_point, poll_interval_s=0.01)
        for path in paths:
            path.unlink(missing_ok=True)
        return self.pool.list_stopped_nodes()[0]

    def resume_stopped_processes(self, paused_nodes: list[int]) -> None:
        time.sleep(0.2)  # A process creates its marker before it stops.
        for index in range(MAX_NODE_COUNT):
            for marker in self.pool.get_fault_directory(index).glob("*.reached.*"):
                marker.unlink()
                if index not in paused_nodes:
                    with suppress(ProcessLookupError):
                        os.kill(int(marker.suffix[1:]), signal.SIGCONT)

    def wait_for_round(self) -> None:
        number = self.count_finished_rounds() + 1
        wait_until(lambda: self.count_finished_rounds() >= number, f"the end of round {number}")

    # Faults

    def inject_fault(self, name: str, targets: list[int]) -> None:
        if name == "old-disk":  # As docs/keys.md says, the disk may precede a rotation of its node's key.
            self._faults.callback(self.run_command, "pool nodes --wait")
        if name in ("kill", "empty-disk", "old-disk"):
            self.pool.kill_nodes(targets)
            self._faults.callback(self.pool.start_nodes, targets)
        for index in targets:
            node_directory = self.pool.pool_directory / f"node-{index}"
            if name == "empty-disk":
                shutil.rmtree(node_directory / "data")
            elif name == "old-disk":
                self.install_snapshot(index)
            elif name == "pause":
                self.pool.send_signal(f"node-{index}", signal.SIGSTOP)
                self._faults.callback(self.pool.send_signal, f"node-{index}", signal.SIGCONT)
            elif name in LINK_FAULTS:
                for command in list_link_commands(name, index, targets):
                    run_tool(command.format(verb="add"))
                    self._faults.callback(run_tool, command.format(verb="delete").partition(" u32 ")[0])
            elif name in (*BYTE_FAULTS, *RESULT_FAULTS):
                self.start_wrong_results(name, index)
            elif name == "corrupt-blobs":
                self.corrupt_files(sorted(node_directory.glob("data/blobs/*-v1/**/*")))
                self._wrong_nodes.add(index)
            elif name == "revoke-key":
                self.run_command(f"pool revoke-node-key --node {index}")
                self._faults.callback(self.run_command, f"pool rotate-node-key --node {index}")
            elif name == "corrupt-metadata":
                self.corrupt_hashes(node_directory / "data/etcd/state/member/snap/db")
            elif name != "kill":
                raise ValueError(f"unknown fault {name!r}")
        if name in ("empty-disk", "old-disk"):
            self.pool.start_nodes(targets)

    def start_wrong_results(self, name: str, index: int) -> None:
        path = self.pool.get_fault_directory(index) / (name.replace("-", "_") if name in RESULT_FAULTS else name)
        path.touch()
        self._wrong_nodes.add(index)
        started_s = time.time()

        def end_fault() -> None:
            if name in BYTE_FAULTS and path.exists():
                print_step(f"node {index} had {path.stat().st_size} {name}")
            path.unlink(missing_ok=True)
            if name in ("wrong-sends", "wrong-messages"):
                self.wrong_reply_periods.append((index, started_s, time.time()))

        self._faults.callback(end_fault)

    def corrupt_files(self, paths: list[Path]) -> None:
        """Invert one byte of each file in place, so that memory maps see it too."""
        for path in paths:
            with suppress(FileNotFoundError, IsADirectoryError), path.open("r+b") as file:
                offset = self.generator.randrange(max(1, path.stat().st_size))
                if data := os.pread(file.fileno(), 1, offset):
                    os.pwrite(file.fileno(), bytes([data[0] ^ 0xFF]), offset)

    def corrupt_hashes(self, path: Path) -> None:
        """Change a digit in a fifth of the file's hashes, keys and signatures. The database's pages stay valid."""
        with path.open("r+b") as file:
            for match in re.finditer(rb'"[0-9a-f]{64,}"', file.read()):
                if self.generator.random() < 0.2:
                    os.pwrite(file.fileno(), b"1" if match[0][1:2] == b"0" else b"0", match.start() + 1)

    def heal_faults(self) -> Iterator[str]:
        """End all faults, and wait until the pool tolerates the loss of any minority again."""
        self._faults.close()
        wait_until(self.are_pieces_intact, "the scrubber", poll_interval_s=2)
        self.wait_for_recovery()
        results = self.pool.create_administrator().get_json("/v1/status")["wrong_results"]
        for result in results:
            if result["node_index"] not in self._wrong_nodes:
                yield f"the pool names a node that never computed wrongly: {result}"

    def end_faults(self) -> None:
        """Unlike ``heal``, this leaves no time to recode what was written during the faults."""
        self._faults.close()
        self.pool.wait_until_ready(self.list_nodes())

    def check_newest_pieces(self) -> Iterator[str]:
        """While nodes are still down or slow, the newest round's deltas must survive the loss of any minority."""
        (report, *_), nodes = (
            list_reports(self.pool.create_administrator(), self.count_finished_rounds()),
            self.list_nodes(),
        )
        inventories = [set(list_intact_pieces(self.pool.pool_directory / f"node-{index}", index)) for index in nodes]
        for blob in itertools.chain.from_iterable(map(list_submission_blobs, report["submissions"])):
            if not is_recoverable_after_minority_loss(blob, inventories):
                yield f"during the fault, the loss of some minority would lose {blob}"

    def are_pieces_intact(self) -> bool:
        """A node reports a complete repair also while it has corrupt pieces that nothing has read."""
        indexes = self._wrong_nodes & set(self.list_nodes())
        pieces = (verify_pieces(self.pool.pool_directory / f"node-{index}", index) for index in indexes)
        return all(is_intact for _, is_intact in itertools.chain.from_iterable(pieces))

    def wait_for_recovery(self) -> None:
        self.pool.wait_until_ready(self.list_nodes())
        self.pool.wait_until_repaired(self.pool.node_count, allows_lost_blobs=bool(self.damaged_rounds))

    # Restarts, rollbacks and restores

    def restart_nodes(self) -> Iterator[str]:
        """Kill all nodes. The pool must resume without a command."""
        self.pool.kill_nodes(self.list_nodes())
        administrator, started_s = self.pool.create_administrator(), time.monotonic()
        self.pool.start_nodes(self.list_nodes())
        wait_until(lambda: administrator.get_json("/v1/status/recovery")["state"] == "serving", "the recovery")
        print_step(f"resumed after {(resume_time_s := time.monotonic() - started_s):.1f} s")
        if resume_time_s > MAX_RESUME_TIME_S:
            yield f"the pool resumed after {resume_time_s:.0f} s, expected at most {MAX_RESUME_TIME_S}"

    def restart_majority(self) -> None:
        """Kill all nodes, and start a majority with ``--trust-disk``. The others stay down until ``heal``."""
        self.stop_for_rollback(self.count_finished_rounds())
        absent_nodes = self.select_nodes("region", None)
        for index in set(self.list_nodes()) - set(absent_nodes):
            self.pool.start_nodes([index], options=["--trust-disk"])
        self.wait_for_round()
        self._faults.callback(self.restart_one_by_one)
        self._faults.callback(self.pool.start_nodes, absent_nodes)

    def restart_one_by_one(self) -> None:
        for index in self.list_nodes():
            self.pool.wait_until_ready(self.list_nodes())
            self.pool.kill_nodes([index])
            self.pool.start_nodes([index])

    def lose_disks_in_restart(self, crash_points: tuple[str, ...]) -> None:
        """At a crash point of a restart, the largest minority loses its disks. Half of the time, all nodes die too."""
        nodes, crash_point = self.list_nodes(), self.generator.choice(crash_points)
        restarted, *lost = self.generator.sample(nodes, 1 + len(nodes) // 2)
        restarting = [restarted] if crash_point in REJOIN_POINTS else nodes
        self.pool.kill_nodes(restarting)
        self.pool.start_nodes(restarting, crash_point)
        self.lose_disks_at_crash_point(crash_point, lost, nodes)
        self.wait_for_recovery()

    def lose_disks_at_crash_point(self, crash_point: str, lost: list[int], nodes: list[int]) -> None:
        wait_until(self.pool.list_stopped_nodes, crash_point)
        killed = nodes if self.generator.random() < 0.5 else lost
        print_step(f"nodes {self.pool.list_stopped_nodes()} are at {crash_point}; {lost=}, {killed=}")
        self.pool.kill_nodes(killed)
        self.pool.lose_disks(lost)
        for index in nodes:
            (self.pool.get_fault_directory(index) / crash_point).unlink(missing_ok=True)
        self.resume_stopped_processes(paused_nodes=[])
        self.pool.start_nodes(nodes)

    def save_snapshots(self) -> None:
        """Copy each node's whole directory, with its keys."""
        self._snapshot_node_count, self._snapshot_round = self.pool.node_count, self.count_finished_rounds()
        shutil.rmtree(snapshots := self.pool.directory / "snapshots", ignore_errors=True)
        snapshots.mkdir()
        names = [f"node-{index}" for index in self.list_nodes()]
        for name in names:
            self.pool.send_signal(name, signal.SIGSTOP)
        time.sleep(0.2)
        subprocess.run(["cp", "-a", *(self.pool.pool_directory / name for name in names), snapshots], check=True)
        for name in names:
            self.pool.send_signal(name, signal.SIGCONT)

    def install_snapshot(self, index: int) -> None:
        shutil.rmtree(directory := self.pool.pool_directory / f"node-{index}", ignore_errors=True)
        subprocess.run(["cp", "-a", self.pool.directory / "snapshots" / directory.name, directory], check=True)

    def stop_for_rollback(self, kept_round: int) -> None:
        """The rounds after ``kept_round`` may lose deltas."""
        self.wait_for_round()
        administrator, number = self.pool.create_administrator(), self.count_finished_rounds() + 1
        wait_until(
            lambda: administrator.get_json("/v1/round")["record"]["message"]["round_number"] >= number, "a round"
        )
        time.sleep(self.generator.uniform(0, MAX_FAULT_DELAY_S - 1))
        self.pool.kill_nodes(range(MAX_NODE_COUNT))
        self.rolled_back_rounds |= set(range(kept_round + 1, self.count_finished_rounds() + 2))

    def install_snapshots(self, count: int | None = None) -> None:
        self.stop_for_rollback(self._snapshot_round)
        if count is not None:
            self.damaged_rounds |= {number for number in self.rolled_back_rounds if number > self._snapshot_round}
        self.pool.node_count = max(self.pool.node_count, self._snapshot_node_count)
        for index in range(count or self._snapshot_node_count):
            self.install_snapshot(index)

    def save_backup(self) -> None:
        self._backup_round = self.count_finished_rounds()
        self.run_command("pool backup backup")

    def restore_backup(self) -> None:
        self.stop_for_rollback(self._backup_round)
        output_directory = self.pool.directory / f"restored-{len(list(self.pool.directory.glob('restored-*')))}"
        self.run_command(f"pool restore backup {self.pool.pool_directory} --output-directory {output_directory}")
        for data_directory in self.pool.pool_directory.glob("node-?/data"):
            shutil.rmtree(data_directory)
        self.pool.pool_directory = output_directory
        self.pool.node_count = len(list(output_directory.glob("node-[0-9]")))

    def follow_runbook(self) -> None:
        self.pool.start_nodes(self.list_nodes())
        print_step(self.run_command("pool reconcile --wait-s 120").strip())

    # Changes of the nodes

    def format_node_options(self, indexes: range) -> str:
        return " ".join(f"--host {get_host(index)}:{API_PORT} --region {self.regions[index]}" for index in indexes)

    def resize_pool(self, difference: int, loses_disks: bool = False) -> None:
        """With ``loses_disks``, a minority of the smaller size loses its disks at a crash point of the change."""
        smaller_count, larger_count = sorted((self.pool.node_count, self.pool.node_count + difference))
        self.region_counts.append((time.time(), len(set(self.regions[:smaller_count]))))
        crash_point = self.generator.choice(RESIZING_POINTS) if loses_disks else None
        for index in self.list_nodes() if crash_point else []:
            self.pool.arm_crash_point(index, crash_point)
        if difference > 0:
            indexes = range(smaller_count, larger_count)
            self.pool.api_ports[smaller_count:] = [API_PORT] * (MAX_NODE_COUNT - smaller_count)
            options = f"--nodes {larger_count} {self.format_node_options(indexes)}"
            self.run_command(f"pool add-node {self.pool.pool_directory} {options}")
            self.pool.start_nodes(indexes, crash_point)
        else:
            self.run_command(f"pool remove-node {self.pool.pool_directory} --nodes {smaller_count}")
        if crash_point:
            lost = self.generator.sample(range(smaller_count), smaller_count // 2)
            self.lose_disks_at_crash_point(crash_point, lost, list(range(larger_count)))
        self.run_command("pool nodes --wait")
        self.pool.node_count += difference
        self.region_counts.append((time.time(), len(set(self.regions[: self.pool.node_count]))))
        self.pool.lose_disks(list(range(self.pool.node_count, larger_count)))

    def replace_node(self, is_moved: bool = False) -> None:
        """With ``is_moved``, the new node has other ports."""
        index, replacement = self.generator.choice(self.list_nodes()), self.pool.directory / "replacement"
        self.pool.lose_disks([index])
        self.pool.api_ports[index] += 10 * is_moved
        options = (
            f"--output-directory {replacement}" + f" --host {get_host(index)}:{self.pool.api_ports[index]}" * is_moved
        )
        self.run_command(f"pool replace-node {self.pool.pool_directory} {index} {options}")
        shutil.rmtree(directory := self.pool.pool_directory / f"node-{index}")
        replacement.rename(directory)
        self.pool.start_nodes([index])
        self.run_command("pool nodes --wait")

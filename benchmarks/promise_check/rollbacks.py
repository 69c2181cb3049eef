"""Rollbacks, power failures and restores of all nodes, combined with key, member and node changes.

Three site programs train throughout. A thread records the heads and receipts that each node returns.
"""

import json
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path

from .access import list_reports
from .client import MemberClient
from .formats import Json
from .processes import NEW_PROGRAM, LocalPool, print_step, wait_until
from .record import list_accepted, list_accepted_hashes
from .scenarios import PUBLIC_EPISODES, SITE_EPISODES, check_command

MAX_RESUME_TIME_S = 30
POOL_OPTIONS = "--config pool.toml --quorum 2 --local-steps 100 --interval-s 0 --deadline-s 30"
POOL_FILE = "[node]\napi_worker_count = 1\nevaluator_thread_count = 1\n"


class RecordedPool:
    def __init__(self, pool: LocalPool, logs: Path, node_count: int, first_port: int) -> None:
        self.pool, self.node_count, self.first_port = pool, node_count, first_port
        self.heads: list[Json] = []  # Each change, in the order of the replies.
        self.receipts: set[tuple[str, int, str]] = set()  # The site, the round and the commitment hash.
        self.refused_clients: list[MemberClient] = []
        self.snapshot_node_count = node_count
        self.generator = random.Random(first_port)
        (pool.directory / "pool.toml").write_text(POOL_FILE)
        log_options = f"--public-logs {logs} --episodes {PUBLIC_EPISODES}"
        self.run_command(f"pool init pool {POOL_OPTIONS} {log_options} {self.format_hosts(range(node_count))}")
        pool.start_nodes(range(node_count))
        self.run_command("pool pause")
        for name, episode in SITE_EPISODES.items():
            self.join_member(name, "site", f"--data {logs} --episodes {episode} --min-transition-count 0")
        self.start_sites()
        self.run_command("pool resume")
        threading.Thread(target=self.record_replies, daemon=True).start()
        self.wait_for_revisions(1)

    def run_command(self, command: str) -> str:
        return self.pool.run_command(*command.split())[1]

    def format_hosts(self, indexes: range) -> str:
        return " ".join(f"--host 127.0.0.1:{self.first_port + 5 * index}" for index in indexes)

    def join_member(self, name: str, role: str, options: str = "") -> None:
        self.run_command(f"pool enroll {name} --role {role}")
        (invitation,) = self.pool.directory.glob(f"invitations/{name}-*.json")
        self.run_command(f"site join {invitation} -d {name} {options}")

    def start_sites(self) -> None:
        for name in SITE_EPISODES.keys() - self.pool.processes.keys():
            self.pool.start_process(name, "site", "run", "-d", name, program=("nice", *NEW_PROGRAM))

    def create_client(self, name: str) -> MemberClient:
        return MemberClient(self.pool.directory / name, self.pool.pool_directory / "api-ca.pem")

    def create_administrator(self) -> MemberClient:
        return MemberClient(self.pool.pool_directory / "admin", self.pool.pool_directory / "api-ca.pem")

    def record_replies(self) -> None:
        while True:
            for offset, name in enumerate(SITE_EPISODES):
                time.sleep(0.3)
                with suppress(OSError):  # A step is replacing the site's directory.
                    client = self.create_client(name)
                    self.record_node(client, (offset + len(self.heads)) % len(client.node_urls))

    def record_node(self, client: MemberClient, node_index: int) -> None:
        status, body = client.send_request("/v1/head", node_index)
        if status == 200 and [head := json.loads(body)["message"]] != self.heads[-1:]:
            self.heads.append(head)
        status, body = client.send_request("/v1/round", node_index)
        if status == 200 and (record := json.loads(body)["record"]):
            number = record["message"]["round_number"]
            status, body = client.send_request(f"/v1/rounds/{number}/submission", node_index)
            if status == 200 and (receipt := json.loads(body)["receipt"]):
                self.receipts.add((client.name, number, receipt["message"]["commitment_hash"]))

    def get_head_number(self) -> int:
        return int(self.heads[-1]["number"]) if self.heads else 0

    def wait_for_revisions(self, count: int) -> None:
        expected = self.get_head_number() + count
        wait_until(lambda: self.get_head_number() >= expected, f"revision {expected}")

    def save_snapshots(self) -> None:
        """Copy each node's whole directory, with its keys."""
        self.snapshot_node_count, snapshots = self.node_count, self.pool.directory / "snapshots"
        shutil.rmtree(snapshots, ignore_errors=True)
        snapshots.mkdir()
        names = [f"node-{index}" for index in range(self.node_count)]
        for name in names:
            self.pool.send_signal(name, signal.SIGSTOP)
        time.sleep(0.2)
        subprocess.run(["cp", "-a", *(self.pool.pool_directory / name for name in names), snapshots], check=True)
        for name in names:
            self.pool.send_signal(name, signal.SIGCONT)

    def kill_nodes(self) -> None:
        self.pool.kill_nodes(range(7))

    def install_snapshots(self, count: int | None = None) -> None:
        self.kill_nodes()
        self.node_count = max(self.node_count, self.snapshot_node_count)
        for index in range(count or self.snapshot_node_count):
            shutil.rmtree(directory := self.pool.pool_directory / f"node-{index}", ignore_errors=True)
            subprocess.run(["cp", "-a", self.pool.directory / "snapshots" / directory.name, directory], check=True)

    def restore_backup(self) -> None:
        self.kill_nodes()
        output_directory = self.pool.directory / f"restored-{len(list(self.pool.directory.glob('restored-*')))}"
        self.run_command(f"pool restore backup {self.pool.pool_directory} --output-directory {output_directory}")
        self.pool.pool_directory = output_directory
        self.node_count = len(list(output_directory.glob("node-[0-9]")))

    def follow_runbook(self) -> None:
        self.pool.start_nodes(range(self.node_count))
        print_step(self.run_command("pool reconcile --wait-s 120").strip())

    def restart_nodes(self) -> Iterator[str]:
        """Kill all nodes at a random time of a round. The pool must resume without a command."""
        time.sleep(self.generator.uniform(0, 6))
        self.kill_nodes()
        administrator, started_s = self.create_administrator(), time.monotonic()
        self.pool.start_nodes(range(self.node_count))
        wait_until(lambda: administrator.get_json("/v1/status/recovery")["state"] == "serving", "the recovery")
        print_step(f"resumed after {(resume_time_s := time.monotonic() - started_s):.1f} s")
        if resume_time_s > MAX_RESUME_TIME_S:
            yield f"the pool resumed after {resume_time_s:.0f} s, expected at most {MAX_RESUME_TIME_S}"

    def resize_pool(self, difference: int) -> None:
        indexes = range(self.node_count, self.node_count + difference)
        command = "add-node" if difference > 0 else "remove-node"
        self.run_command(f"pool {command} {self.pool.pool_directory} {self.format_hosts(indexes)}")
        self.pool.start_nodes(indexes)
        self.run_command("pool nodes --wait")
        self.node_count += difference
        self.pool.kill_nodes(range(self.node_count, 7))

    def rotate_member_key(self, name: str) -> None:
        self.refused_clients.append(self.create_client(name))
        self.run_command(f"site rotate-key -d {name}")

    def revoke_auditor(self) -> None:
        self.run_command("pool revoke auditor")
        self.refused_clients.append(self.create_client("auditor"))

    def save_site(self) -> None:
        self.pool.kill_processes("west")
        shutil.copytree(self.pool.directory / "west", self.pool.directory / "west.snapshot")
        self.start_sites()

    def roll_back_site(self) -> None:
        self.pool.kill_processes("west")
        shutil.rmtree(self.pool.directory / "west")
        (self.pool.directory / "west.snapshot").rename(self.pool.directory / "west")
        self.start_sites()

    def delete_site_log(self) -> None:
        self.pool.kill_processes("west")
        (self.pool.directory / "west/.coframe-site-log.json").unlink()
        self.start_sites()

    def abandon_sites(self) -> None:
        """Only what the discontinuity names is exempt from the checks."""
        self.run_command("pool reconcile --abandon-sites --wait-s 5")
        kept = self.create_administrator().get_json("/v1/discontinuities")[-1]["message"]
        self.heads = [head for head in self.heads if head["number"] <= kept["revision"]]
        self.receipts = {receipt for receipt in self.receipts if receipt[1] < kept["round_number"]}

    def check_record(self) -> Iterator[str]:
        """All three sites must get a delta accepted, and the pool must contradict none of its earlier replies."""
        self.wait_for_revisions(2)
        heads, receipts = list(self.heads), set(self.receipts)
        self.wait_for_revisions(1)
        administrator = self.create_administrator()
        chain = [item["message"] for item in administrator.get_json("/v1/revisions?start=0&limit=1000")]
        yield from (f"revision {head['number']} was replaced" for head in heads if head not in chain)
        if (numbers := [head["number"] for head in heads]) != sorted(numbers):
            yield f"the heads moved backward: {numbers}"
        reports = list_reports(administrator)
        yield from check_receipts(receipts, reports)
        if len(list_accepted(reports[-1])) + len(list_accepted(reports[-2])) < 2 * len(SITE_EPISODES) - 1:
            yield f"a site has no accepted delta in rounds {len(reports) - 1} and {len(reports)}"
        yield from (f"a site has saved {path}" for path in self.pool.directory.glob("*/evidence/*"))
        for number, report in enumerate(reports, 1):
            if report["standings"]:
                yield f"round {number} penalizes an honest site: {report['standings']}"
        for client in self.refused_clients:
            if (status := client.send_request("/v1/head")[0]) not in (0, 401):
                yield f"a revoked or replaced key of {client.name} got {status}, expected 401"

    def build_steps(self) -> dict[str, Callable[[], Iterator[str] | str | None]]:
        return {
            "snapshot": self.save_snapshots,
            "rollback": self.install_snapshots,
            "rollback-majority": lambda: self.install_snapshots(self.node_count // 2 + 1),
            "backup": partial(self.run_command, "pool backup backup"),
            "restore": self.restore_backup,
            "runbook": self.follow_runbook,
            "restart": self.restart_nodes,
            "round": partial(self.wait_for_revisions, 1),
            "check": self.check_record,
            "replay": partial(check_command, self.pool, "replay --allow-lost-rounds"),
            "grow": partial(self.resize_pool, 2),
            "shrink": partial(self.resize_pool, -2),
            "rotate-node-key": partial(self.run_command, "pool rotate-node-key"),
            "rotate-root-key": partial(self.run_command, "pool rotate-root-key"),
            "rotate-data-key": partial(self.run_command, "pool rotate-data-key"),
            "rotate-api-authority": lambda: self.run_command(f"pool rotate-api-authority {self.pool.pool_directory}"),
            "rotate-certificates": lambda: self.run_command(f"pool rotate-certificates {self.pool.pool_directory}"),
            "rotate-administrator-key": partial(self.run_command, "pool rotate-key"),
            "rotate-site-key": partial(self.rotate_member_key, "north"),
            "enroll-auditor": partial(self.join_member, "auditor", "auditor"),
            "revoke-auditor": self.revoke_auditor,
            "snapshot-site": self.save_site,
            "rollback-site": self.roll_back_site,
            "delete-site-log": self.delete_site_log,
            "stop-sites": partial(self.pool.kill_processes, *SITE_EPISODES),
            "start-sites": self.start_sites,
            "start-nodes": lambda: self.pool.start_nodes(range(self.node_count)),
            "abandon-sites": self.abandon_sites,
        }


def check_receipts(receipts: set[tuple[str, int, str]], reports: list[Json]) -> Iterator[str]:
    for name, number, commitment_hash in sorted(receipts):
        report = reports[number - 1]
        is_lost = (report["skip"] or {}).get("reason") == "round_lost"
        if not is_lost and commitment_hash not in list_accepted_hashes(report):
            refusals = [item["verdict"]["refusal"] for item in report["submissions"]]
            yield f"round {number} has not accepted the delta of {name}, which has a receipt: {refusals}"


def check_rollbacks(pool: LocalPool, logs: Path, node_count: int, first_port: int, names: list[str]) -> Iterator[str]:
    steps = RecordedPool(pool, logs, node_count, first_port).build_steps()
    for name in names:
        print_step(name)
        if isinstance(violations := steps[name](), Iterator):
            yield from violations

"""Runs steps while three ``coframe site run`` programs train. A thread records the heads and receipts of each node.

Unlike simulated sites, these have key files, can be stopped, and outlive a change of the administrator's key.
"""

import json
import shutil
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path

from .access import list_reports
from .client import MemberClient
from .forgeries import check_stolen_region
from .formats import Json
from .network import NamespacePool
from .processes import wait_until
from .record import list_accepted, list_accepted_hashes
from .scenarios import SITE_NAMES, check_command, join_member
from .steps import Operation, StepRunner
from .succession import is_lost

POOL_OPTIONS = "--config pool.toml --quorum 2 --local-steps 100 --interval-s 0 --deadline-s 40"
POOL_FILE = "[node]\napi_worker_count = 1\nevaluator_thread_count = 1\n"


class SitePrograms(StepRunner):
    def __init__(self, pool: NamespacePool, regions: str, seed: int) -> None:
        super().__init__(pool, regions, seed)
        self.heads: list[Json] = []  # Each change, in the order of the replies.
        self.receipts: set[tuple[str, int, str]] = set()  # The site, the round and the commitment hash.
        self.refused_clients: list[MemberClient] = []
        self._finished_round_count = 0
        self._recording_lock = threading.Lock()
        (pool.directory / "pool.toml").write_text(POOL_FILE)
        self.run_command(f"pool init pool {POOL_OPTIONS} {self.format_node_options(range(pool.node_count))}")
        pool.start_nodes(self.list_nodes())
        self.run_command("pool pause")
        for name in SITE_NAMES:
            join_member(pool, name, "site")
        self.start_sites()
        self.run_command("pool resume")
        threading.Thread(target=self.record_replies, daemon=True).start()
        self.wait_for_revisions(1)

    def count_finished_rounds(self) -> int:
        return self._finished_round_count

    def build_operations(self) -> dict[str, Operation]:
        return super().build_operations() | {
            "check": self.check_record,
            "stolen-region": self.check_stolen_region,
            "rotate-administrator-key": partial(self.run_command, "pool rotate-key"),
            "rotate-site-key": partial(self.rotate_member_key, "north"),
            "enroll-auditor": partial(join_member, self.pool, "auditor", "auditor"),
            "revoke-auditor": self.revoke_auditor,
            "snapshot-site": self.save_site,
            "rollback-site": self.roll_back_site,
            "delete-site-log": self.delete_site_log,
            "stop-sites": partial(self.pool.kill_processes, *SITE_NAMES),
            "start-sites": self.start_sites,
            "start-nodes": lambda: self.pool.start_nodes(self.list_nodes()),
            "abandon-sites": self.abandon_sites,
        }

    def start_wrong_results(self, name: str, index: int) -> None:
        with self._recording_lock:  # The record must not get one of the wrong replies.
            super().start_wrong_results(name, index)

    def start_sites(self) -> None:
        for name in set(SITE_NAMES) - self.pool.processes.keys():
            self.pool.start_process(name, "site", "run", "-d", name)

    def record_replies(self) -> None:
        while True:
            for offset, name in enumerate(SITE_NAMES):
                time.sleep(0.3)
                with self._recording_lock, suppress(OSError):  # A step may be replacing the site's directory.
                    client = self.pool.create_client(Path(name))
                    self.record_node(client, (offset + int(time.monotonic())) % len(client.node_urls))

    def record_node(self, client: MemberClient, node_index: int) -> None:
        if (self.pool.get_fault_directory(node_index) / "wrong-messages").exists():
            return
        status, body = client.send_request("/v1/head", node_index)
        if status != 200:
            return
        if [head := json.loads(body)["message"]] != self.heads[-1:]:
            self.heads.append(head)
        status, body = client.send_request("/v1/round", node_index)
        if status == 200 and (record := (reply := json.loads(body))["record"]):
            number = record["message"]["round_number"]
            self._finished_round_count = number - (reply["phase"] != "ended")
            status, body = client.send_request(f"/v1/rounds/{number}/submission", node_index)
            if status == 200 and (receipt := json.loads(body)["receipt"]):
                self.receipts.add((client.name, number, receipt["message"]["commitment_hash"]))

    def get_head_number(self) -> int:
        return int(self.heads[-1]["number"]) if self.heads else 0

    def wait_for_revisions(self, count: int) -> None:
        expected = self.get_head_number() + count
        wait_until(lambda: self.get_head_number() >= expected, f"revision {expected}")

    def rotate_member_key(self, name: str) -> None:
        self.refused_clients.append(self.pool.create_client(Path(name)))
        self.run_command(f"site rotate-key -d {name}")

    def revoke_auditor(self) -> None:
        self.run_command("pool revoke auditor")
        self.refused_clients.append(self.pool.create_client(Path("auditor")))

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

    def check_stolen_region(self) -> Iterator[str]:
        self.save_site()
        self.wait_for_revisions(2)
        stolen_nodes = self.select_nodes("a", None)
        yield from check_stolen_region(self.pool, self.pool.directory / "west.snapshot", stolen_nodes)
        shutil.rmtree(self.pool.directory / "west.snapshot")

    def abandon_sites(self) -> None:
        """Only what the discontinuity names is exempt from the checks."""
        self.run_command("pool reconcile --abandon-sites --no-other-disks --wait-s 5")
        kept = self.pool.create_administrator().get_json("/v1/discontinuities")[-1]["message"]
        self.heads = [head for head in self.heads if head["number"] <= kept["revision"]]
        self.receipts = {receipt for receipt in self.receipts if receipt[1] < kept["round_number"]}

    def check_record(self) -> Iterator[str]:
        """All three sites must get a delta accepted, and the pool must contradict none of its earlier replies."""
        self.wait_for_revisions(2)
        heads, receipts = list(self.heads), set(self.receipts)
        self.wait_for_revisions(1)
        administrator = self.pool.create_administrator()
        chain = [item["message"] for item in administrator.get_json("/v1/revisions?start=0&limit=1000")]
        reports = list_reports(administrator)
        yield from check_heads(heads, chain)
        yield from check_reports(receipts, reports, self.rolled_back_rounds)
        yield from (f"a site has saved {path}" for path in self.pool.directory.glob("*/evidence/*"))
        for client in self.refused_clients:
            client.trust_authority(self.pool.pool_directory / "api-ca.pem")
            if (status := client.send_request("/v1/head")[0]) != 401:
                yield f"a revoked or replaced key of {client.name} got {status}, expected 401"

    def finish_campaign(self) -> Iterator[str]:
        yield from self.heal_faults()
        yield from self.check_record()
        self.pool.kill_processes(*SITE_NAMES)
        for credentials in (self.pool.pool_directory / "admin", "east"):
            yield from check_command(self.pool, f"replay -c {credentials} --allow-lost-rounds")


def check_heads(heads: list[Json], chain: list[Json]) -> Iterator[str]:
    yield from (f"revision {head['number']} was replaced" for head in heads if head not in chain)
    if (numbers := [head["number"] for head in heads]) != sorted(numbers):
        yield f"the heads moved backward: {numbers}"


def check_reports(receipts: set[tuple[str, int, str]], reports: list[Json], rolled_back: set[int]) -> Iterator[str]:
    for name, number, commitment_hash in sorted(receipts):
        if not is_lost(report := reports[number - 1]) and commitment_hash not in list_accepted_hashes(report):
            refusals = [item["verdict"]["refusal"] for item in report["submissions"]]
            yield f"round {number} has not accepted the delta of {name}, which has a receipt: {refusals}"
    if len(list_accepted(reports[-1])) + len(list_accepted(reports[-2])) < 2 * len(SITE_NAMES) - 1:
        yield f"a site has no accepted delta in rounds {len(reports) - 1} and {len(reports)}"
    for number, report in enumerate(reports, 1):
        if is_lost(report) and number not in rolled_back:
            yield f"round {number} is lost, but a majority of the disks had it"
        if report["standings"]:
            yield f"round {number} penalizes an honest site: {report['standings']}"

"""A pool of three nodes whose rounds a scenario opens one at a time.

Momentum is 0 for fewer than six sites, so eight real site programs train on synthetic logs.
"""

import itertools
from collections.abc import Iterator
from contextlib import contextmanager

from .access import check_readers, list_reports
from .client import MemberClient
from .formats import Json, encode_message
from .processes import LocalPool, print_step, wait_until
from .record import list_accepted
from .scenarios import ALL_NODES, check_command, check_recovery, join_member
from .succession import check_starts

SITE_NAMES = [f"site-{index}" for index in range(8)]
POOL_FILE = """
node_count = 3
[rounds]
{quorum_setting}
interval_s = 0
deadline_s = 300
[recipe]
local_steps = 100
[node]
api_worker_count = 1
[node.storage]
archive_url = "{archive}"
local_round_count = 0
retention_round_count = 3
"""


class SteppedPool:
    """Opens one round at a time, and has an auditor replay it. The sites keep running."""

    def __init__(self, pool: LocalPool, quorum_setting: str = "quorum = 8") -> None:
        self.pool, self.archive = pool, pool.directory / "archive"
        self.reverts: dict[int, int] = {}
        self.expected_accepted_count = len(SITE_NAMES)
        (self.archive / "v1").mkdir(parents=True)
        (pool.directory / "pool.toml").write_text(POOL_FILE.format(archive=self.archive, quorum_setting=quorum_setting))
        pool.run_command("pool", "init", "pool", "--config", "pool.toml")
        pool.start_nodes(ALL_NODES)
        pool.wait_until_ready(ALL_NODES)
        self.set_last_round(0)
        for name in ("auditor", *SITE_NAMES):
            join_member(pool, name, "auditor" if name == "auditor" else "site")
        self.start_sites()

    def start_sites(self) -> None:
        for name in set(SITE_NAMES) - self.pool.processes.keys():
            self.pool.start_process(name, "site", "run", "-d", name)

    def set_last_round(self, number: int) -> None:
        administrator = self.pool.create_administrator()
        body = encode_message(administrator.get_json("/v1/admin/settings") | {"last_round": number})
        nodes = itertools.cycle(ALL_NODES)
        target = f"/v1/admin/settings?after={administrator.get_json('/v1/admin/request-hash')}"
        wait_until(lambda: administrator.send_request(target, next(nodes), "PUT", body)[0] == 200, "PUT")

    def count_ended_rounds(self) -> int:
        return len(self.pool.create_administrator().get_json("/v1/results?start=1&limit=1000"))

    def open_round(self) -> int:
        administrator, number = self.pool.create_administrator(), self.count_ended_rounds() + 1
        if (target := administrator.get_json("/v1/admin/settings")["revert_to"]) is not None:
            self.reverts[number] = target
        self.set_last_round(number)
        wait_until(lambda: administrator.get_json(f"/v1/round?after={number - 1}")["phase"] != "ended", "the opening")
        return number

    def finish_round(self, number: int, *outcomes: str) -> Iterator[str]:
        """Each of ``outcomes`` is ``published`` or the reason of a skip."""
        wait_until(lambda: self.count_ended_rounds() >= number, f"the end of round {number}")
        report = self.get_report(number)
        record, outcome = report["record"], (report["skip"] or {"reason": "published"})["reason"]
        print_step(
            f"round {number}: {outcome}, {len(list_accepted(report))} accepted, base {record['base_revision']}, best "
            f"{report['best_revision']}, momentum {'previous_update' in record}, "
            f"reverts {record['history'].get('revert_count', 0)}"
        )
        is_complete = len(list_accepted(report)) == self.expected_accepted_count
        if outcome not in outcomes or not (is_complete or outcome in ("round_aborted", "below_quorum")):
            yield f"round {number} is {outcome}: {[item['verdict']['refusal'] for item in report['submissions']]}"
        yield from check_command(self.pool, f"replay -c auditor --first-round {number}")

    def run_round(self, *outcomes: str) -> Iterator[str]:
        yield from self.finish_round(self.open_round(), *(outcomes or ["published"]))

    def get_report(self, number: int) -> Json:
        return list_reports(self.pool.create_administrator(), number)[0]

    def wait_for_eviction(self) -> None:
        submissions = "node-*/data/blobs/pieces-v1/submission/*/*"
        wait_until(lambda: not any(self.pool.pool_directory.glob(submissions)), "the eviction of all submissions")
        self.pool.wait_until_repaired(len(ALL_NODES))

    @contextmanager
    def remove_archive(self) -> Iterator[None]:
        self.wait_for_eviction()
        hidden = self.archive.rename(self.archive.with_name("unmounted"))
        self.archive.touch()  # Every path below it now fails.
        yield
        self.archive.unlink()
        hidden.rename(self.archive)

    def restart_with_lost_disk(self, index: int) -> None:
        """Kill all nodes, so that no process has a blob in memory."""
        self.pool.kill_nodes(ALL_NODES)
        self.pool.lose_disks([index])
        self.pool.start_nodes(ALL_NODES)
        self.pool.wait_until_ready(ALL_NODES)

    def restore(self, backup_name: str) -> Iterator[str]:
        pool = self.pool
        head = pool.create_administrator().get_json("/v1/head")
        pool.kill_nodes(ALL_NODES)
        output_directory = pool.directory / f"restored-{len(list(pool.directory.glob('restored-*')))}"
        pool.run_command("pool", "restore", backup_name, pool.pool_directory, "--output-directory", output_directory)
        pool.pool_directory = output_directory
        pool.start_nodes(ALL_NODES)
        pool.wait_until_ready(ALL_NODES)
        yield from check_recovery(pool, head)

    def check_history(self) -> Iterator[str]:
        administrator = self.pool.create_administrator()
        reports = dict(enumerate(list_reports(administrator), 1))
        yield from check_starts(reports, administrator.get_json("/v1/revisions?start=0&limit=1000"), self.reverts)
        if sum("previous_update" in report["record"] for report in reports.values()) < 2:
            yield "fewer than 2 rounds had momentum, so the scenario checked nothing"
        yield from check_readers(MemberClient(self.pool.directory / SITE_NAMES[0]), administrator, len(reports))
        for name in SITE_NAMES:
            if self.pool.processes[name].poll() is not None or any(self.pool.directory.glob(f"{name}/evidence/*")):
                yield f"{name} has exited, or has saved evidence against the pool"

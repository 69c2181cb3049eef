"""``coframe site run`` is killed at every durable write and in every request of a round, and then restarted."""

import asyncio
import itertools
import signal

import pytest

from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.encoding import hash_bytes
from coframe.site.evidence import load_evidence
from coframe.site.state import read_history, read_state
from coframe.site.work_directory import get_work_directory
from tests.site.mock_pool import wait_until
from tests.site.site_process import start_site

REQUEST_POINTS = [
    "download_record",
    "download_revision",
    "round",
    "commitment",
    "upload",
    "saved",
    "answer_0",
    "answer_1",
    "answer_2",
    "outcome",
]


class CrashHarness:
    def __init__(self, pool, directory):
        self.pool = pool
        self.directory = directory
        self.process = None
        self.head_numbers = []

    async def start_process(self, fatal_fsync_index=None):
        self.process = await asyncio.to_thread(start_site, self.directory, fatal_fsync_index)

    def kill_process(self):
        self.process.kill()
        self.process.join()
        head = read_state(self.directory).head
        self.head_numbers.append(-1 if head is None else head.message.number)

    def advance_round(self):
        """End the round once it is audited. Return whether the site has finished it."""
        number = len(self.pool.records)
        if self.pool.is_audited(number) and number not in self.pool.results:
            self.pool.end_round()
        entries = read_history(self.directory).entries
        return entries and entries[-1].round_number == number and read_state(self.directory).pending is None

    async def run_round(self, fatal_fsync_index=None):
        """Run one round with at most one restart. Return whether the first process was killed."""
        self.pool.open_round()
        await self.start_process(fatal_fsync_index)
        await wait_until(lambda: self.advance_round() or not self.process.is_alive())
        was_killed = not self.process.is_alive()
        if was_killed:
            assert self.process.exitcode == -signal.SIGKILL
            self.kill_process()
            await self.start_process()
            await wait_until(self.advance_round)
        self.kill_process()
        return was_killed

    def check_promises(self):
        pool, rounds = self.pool, range(1, len(self.pool.records) + 1)
        assert [len(pool.received_commitments[number]) for number in rounds] == [1] * len(rounds)
        assert [len(answers) for answers in pool.received_answers.values()] == [1] * EXCHANGE_COUNT * len(rounds)
        assert self.head_numbers == sorted(self.head_numbers)
        entries = read_history(self.directory).entries
        assert [(entry.round_number, entry.verdict.refusal) for entry in entries] == [(n, None) for n in rounds]
        assert (
            hash_bytes((get_work_directory(self.directory) / "weights.bin").read_bytes())
            == pool.revisions[-1].weights.digest
        )
        assert not load_evidence(self.directory)
        assert len(list(get_work_directory(self.directory).glob("round-*"))) <= 1
        for number in rounds:
            pool.verify_audit(number)


@pytest.fixture
def harness(pool, site_directory):
    harness = CrashHarness(pool, site_directory)
    yield harness
    if harness.process is not None:
        harness.process.kill()


async def test_kill_at_every_fsync(harness):
    for index in itertools.count():
        if not await harness.run_round(index):
            break
    assert index >= 20
    harness.check_promises()


async def test_kill_in_every_request(harness, nodes):
    for point in REQUEST_POINTS:

        async def kill_once(name, _, point=point):
            # The long poll of the previous, dead process can still reach its point when the next round opens.
            if name == point and harness.process is not None and harness.process.is_alive():
                for node in nodes:
                    node.on_point = None
                harness.process.kill()

        for node in nodes:
            node.on_point = kill_once
        if point == "download_revision":
            (get_work_directory(harness.directory) / "weights.bin").unlink()
        assert await harness.run_round(), point
    harness.check_promises()

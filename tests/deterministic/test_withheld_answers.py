"""A site that causes its own ``round_timeout`` in every round, by overloading the API workers."""

import asyncio
import math
from contextlib import suppress

import pytest

from coframe.node.api import application
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.rounds import RoundReport
from coframe.protocol.standings import FIRST_SUSPENSION_ROUNDS, ROUND_TIMEOUT_ALLOWANCE
from tests.deterministic.evaluation import ANSWER_SIZE
from tests.deterministic.exchanges import SlowContent
from tests.deterministic.loop import PROCESS, Process
from tests.deterministic.nodes import SimulatedPool
from tests.deterministic.scenario import Behavior, Scenario
from tests.deterministic.schedule import run_scenario, start_pool
from tests.deterministic.sites import SiteSession, create_client
from tests.deterministic.test_node_faults import POLICY, ROUND_TIMEOUT_S
from tests.deterministic.world import SITE_HOST, World, poll_until

REQUEST_PROCESSING_S = 0.7  # As for request bodies in chunks of one byte.
FORGER_NAME = "silent0"
WITHHELD_ANSWER = bytes(ANSWER_SIZE)
ROUND_COUNT = ROUND_TIMEOUT_ALLOWANCE + 2  # The first timeout after the allowance is excused as a first offense.


def run_overloaded_rounds(monkeypatch: pytest.MonkeyPatch, format_version: int, round_count: int) -> list[RoundReport]:
    """The forger starts its load in each round after an honest site has its verdict."""
    world, record_caller, create_exchange = (
        World(0, node_count=3),
        application.record_caller,
        SiteSession._create_exchange,
    )
    reports: list[RoundReport] = []
    is_overloaded = False

    def create_stalled_exchange(session, method, url, body, headers):
        exchange = create_exchange(session, method, url, body, headers)
        if body == WITHHELD_ANSWER:
            exchange.content = SlowContent(body, math.inf)
        return exchange

    def process_request_slowly(request, **options):
        record_caller(request, **options)
        if is_overloaded and request.method == "PUT" and "/answers/" in request.path:
            process: Process = PROCESS.get()
            process.pause()
            asyncio.get_running_loop().call_later(REQUEST_PROCESSING_S, process.resume, context=world.context.copy())

    async def send_answer(pool: SimulatedPool, round_number: int, node_index: int) -> None:
        client = create_client(pool, FORGER_NAME)
        client.connection.select_node(node_index)
        with suppress(TimeoutError, RefusalError):
            async with asyncio.timeout(2.5):
                await client.send_answer(round_number, 0, WITHHELD_ANSWER)

    async def send_answers(pool: SimulatedPool, checker) -> None:
        nonlocal is_overloaded
        while True:
            await poll_until(lambda: is_forger_pending(checker), math.inf)
            round_number, is_overloaded = checker.state.round_number, True
            async with asyncio.TaskGroup() as group:
                while checker.state.round_number == round_number and is_forger_pending(checker):
                    for host in world.nodes:
                        group.create_task(send_answer(pool, round_number, host.index))
                    await poll_until(lambda: not is_forger_pending(checker), 1.0)
                is_overloaded = False

    def is_forger_pending(checker) -> bool:
        slots = checker._slots[checker.state.round_number]
        return {name: slot.is_pending for name, slot in slots.items() if slot.is_saved} == {
            FORGER_NAME: True,
            "honest1": False,
        }

    async def run_rounds(pool: SimulatedPool, scenario: Scenario) -> None:
        checker, _ = await start_pool(pool, scenario, round_count)
        Process("extra requests", SITE_HOST).start_task(send_answers(pool, checker))
        await poll_until(lambda: round_count in checker.reports, round_count * ROUND_TIMEOUT_S)
        reports.extend(checker.reports.values())

    monkeypatch.setattr(application, "record_caller", process_request_slowly)
    monkeypatch.setattr(SiteSession, "_create_exchange", create_stalled_exchange)
    scenario = Scenario("", len(world.nodes), 1, format_version, POLICY, (Behavior.SILENT, Behavior.HONEST), (), 0.1)
    if (violation := run_scenario(world, scenario, run_rounds).violation) is not None:
        raise violation
    return reports


@pytest.mark.parametrize(("format_version", "round_count"), [(5, ROUND_COUNT), (FORMAT_VERSION, 3)])
def test_site_that_overloads_the_api_workers_is_suspended_for_its_withheld_answers(
    monkeypatch, format_version, round_count
):
    reports = run_overloaded_rounds(monkeypatch, format_version, round_count)
    reasons = [
        [item.verdict.refusal and item.verdict.refusal.reason for item in report.submissions] for report in reports
    ]
    assert reasons == [[None, Reason.ROUND_TIMEOUT]] * round_count
    assert reports[-1].standings.keys() == {FORGER_NAME}
    suspension_ends = [report.standings[FORGER_NAME].suspended_until_round for report in reports]
    assert suspension_ends == [0] * (round_count - 1) + [round_count + FIRST_SUSPENSION_ROUNDS]

"""One region's timer is wrong. No honest site may get an offense from it, and a silent one still must."""

import asyncio
import math

import pytest

from coframe.client.transport import PoolClient
from coframe.node.api.slots import SlotTransitions
from coframe.node.rounds import offenses
from coframe.node.rounds.clock import RoundClock
from coframe.node.rounds.peers import Peers
from coframe.node.rounds.timeouts import TimeoutRecorder
from coframe.node.rounds.timer import RoundTimer
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.errors import Reason
from coframe.protocol.rounds import Refusal, RoundReport, Verdict
from tests.deterministic.checker import Checker
from tests.deterministic.loop import PROCESS
from tests.deterministic.nodes import SimulatedPool
from tests.deterministic.scenario import Behavior, Scenario
from tests.deterministic.schedule import run_scenario, start_pool
from tests.deterministic.test_cross_check import run_regions
from tests.deterministic.test_signatures import POLICY, REGIONS
from tests.deterministic.world import World, poll_until

ROUND_COUNT = 2  # A site's second timeout suspends it.
VICTIM = "honest0"


def run_wrong_timer(monkeypatch, reason: Reason | None) -> list[RoundReport]:
    """The leader's region considers the victim's audit timed out as soon as it begins.

    Without ``reason``, its round time jumps to the cutoff instead, and the other nodes follow.
    """
    reports, list_timed_out = [], RoundTimer.list_timed_out

    def list_wrong_timeouts(timer: RoundTimer, now: float):
        if reason and REGIONS[PROCESS.get().host] == "a" and (step := timer._challenges.get(VICTIM)):
            return [(step.slot, Refusal(reason, "too early"))]
        return list_timed_out(timer, now)

    def get_wrong_time(clock: RoundClock) -> float:
        timer = clock._timer
        if reason is None and REGIONS[PROCESS.get().host] == "a" and set(timer._challenges) == {VICTIM, "silent4"}:
            clock._time_s = max(clock._time_s, timer.budget.audit_cutoff_ms / 1000)
        return get_time(clock)

    async def run_rounds(pool: SimulatedPool, scenario: Scenario) -> None:
        checker, _ = await start_pool(pool, scenario, ROUND_COUNT)
        assert await poll_until(lambda: ROUND_COUNT in checker.reports, 120)
        reports.extend(checker.reports.values())

    async def send_answer_later(client, *arguments):
        await asyncio.sleep((0.3 if reason else 0.9) * (client.credentials.name == VICTIM))
        return await send_answer(client, *arguments)

    send_answer, get_time = PoolClient.send_answer, RoundClock.get_time
    monkeypatch.setattr(RoundClock, "get_time", get_wrong_time)
    monkeypatch.setattr(PoolClient, "send_answer", send_answer_later)
    monkeypatch.setattr(RoundTimer, "list_timed_out", list_wrong_timeouts)
    monkeypatch.setattr(Checker, "report_violation", lambda *_: None)  # It would report the wrong verdict itself.
    behaviors = (Behavior.HONEST, Behavior.HONEST, Behavior.HONEST, Behavior.HONEST, Behavior.SILENT)
    scenario = Scenario("", len(REGIONS), 1, FORMAT_VERSION, POLICY, behaviors, (), regions=REGIONS)
    assert run_scenario(World(0, len(REGIONS)), scenario, run_rounds).violation is None
    return reports


def list_victims_submissions(reports: list[RoundReport]) -> list:
    return [item for report in reports for item in report.submissions if item.participant == VICTIM]


@pytest.mark.parametrize("reason", [Reason.AUDIT_TIMEOUT, Reason.ROUND_TIMEOUT])
def test_timeout_that_no_second_region_observes_is_not_recorded(monkeypatch, reason):
    reports = run_wrong_timer(monkeypatch, reason)
    assert [item.is_accepted for item in list_victims_submissions(reports)] == [True] * ROUND_COUNT
    assert reports[-1].standings.keys() == {"silent4"} and reports[-1].standings["silent4"].suspension_count == 1


@pytest.mark.parametrize("is_reverted", [False, True])
@pytest.mark.parametrize("reason", [Reason.AUDIT_TIMEOUT, Reason.ROUND_TIMEOUT])
def test_timeout_that_one_region_writes_alone_is_no_offense(monkeypatch, reason, is_reverted):
    async def record_alone(_: TimeoutRecorder, active, timed_out) -> None:
        for slot, refusal in timed_out:
            await active.table.record_verdict(slot, Verdict(refusal))

    monkeypatch.setattr(TimeoutRecorder, "record_timeouts", record_alone)
    if is_reverted:
        monkeypatch.setattr(offenses, "_is_attested", lambda *_: True)
    reports = run_wrong_timer(monkeypatch, reason)
    assert [item.verdict.refusal.reason for item in list_victims_submissions(reports)] == [reason] * ROUND_COUNT
    assert (VICTIM in reports[-1].standings) == is_reverted


@pytest.mark.parametrize("is_reverted", [False, True])
def test_round_time_that_one_region_advances_costs_no_allowance(monkeypatch, is_reverted):
    monkeypatch.setattr(Peers, "round_age_s", math.inf)  # As after an outage, the age does not limit the wrong time.
    if is_reverted:
        monkeypatch.setattr(RoundTimer, "has_measured_audit", lambda *_: True)
    reports = run_wrong_timer(monkeypatch, None)
    assert not any(item.is_accepted for item in list_victims_submissions(reports))
    assert (VICTIM in reports[-1].standings) == is_reverted


@pytest.mark.parametrize("is_reverted", [False, True])
def test_answer_that_the_receiving_host_replaces_is_no_offense(monkeypatch, is_reverted):
    append_answer = SlotTransitions.append_answer

    async def append_earlier_answer(transitions, state, slot, answer, signature, *content):
        is_replaced = slot.participant == VICTIM and len(slot.answers) == EXCHANGE_COUNT - 1
        return await append_answer(
            transitions, state, slot, *((slot.answers[0], signature) if is_replaced else (answer, signature, *content))
        )

    monkeypatch.setattr(SlotTransitions, "append_answer", append_earlier_answer)
    monkeypatch.setattr(Checker, "report_violation", lambda *_: None)
    if is_reverted:
        monkeypatch.setattr(offenses, "are_answers_signed", lambda *_: True)
    report, _, _ = run_regions(0, "aabbc", behaviors=(Behavior.HONEST,) * 3 + (Behavior.FORGER,))
    assert report.standings.keys() == {"forger3", *[VICTIM] * is_reverted}

"""A timeout's charge is removed once the site has answered after the round, and only if those answers pass."""

import math
from collections.abc import Awaitable, Callable
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from coframe.client.connection import BALANCED_ATTEMPT_COUNT
from coframe.client.late_audit import complete_late_audit
from coframe.client.transport import PoolClient
from coframe.node.api import blob_access, late_audit_routes
from coframe.node.api.slots import SlotTransitions
from coframe.node.rounds.timer import RoundTimer
from coframe.node.state.late_audit_records import LATE_AUDIT_PREFIX, select_passed_sites
from coframe.node.state.ledger import Ledger
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.challenges import SecretProofs
from coframe.protocol.encoding import FORMAT_VERSION, encode_message, hash_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.key_changes import KeySetChange
from coframe.protocol.late_audits import LATE_ANSWERS_PATH, LateAnswers, LateAuditPass, LateAuditStatus
from coframe.protocol.members import Standing
from coframe.protocol.rounds import Refusal, RoundReport
from coframe.protocol.standings import ROUND_TIMEOUT_ALLOWANCE
from tests.deterministic import sites
from tests.deterministic.checker import Checker
from tests.deterministic.loop import PROCESS, Process
from tests.deterministic.metadata import SimulatedMetadataStore
from tests.deterministic.nodes import SimulatedPool
from tests.deterministic.scenario import Behavior, Scenario
from tests.deterministic.schedule import run_scenario, start_pool
from tests.deterministic.sites import abort_newest_round, create_client
from tests.deterministic.test_signatures import POLICY
from tests.deterministic.world import SITE_HOST, World, poll_until

REGIONS = tuple("aabbc")
ROUND_TIMEOUT_S = 60
SERIES_LENGTH = ROUND_TIMEOUT_ALLOWANCE + 2  # In version 5, the last of these timeouts suspends the site.


def run_rounds(
    behaviors: tuple[Behavior, ...],
    round_count: int,
    regions: tuple[str, ...] = REGIONS,
    act_as_site: Callable[[SimulatedPool, list[RoundReport]], Awaitable[None]] | None = None,
) -> list[RoundReport]:
    reports: list[RoundReport] = []

    async def run_pool(pool: SimulatedPool, scenario: Scenario) -> None:
        checker, _ = await start_pool(pool, scenario, round_count)
        assert await poll_until(lambda: round_count in checker.reports, round_count * ROUND_TIMEOUT_S)
        reports.extend(checker.reports.values())
        if act_as_site is not None:
            await Process("site", SITE_HOST).start_task(act_as_site(pool, reports))

    scenario = Scenario("", len(regions), 1, FORMAT_VERSION, POLICY, behaviors, (), regions=regions)
    if (violation := run_scenario(World(0, len(regions)), scenario, run_pool).violation) is not None:
        raise violation
    return reports


def drop_answers(monkeypatch: pytest.MonkeyPatch, name: str, exchange_index: int, last_round: float = math.inf) -> None:
    """The nodes tell site ``name`` that its audit is complete, and do not record that answer."""
    append_answer, report_violation = SlotTransitions.append_answer, Checker.report_violation

    async def drop_answer(transitions, state, slot, answer, *arguments):
        if (slot.participant, len(slot.answers)) == (name, exchange_index) and state.round_number <= last_round:
            return state, replace(slot, answers=(*slot.answers, *[answer] * (EXCHANGE_COUNT - exchange_index)))
        return await append_answer(transitions, state, slot, answer, *arguments)

    def ignore_timeout(checker: Checker, kind: str, message: str) -> None:
        if kind != "honest penalty":
            report_violation(checker, kind, message)

    monkeypatch.setattr(SlotTransitions, "append_answer", drop_answer)
    monkeypatch.setattr(Checker, "report_violation", ignore_timeout)


def list_reasons(reports: list[RoundReport], name: str) -> list[Reason | None]:
    verdicts = [item.verdict for report in reports for item in report.submissions if item.participant == name]
    return [verdict.refusal and verdict.refusal.reason for verdict in verdicts]


@pytest.mark.parametrize("regions", [REGIONS, tuple("aaa"), tuple("a")], ids="".join)
@pytest.mark.parametrize("exchange_index", range(EXCHANGE_COUNT))
def test_answers_that_the_receiving_host_drops_are_no_offense(monkeypatch, regions, exchange_index):
    drop_answers(monkeypatch, "honest0", exchange_index, last_round=3)
    reports = run_rounds((Behavior.HONEST,) * 2, 4, regions)
    assert list_reasons(reports, "honest0") == [Reason.AUDIT_TIMEOUT] * 3 + [None]
    assert [report.late_audits or () for report in reports] == [(), *[("honest0",)] * 3]
    assert reports[-1].standings == {}


@pytest.mark.parametrize("region", "abc")
def test_host_that_drops_its_late_audit_writes_cannot_keep_the_charge(monkeypatch, region):
    swap_late_audit, dropped = Ledger.swap_late_audit, {}

    async def drop_write(ledger, state, name, previous, audit):
        if REGIONS[PROCESS.get().host] != region:
            return await swap_late_audit(ledger, state, name, previous, audit)
        dropped[name] = encode_message(audit)
        return True

    async def get_dropped_write(ledger, name):
        is_hostile = REGIONS[PROCESS.get().host] == region
        return dropped[name] if is_hostile and name in dropped else await get_late_audit(ledger, name)

    get_late_audit = Ledger.get_late_audit
    monkeypatch.setattr(Ledger, "swap_late_audit", drop_write)
    monkeypatch.setattr(Ledger, "get_late_audit", get_dropped_write)
    drop_answers(monkeypatch, "honest0", 0, last_round=1)
    reports = run_rounds((Behavior.HONEST,) * 2, 3)
    assert "honest0" in reports[0].standings and reports[-1].standings == {}


def blame_nodes(_timer: RoundTimer, _step: object, refusal: Refusal) -> Refusal:
    return Refusal(Reason.ROUND_TIMEOUT, refusal.message)


def test_honest_site_that_the_nodes_delay_in_18_rounds_gets_no_offense(monkeypatch):
    monkeypatch.setattr(RoundTimer, "_excuse_slow_answer", blame_nodes)
    drop_answers(monkeypatch, "honest0", 1)
    reports = run_rounds((Behavior.HONEST,) * 2, SERIES_LENGTH, tuple("abc"))
    assert list_reasons(reports, "honest0") == [Reason.ROUND_TIMEOUT] * SERIES_LENGTH
    expected = [{"honest0": Standing(timeout_round=number)} for number in range(1, SERIES_LENGTH + 1)]
    assert [report.standings for report in reports] == expected


def test_forger_that_delays_every_audit_of_its_rounds_is_suspended(monkeypatch):
    monkeypatch.setattr(RoundTimer, "_excuse_slow_answer", blame_nodes)
    drop_answers(monkeypatch, "honest1", 1)
    reports = run_rounds((Behavior.SILENT, Behavior.HONEST), 4, tuple("abc"))
    assert list_reasons(reports, "silent0") == [Reason.ROUND_TIMEOUT] * 3
    assert {name: item.suspension_count for name, item in reports[-1].standings.items()} == {"silent0": 1, "honest1": 0}


@pytest.mark.parametrize("regions", [tuple("aaa"), tuple("abc")], ids="".join)
def test_abort_charges_no_audit_that_the_site_has_completed(monkeypatch, regions):
    async def abort_second_round(pool: SimulatedPool, scenario: Scenario) -> None:
        checker, _ = await start_pool(pool, scenario, 3)
        assert await poll_until(lambda: (slot := checker._slots[2].get("honest0")) and slot.verdict, ROUND_TIMEOUT_S)
        await Process("admin", SITE_HOST).start_task(abort_newest_round(create_client(pool, "admin")))
        assert await poll_until(lambda: 3 in checker.reports, ROUND_TIMEOUT_S)
        assert "honest0" in checker.reports[1].standings and checker.reports[2].skip.reason is Reason.ROUND_ABORTED
        assert "honest0" not in checker.reports[3].standings

    monkeypatch.setattr(RoundTimer, "_excuse_slow_answer", blame_nodes)
    drop_answers(monkeypatch, "honest0", 1, last_round=1)
    scenario = Scenario("", 3, 1, FORMAT_VERSION, POLICY, (Behavior.HONEST, Behavior.SILENT), (), regions=regions)
    assert run_scenario(World(0, 3), scenario, abort_second_round).violation is None


def test_forged_late_answer_removes_no_charge(monkeypatch):
    drop_answers(monkeypatch, "forger0", EXCHANGE_COUNT - 1)
    reports = run_rounds((Behavior.FORGER, Behavior.HONEST), 3)
    assert list_reasons(reports, "forger0") == [Reason.AUDIT_TIMEOUT] * 2
    assert not any(report.late_audits for report in reports) and reports[-1].standings["forger0"].suspension_count == 1


async def post_answers(client: PoolClient, report: RoundReport, *contents: bytes) -> LateAuditStatus:
    (commitment,) = (item.commitment for item in report.submissions if item.participant == client.credentials.name)
    number = report.record.round_number
    answers = tuple(describe_blob(BlobKind.SUBMISSION, number, content) for content in contents)
    signed = client.credentials.key.sign_message(LateAnswers(hash_message(commitment.message), answers))
    return await client.request("POST", LATE_ANSWERS_PATH.format(round_number=number), LateAuditStatus, signed)


def test_late_audit_has_one_draw_of_each_challenge():
    async def search_for_answers(pool: SimulatedPool, reports: list[RoundReport]) -> None:
        client, report = create_client(pool, "silent0"), reports[-1]
        extract = await client.get_report_extract(1)
        assert isinstance(extract.secret, SecretProofs) and report.secret.encode() not in encode_message(extract)
        assert len((await post_answers(client, report)).proofs) == 1
        assert len((await post_answers(client, report, b"first")).proofs) == 2
        with pytest.raises(RefusalError, match=Reason.CONFLICTING_ANSWER):
            await post_answers(client, report, b"second")

    run_rounds((Behavior.SILENT, Behavior.HONEST), 1, act_as_site=search_for_answers)


def test_next_delta_makes_a_timeout_final():
    async def answer_first_round(pool: SimulatedPool, reports: list[RoundReport]) -> None:
        with pytest.raises(RefusalError, match="owes no audit of round 1"):
            await post_answers(create_client(pool, "silent0"), reports[0])

    run_rounds((Behavior.SILENT, Behavior.HONEST), 2, act_as_site=answer_first_round)


@pytest.mark.parametrize("exchange_index", range(EXCHANGE_COUNT))
def test_host_that_sends_a_wrong_late_challenge_cannot_keep_the_charge(monkeypatch, exchange_index):
    build_status, wrong_nodes = late_audit_routes._build_status, set()

    async def build_wrong_status(context, progress) -> LateAuditStatus:
        status, node_index = await build_status(context, progress), PROCESS.get().host
        if REGIONS[node_index] != REGIONS[0] or len(status.proofs) != exchange_index + 1:
            return status
        wrong_nodes.add(node_index)
        return replace(status, proofs=(*status.proofs[:-1], status.proofs[-1][::-1]))

    async def start_at_first_node(client: PoolClient, *arguments) -> bool:
        client.connection.node_index = 0
        return await complete_late_audit(client, *arguments)

    monkeypatch.setattr(late_audit_routes, "_build_status", build_wrong_status)
    monkeypatch.setattr(sites, "complete_late_audit", start_at_first_node)
    drop_answers(monkeypatch, "honest0", 0, last_round=1)
    reports = run_rounds((Behavior.HONEST,) * 2, 3)
    assert wrong_nodes and "honest0" in reports[0].standings and reports[-1].standings == {}


@pytest.mark.parametrize("is_confirmation", [False, True], ids=["refusal", "confirmation"])
def test_wrong_node_behind_a_load_balancer_does_not_end_a_late_audit(monkeypatch, is_confirmation):
    """The site has one URL. Its first two connections reach a node that sends a wrong status."""

    async def complete_through_balancer(client: PoolClient, *arguments) -> bool:
        connection, departures = client.connection, []

        async def run_operation(*operation, **options) -> LateAuditStatus:
            status = await connection.run_operation(*operation, **options)
            if len(departures) >= 2 or not isinstance(status, LateAuditStatus):
                return status
            return replace(status, needs_transcript=not is_confirmation, has_passed=is_confirmation)

        def leave_node(node_index: int) -> None:
            departures.append(node_index)
            if len(departures) >= 2:
                connection.leave_node(connection.node_index)

        balanced = SimpleNamespace(
            node_urls=("balancer",),
            node_index=0,
            is_balanced=True,
            count_majority_attempts=lambda: 2 * BALANCED_ATTEMPT_COUNT,
            run_operation=run_operation,
            leave_node=leave_node,
        )
        pool = SimpleNamespace(connection=balanced, credentials=client.credentials)
        return await complete_late_audit(pool, *arguments)

    monkeypatch.setattr(sites, "complete_late_audit", complete_through_balancer)
    drop_answers(monkeypatch, "honest0", 0, last_round=1)
    reports = run_rounds((Behavior.HONEST,) * 2, 3)
    assert "honest0" in reports[0].standings and reports[-1].standings == {}


def run_late_audit_with_fault(
    monkeypatch: pytest.MonkeyPatch, inject_fault: Callable[[SimulatedPool], Awaitable[None]], is_after_pass: bool
) -> None:
    """Inject the fault before or after the late audit of round 1. Round 3's report must have no offense."""
    pools: list[SimulatedPool] = []
    standings: dict[str, Standing] = {}

    async def complete_with_fault(*arguments) -> bool:
        has_passed = is_after_pass and await complete_late_audit(*arguments)
        assert has_passed == is_after_pass
        await Process("fault", 4).start_task(inject_fault(pools.pop()))
        return has_passed or await complete_late_audit(*arguments)

    async def run_pool(pool: SimulatedPool, scenario: Scenario) -> None:
        pools.append(pool)
        checker, _ = await start_pool(pool, scenario, 3)
        assert await poll_until(lambda: 3 in checker.reports, 3 * ROUND_TIMEOUT_S)
        assert not pools and checker.reports[1].standings["honest0"].timeout_round == 1
        standings.update(checker.reports[3].standings)

    monkeypatch.setattr(sites, "complete_late_audit", complete_with_fault)
    drop_answers(monkeypatch, "honest0", 0, last_round=1)
    scenario = Scenario("", len(REGIONS), 1, FORMAT_VERSION, POLICY, (Behavior.HONEST,) * 3, (), regions=REGIONS)
    if (violation := run_scenario(World(0, len(REGIONS)), scenario, run_pool).violation) is not None:
        raise violation
    assert "honest0" not in standings


def test_late_audit_passes_after_the_nodes_have_lost_the_delta(monkeypatch):
    async def delete_payloads(pool: SimulatedPool) -> None:
        """As a restore from a backup that precedes round 1 does."""
        for host in pool.world.nodes:
            host.disk = {blob: data for blob, data in host.disk.items() if blob.kind is not BlobKind.SUBMISSION}

    run_late_audit_with_fault(monkeypatch, delete_payloads, is_after_pass=False)


def test_host_that_overwrites_a_passed_late_audit_cannot_keep_the_charge(monkeypatch):
    async def overwrite_record(pool: SimulatedPool) -> None:
        await SimulatedMetadataStore(pool.etcd, 4).transact({}, {LATE_AUDIT_PREFIX + "honest0": b""})

    run_late_audit_with_fault(monkeypatch, overwrite_record, is_after_pass=True)


@pytest.mark.parametrize("signed_pass", ["one region", "earlier round", "other site"])
def test_commitment_with_other_signatures_removes_no_charge(signed_pass):
    async def commit_with_signatures(pool: SimulatedPool, reports: list[RoundReport]) -> None:
        def list_passed_sites(message: LateAuditPass, node_indices: tuple[int, int]) -> tuple[str, ...]:
            items = [pool.node_keys[index].signer.sign_message(message) for index in node_indices]
            (submission,) = (item for item in reports[-1].submissions if item.participant == "silent0")
            signatures = tuple((item.signer, item.signature) for item in items)
            commitment = replace(submission.commitment.message, late_audit_signatures=signatures)
            carrying = replace(submission, commitment=replace(submission.commitment, message=commitment))
            return select_passed_sites(pool.trust_root, {}, reports[-1].standings, 3, [carrying])

        assert list_passed_sites(LateAuditPass(2, "silent0"), (0, 2)) == ("silent0",)
        message = LateAuditPass(
            2 - (signed_pass == "earlier round"), "honest1" if signed_pass == "other site" else "silent0"
        )
        assert list_passed_sites(message, (0, 1 if signed_pass == "one region" else 2)) == ()

    run_rounds((Behavior.SILENT, Behavior.HONEST), 2, act_as_site=commit_with_signatures)


@pytest.mark.parametrize("is_final", [False, True])
def test_site_gets_the_signatures_of_a_pass_only_once_the_end_of_its_round_is_final(monkeypatch, is_final):
    """After a rollback that reopens the skipped round, they would clear the timeout of another delta."""
    monkeypatch.setattr(blob_access, "wait_for_final_end", AsyncMock(return_value=is_final))
    drop_answers(monkeypatch, "honest0", 0, last_round=1)
    reports = run_rounds((Behavior.HONEST,), 3)
    assert reports[0].skip is not None and "honest0" in reports[0].standings and reports[-1].standings == {}
    commitments = [item.commitment.message for report in reports for item in report.submissions]
    assert any(commitment.late_audit_signatures for commitment in commitments) == is_final


def grow_and_stop_nodes(stopped_indices: tuple[int, ...]) -> Callable[[SimulatedPool], Awaitable[None]]:
    async def inject_fault(pool: SimulatedPool) -> None:
        for index in (1, 3):  # They stand for new nodes.
            pool.node_keys[index].region_secrets.clear()
        pool.change_key_set(KeySetChange(regions={1: "d", 3: "e"}))
        for index in stopped_indices:
            pool.world.nodes[index].is_running = False
            for name in pool.worker_names:
                pool.kill_worker(index, name)

    return inject_fault


def test_late_audit_passes_after_a_growth_and_the_loss_of_the_new_regions(monkeypatch):
    run_late_audit_with_fault(monkeypatch, grow_and_stop_nodes((1, 3)), is_after_pass=False)


def test_late_audit_passes_after_a_growth_and_the_loss_of_two_earlier_regions(monkeypatch):
    run_late_audit_with_fault(monkeypatch, grow_and_stop_nodes((0, 2)), is_after_pass=False)

"""One node's wrong heartbeat or refusal costs no more than its crash, and a round ends whatever the nodes can store."""

import asyncio

import pytest
from aiohttp import web
from msgspec.structs import replace

from coframe.node.api.admission import Admission
from coframe.node.api.slots import SlotTransitions
from coframe.node.http_buffers import build_reply
from coframe.node.recovery.start import build_recovery_records
from coframe.node.rounds import clock
from coframe.node.rounds.active_round import RoundFollower
from coframe.node.rounds.controller import UNREADABLE_INPUTS_ABORT
from coframe.node.rounds.timeouts import ANSWER_NOT_STORED
from coframe.node.workers.core_worker import CoreWorker
from coframe.protocol.blobs import BlobKind
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.errors import Reason, RefusalError, UnavailableError
from coframe.storage.metadata.store import Transaction
from tests.deterministic.blobs import SimulatedBlobStore
from tests.deterministic.checker import Checker
from tests.deterministic.injection import replace_attributes
from tests.deterministic.loop import PROCESS
from tests.deterministic.scenario import Behavior, Scenario
from tests.deterministic.sites import SimulatedSite
from tests.deterministic.test_node_faults import POLICY, enroll_absent_site, run_round
from tests.deterministic.world import World, poll_until

REGIONS = tuple("aabbc")
WRONG_NODE = 4
LONG_POLICY = replace(POLICY, deadline_ms=60_000)
# The checker knows only the faults of a scenario, so it expects every delta to be accepted.
IGNORE_CHECKER = Checker, "report_violation", lambda *_: None


def run_patched_round(patches, world=None, site_count=3, policy=POLICY, run_site=None):
    scenario = Scenario("", 5, 1, FORMAT_VERSION, policy, (Behavior.HONEST,) * site_count, (), 0.5, regions=REGIONS)
    with replace_attributes(patches):
        report, _, violation = run_round(world or World(1, len(REGIONS)), scenario, 150, run_site)
    assert violation is None
    assert report is not None
    return report


def replace_progress(heartbeat, **changes):
    return build_reply(replace(heartbeat, progress=replace(heartbeat.progress, **changes)))


WRONG_HEARTBEATS = {
    "truncated": lambda _: web.Response(body=b'{"is_available":'),
    "integrity error": lambda _: web.Response(status=422, body=b"\xff"),
    "late time": lambda heartbeat: replace_progress(heartbeat, round_time_ms=1 << 24),
}


@pytest.mark.parametrize("build_wrong_reply", WRONG_HEARTBEATS.values(), ids=WRONG_HEARTBEATS)
def test_wrong_heartbeats_of_one_node_cost_no_site_its_delta(build_wrong_reply):
    submit_delta = SimulatedSite._submit_delta

    async def handle_heartbeat(worker, _):
        is_wrong = PROCESS.get().host == WRONG_NODE
        return (build_wrong_reply if is_wrong else build_reply)(worker.peers.build_heartbeat_reply())

    async def submit_late(site, record):
        await asyncio.sleep(30)
        await submit_delta(site, record)

    patches = [(CoreWorker, "_handle_heartbeat", handle_heartbeat), (SimulatedSite, "_submit_delta", submit_late)]
    report = run_patched_round(patches, policy=LONG_POLICY)
    assert [item.is_accepted for item in report.submissions] == [True] * 3


@pytest.mark.parametrize("reason", [Reason.NOT_FOUND, Reason.LATE, Reason.CONFLICTING_ANSWER])
@pytest.mark.parametrize("method", [(Admission, "record_answer"), (SlotTransitions, "mark_saved")], ids=lambda m: m[1])
def test_wrong_refusals_of_one_node_cost_no_site_its_delta(reason, method):
    handle, wrong_hosts = getattr(*method), []

    async def refuse_on_first_node(*arguments):
        wrong_hosts.append(PROCESS.get().host)
        if wrong_hosts[-1] == wrong_hosts[0]:
            raise RefusalError(reason, "a wrong refusal")
        return await handle(*arguments)

    report = run_patched_round([(*method, refuse_on_first_node)])
    assert [item.is_accepted for item in report.submissions] == [True] * 3


def test_round_ends_although_full_disks_refuse_a_recorded_answer():
    world, put = World(1, len(REGIONS)), SimulatedBlobStore.put

    async def put_unless_full(store, blob, data):
        if blob.kind is BlobKind.SUBMISSION and any(event.name == "slot_saved" for event in world.trace):
            raise RefusalError(Reason.STORAGE_FULL, "no room for an answer")
        await put(store, blob, data)

    patches = [
        (SimulatedBlobStore, "put", put_unless_full),
        (Admission, "_has_distant_regions", lambda _: True),
        (clock, "MAX_STORAGE_OUTAGE_S", 10.0),
        IGNORE_CHECKER,
    ]
    report = run_patched_round(patches, world, site_count=1, run_site=enroll_absent_site)
    assert [(item.verdict.refusal, item.answers) for item in report.submissions] == [(ANSWER_NOT_STORED, ())]
    assert not report.standings


@pytest.mark.parametrize(("failing_hosts", "expected"), [(range(5), UNREADABLE_INPUTS_ABORT), ([0], None)])
def test_round_ends_although_nodes_cannot_load_its_inputs(failing_hosts, expected):
    prepare_round = RoundFollower._prepare_round

    async def prepare_or_fail(follower, state):
        if PROCESS.get().host in failing_hosts:
            raise UnavailableError("an input is unreadable")
        return await prepare_round(follower, state)

    patches = [(RoundFollower, "_prepare_round", prepare_or_fail), (clock, "MAX_STORAGE_OUTAGE_S", 30.0)]
    report = run_patched_round([*patches, IGNORE_CHECKER])
    assert (report.skip, len(report.submissions), report.standings) == (expected, 3, {})


def test_answered_deltas_are_evaluated_after_a_long_failure_to_load_the_inputs():
    world, prepare_round = World(1, len(REGIONS)), RoundFollower._prepare_round

    async def prepare_or_fail(follower, state):
        if asyncio.get_running_loop().time() - started_at.setdefault(0, asyncio.get_running_loop().time()) < 90:
            raise UnavailableError("an input is unreadable")
        return await prepare_round(follower, state)

    started_at = {}
    report = run_patched_round([(RoundFollower, "_prepare_round", prepare_or_fail), IGNORE_CHECKER], world)
    assert [item.verdict.refusal for item in report.submissions] == [None] * 3


def test_recovery_ends_each_worker_that_has_served():
    """Such a worker would remember the lost slot, and refuse the site's repeated commitment as late."""
    pin_commitment, processes, survivors = SlotTransitions.pin_commitment, [], []

    async def record_process(*arguments):
        processes.append(PROCESS.get())
        return await pin_commitment(*arguments)

    async def lose_slots(pool):
        await poll_until(lambda: any(event.name == "slot_answered" for event in pool.world.trace), 20)
        pool.etcd.before_commit = lambda *_: None
        pool.etcd.apply_transactions([Transaction({}, build_recovery_records(pool.etcd.records), ("slots/",), ())], 0)
        await poll_until(lambda: any(event.name == "pool_resumed" for event in pool.world.trace), 20)
        survivors.append(processes[0].is_alive)

    patches = [(SlotTransitions, "pin_commitment", record_process), IGNORE_CHECKER]
    world = World(1, len(REGIONS))
    scenario = Scenario("", len(REGIONS), 1, FORMAT_VERSION, LONG_POLICY, (Behavior.HONEST,), (), regions=REGIONS)
    with replace_attributes(patches):
        assert run_round(world, scenario, 30, lose_slots)[2] is None
    assert sum(event.name == "worker_exited" for event in world.trace) == 2 * len(REGIONS)
    assert survivors == [False]

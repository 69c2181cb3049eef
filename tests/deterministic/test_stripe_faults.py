"""Memory errors during the encoding of a stripe, and stripes that take longer than the publisher's takeover delay."""

import asyncio
import dataclasses
import math
from contextlib import asynccontextmanager

import pytest
from msgspec.structs import replace

from coframe.concurrency.timing import SLOW_NODE_EXPIRY_S
from coframe.formats import get_round_format
from coframe.node.rounds import result_builder
from coframe.node.rounds.peers import Peers
from coframe.node.rounds.reducer import SUM_STRIPE_PATH
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.errors import Reason, RefusalError
from tests.deterministic.blobs import SimulatedBlobStore
from tests.deterministic.control import SimulatedControlClient
from tests.deterministic.evaluation import SimulatedContext
from tests.deterministic.injection import replace_attributes
from tests.deterministic.loop import PROCESS
from tests.deterministic.scenario import Behavior, Scenario
from tests.deterministic.test_node_faults import POLICY, ROUND_TIMEOUT_S, SEEDS, run_round
from tests.deterministic.world import World

SLOW_STRIPE_S = 80.0
SUM_TRANSFER_COUNT = 3 * 2 * 2  # In one attempt, each of the only region's 3 nodes gets 2 stripes from each of 2 peers.
ONE_EVALUATOR_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="repeated-processor-error: a single node has no second machine"
)


def run_honest_round(world: World, regions: str = ""):
    """``regions`` has a letter for each node. By default each node is its own region."""
    scenario = Scenario(
        "", len(world.nodes), 1, FORMAT_VERSION, POLICY, (Behavior.HONEST,) * 3, (), regions=(*regions,)
    )
    return run_round(world, scenario, ROUND_TIMEOUT_S)


@pytest.mark.parametrize("regions", ["abc", "aaa"])
@pytest.mark.parametrize("seed", SEEDS)
def test_bit_flip_during_the_encoding_of_a_stripe_is_not_published(seed, regions):
    combine_stripe, remaining_flips = SimulatedContext.combine_stripe, [1]

    def combine_with_bit_flip(*arguments):
        data, checksum = combine_stripe(*arguments)
        return bytes([data[0] ^ remaining_flips.pop()]) + data[1:] if remaining_flips else data, checksum

    with replace_attributes([(SimulatedContext, "combine_stripe", combine_with_bit_flip)]):
        report, _, violation = run_honest_round(World(seed, node_count=3), regions)
    assert (violation, remaining_flips) == (None, [])
    assert report.revision is not None


@pytest.mark.parametrize(
    ("regions", "faulty_index"),
    [
        *(("abc", index) for index in range(3)),
        *(("aabbc", index) for index in range(5)),
        *(("abcde", index) for index in (0, 4)),
        *(("aaa", index) for index in range(3)),
        ("aaaaa", 3),
    ],
)
def test_error_that_one_node_repeats_in_every_encoding_is_not_published(regions, faulty_index):
    combine_stripe = SimulatedContext.combine_stripe

    def combine_with_bit_flip(*arguments):
        data, checksum = combine_stripe(*arguments)
        return bytes([data[0] ^ (PROCESS.get().host == faulty_index)]) + data[1:], checksum

    with replace_attributes([(SimulatedContext, "combine_stripe", combine_with_bit_flip)]):
        report, _, violation = run_honest_round(World(0, len(regions)), regions)
    assert violation is None
    assert report.revision is not None


@pytest.mark.parametrize("intact_count", range(6))
def test_bit_flip_during_an_evaluation_is_not_published(intact_count):
    run_gates, remaining_flips = SimulatedContext._run_gates, [1] + [0] * intact_count

    def run_gates_with_bit_flip(context, commitment, payload, partial_sum):
        payload = bytes(payload)
        if remaining_flips:
            payload = payload[:-1] + bytes([payload[-1] ^ remaining_flips.pop()])
        return run_gates(context, commitment, payload, partial_sum)

    with replace_attributes([(SimulatedContext, "_run_gates", run_gates_with_bit_flip)]):
        report, _, violation = run_honest_round(World(0, node_count=3))
    assert (violation, remaining_flips) == (None, [])
    assert [submission.verdict.refusal for submission in report.submissions] == [None] * 3


@pytest.mark.parametrize("regions", ["abc", "aaa", "aaaaa", pytest.param("a", marks=ONE_EVALUATOR_MARK)])
def test_error_that_all_cores_of_a_node_repeat_in_an_evaluation_is_not_published(regions):
    run_gates, evaluators = SimulatedContext._run_gates, []

    def run_gates_with_bit_flip(context, commitment, payload, partial_sum):
        evaluators.append(PROCESS.get().host)  # The first one is faulty.
        payload = bytes(payload[:-1]) + bytes([payload[-1] ^ (evaluators[-1] == evaluators[0])])
        return run_gates(context, commitment, payload, partial_sum)

    with replace_attributes([(SimulatedContext, "_run_gates", run_gates_with_bit_flip)]):
        report, _, violation = run_honest_round(World(0, len(regions)), regions)
    assert violation is None
    assert [submission.verdict.refusal for submission in report.submissions] == [None] * 3


def test_bit_flip_during_an_audit_refuses_no_honest_delta():
    evaluate_submission, remaining_flips = SimulatedContext.evaluate_submission, [1]

    def evaluate_with_bit_flip(context, commitment, payload, answers, *arguments):
        if remaining_flips:
            answers = [bytes([answers[0][0] ^ remaining_flips.pop()]) + answers[0][1:], *answers[1:]]
        return evaluate_submission(context, commitment, payload, answers, *arguments)

    with replace_attributes([(SimulatedContext, "evaluate_submission", evaluate_with_bit_flip)]):
        report, _, violation = run_honest_round(World(0, node_count=3))
    assert (violation, remaining_flips) == (None, [])
    assert [submission.verdict.refusal for submission in report.submissions] == [None] * 3


@pytest.mark.parametrize("regions", ["abc", "aaa", "a"])
def test_bit_flip_during_the_review_is_not_published(monkeypatch, regions):
    expected, _, _ = run_honest_round(World(0, len(regions)), regions)
    round_format, remaining_flips = get_round_format(FORMAT_VERSION), [1]

    def review_with_bit_flip(*arguments):
        review = round_format.combining.review_deltas(*arguments)
        median_norm = review.history.median_norm ^ (remaining_flips.pop() if remaining_flips else 0)
        return replace(review, history=replace(review.history, median_norm=median_norm))

    rules = dataclasses.replace(round_format.combining, review_deltas=review_with_bit_flip)
    monkeypatch.setattr(
        result_builder, "get_round_format", lambda _: dataclasses.replace(round_format, combining=rules)
    )
    report, _, violation = run_honest_round(World(0, len(regions)), regions)
    assert (violation, remaining_flips) == (None, [])
    assert report.review == expected.review


def test_core_worker_exits_if_its_base_weights_change_in_memory():
    combine_stripe = SimulatedContext.combine_stripe

    def combine_with_damaged_weights(context, *arguments):
        if PROCESS.get().host == 1:
            context.base_weights = context.base_weights | 1
        return combine_stripe(context, *arguments)

    with replace_attributes([(SimulatedContext, "combine_stripe", combine_with_damaged_weights)]):
        report, _, violation = run_honest_round(World(0, node_count=3), "aaa")
    assert report is None
    assert "node1/core exited" in str(violation)
    assert "an input of the update has changed in memory" in str(violation)


@pytest.mark.parametrize("regions", ["abc", "aabbc"])
def test_base_weights_that_change_in_one_region_are_outvoted(monkeypatch, regions):
    combine_stripe, damaged_contexts = SimulatedContext.combine_stripe, []

    def combine_with_damaged_weights(context, *arguments):
        if PROCESS.get().host == 1:
            context.base_weights = context.base_weights | 1
            damaged_contexts.append(context)
        return combine_stripe(context, *arguments)

    monkeypatch.setattr(SimulatedContext, "combine_stripe", combine_with_damaged_weights)
    report, _, violation = run_honest_round(World(0, len(regions)), regions)
    assert violation is None
    assert damaged_contexts and report.revision is not None


def run_round_with_slow_stripes(world: World, read_chunks):
    """``read_chunks`` takes a sum stripe's bytes and yields its chunks. Return the nodes that directed an attempt."""
    open_reply = SimulatedControlClient.open_reply

    @asynccontextmanager
    async def open_slow_reply(client, node_index, path, *arguments, **options):
        async with open_reply(client, node_index, path, *arguments, **options) as response:
            if path.startswith(SUM_STRIPE_PATH):
                data = await response.read()
                response.content.iter_chunks = lambda: read_chunks(data)
            yield response

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(SimulatedControlClient, "open_reply", open_slow_reply)
        report, _, violation = run_honest_round(world, "a" * len(world.nodes))
    assert violation is None
    assert report.revision is not None
    return {event.process for event in world.trace if event.name == "result_requested"}


async def read_slowly(data, duration_s=SLOW_STRIPE_S):
    for offset in range(len(data)):
        await asyncio.sleep(duration_s / len(data))
        yield data[offset : offset + 1], True


@pytest.mark.parametrize("seed", SEEDS)
def test_slow_reduction_that_advances_gets_no_second_attempt(seed):
    transfers = []

    def read_and_count(data):
        transfers.append(data)
        return read_slowly(data)

    run_round_with_slow_stripes(World(seed, node_count=3), read_and_count)
    assert len(transfers) == SUM_TRANSFER_COUNT


@pytest.mark.parametrize("seed", SEEDS)
def test_second_director_joins_an_attempt_whose_stripes_are_arriving(seed, monkeypatch):
    world, transfer_count, build_heartbeat = World(seed, node_count=3), 0, Peers.build_heartbeat
    first_started_at = math.inf

    def read_and_count(data):
        nonlocal transfer_count, first_started_at
        transfer_count, first_started_at = transfer_count + 1, min(first_started_at, asyncio.get_running_loop().time())
        return read_slowly(data, duration_s=10)

    def hide_publication(peers):
        """As when the saturated links stall the publisher's etcd member."""
        is_visible = asyncio.get_running_loop().time() < first_started_at + 2
        return replace(build_heartbeat(peers), is_publishing=peers.is_publishing and is_visible)

    monkeypatch.setattr(Peers, "build_heartbeat", hide_publication)
    assert len(run_round_with_slow_stripes(world, read_and_count)) > 1
    assert transfer_count == SUM_TRANSFER_COUNT


def test_reduction_whose_stripes_stop_arriving_is_repeated():
    hung_transfer_count = 0

    async def read_or_hang(data):
        nonlocal hung_transfer_count
        if hung_transfer_count < SUM_TRANSFER_COUNT:  # Every sum stripe of the first attempt.
            hung_transfer_count += 1
            await asyncio.sleep(10)
            yield data[:1], True
            await asyncio.Event().wait()
        yield data, True

    run_round_with_slow_stripes(World(0, node_count=3), read_or_hang)
    assert hung_transfer_count == SUM_TRANSFER_COUNT


@pytest.mark.parametrize(("node_count", "full_nodes", "slow_nodes"), [(3, {0}, {1}), (3, {0}, {0}), (5, {1, 2}, {4})])
def test_slow_node_stores_the_revision_that_a_full_node_cannot(monkeypatch, node_count, full_nodes, slow_nodes):
    initialize_store, put_local = SimulatedBlobStore.__init__, SimulatedBlobStore.put_local

    def initialize_with_votes(store, *arguments):
        initialize_store(store, *arguments)
        store.peers.health.unreported_suspicions = set(slow_nodes)

    async def put_unless_full(store, *arguments):
        if PROCESS.get().host in full_nodes:
            raise RefusalError(Reason.STORAGE_FULL, "0 bytes are free")
        return await put_local(store, *arguments)

    monkeypatch.setattr(SimulatedBlobStore, "__init__", initialize_with_votes)
    monkeypatch.setattr(SimulatedBlobStore, "put_local", put_unless_full)
    # Each attempt outlasts SLOW_NODE_EXPIRY_S, so a vote that expires would not suffice.
    assert run_round_with_slow_stripes(World(0, node_count=node_count), lambda data: read_slowly(data, duration_s=35))


@pytest.mark.parametrize("has_one_region", [False, True])
@pytest.mark.parametrize(("node_count", "full_nodes", "hung_nodes"), [(3, {0}, {1}), (3, {2}, {0}), (5, {1, 2}, {4})])
def test_round_is_published_beside_a_hung_volume_once_a_full_node_has_space(
    monkeypatch, node_count, full_nodes, hung_nodes, has_one_region
):
    initialize_store, put_local = SimulatedBlobStore.__init__, SimulatedBlobStore.put_local
    first_write_time = math.inf

    def initialize_with_votes(store, *arguments):
        initialize_store(store, *arguments)
        store.peers.health.unreported_suspicions = set(hung_nodes)

    async def put_with_faults(store, *arguments):
        nonlocal first_write_time
        first_write_time = min(first_write_time, now := asyncio.get_running_loop().time())
        if PROCESS.get().host in hung_nodes:
            await asyncio.Event().wait()
        # After SLOW_NODE_EXPIRY_S, every node directs an attempt that waits for the hung node.
        if PROCESS.get().host in full_nodes and now < first_write_time + 2 * SLOW_NODE_EXPIRY_S:
            raise RefusalError(Reason.STORAGE_FULL, "0 bytes are free")
        return await put_local(store, *arguments)

    monkeypatch.setattr(SimulatedBlobStore, "__init__", initialize_with_votes)
    monkeypatch.setattr(SimulatedBlobStore, "put_local", put_with_faults)
    report, _, violation = run_honest_round(World(0, node_count), "a" * node_count * has_one_region)
    assert violation is None
    assert report is not None
    assert report.revision is not None

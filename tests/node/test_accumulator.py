"""A partial sum holds no delta of a previous round, and none that only passed the gates."""

import asyncio
import os
from threading import Event
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from coframe.node.rounds.accumulator import EVALUATOR_NICENESS, MAX_WORKING_BYTES, Accumulator, SumThreads
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.errors import UnavailableError
from coframe.protocol.gate_config import Measurements
from coframe.protocol.rounds import Submission, Verdict
from tests.node import test_ledger

PAYLOAD = b"payload"


def build_slot(participant):
    slot = test_ledger.build_slot(participant)
    commitment = replace(slot.commitment.message, payload_hash=hash_bytes(PAYLOAD), payload_size=len(PAYLOAD))
    return replace(slot, commitment=replace(slot.commitment, message=commitment))


SHARE = [Submission(build_slot("site").commitment, (), Verdict(None, Measurements(0, 0, 0, 0)), 0)]


class Stages:
    """The blob store, the round's context and the partial sum. An addition waits for both events."""

    parameter_count = 1

    def __init__(self):
        self.may_read, self.may_add = asyncio.Event(), Event()
        self.is_reading, self.is_adding, self.added_count = asyncio.Event(), Event(), 0
        self.is_payload_lost = False
        self.accumulator = Accumulator(self, self, self, SumThreads(1, 1), lambda: True)

    async def get(self, _blob):
        self.is_reading.set()
        await self.may_read.wait()
        if self.is_payload_lost:
            raise UnavailableError("the payload is lost")
        return PAYLOAD

    def evaluate_gates(self, _commitment, _payload, partial_sum, *_):
        self.added_count += partial_sum is not None
        return SHARE[0].verdict

    def verify_verdict_inputs(self):
        """The inputs of this context cannot change."""

    def evaluate_submission(self, commitment, payload, _answers, partial_sum, thread_count, gate_verdict, _cache):
        return gate_verdict or self.evaluate_gates(commitment, payload, partial_sum, thread_count)

    def clear(self):
        self.added_count = 0

    def add_delta(self, _commitment, _payload, _measurements, _partial_sum, sign, _thread_count):
        self.is_adding.set()
        self.may_add.wait(60)
        self.added_count += sign


async def test_a_read_that_outlasts_the_round_adds_nothing():
    stages = Stages()
    stages.may_add.set()
    export = asyncio.create_task(stages.accumulator.complete_sum(SHARE))
    await stages.is_reading.wait()
    assert stages.accumulator.release_sum() is stages
    stages.may_read.set()
    with pytest.raises(UnavailableError, match="has ended"):
        await export
    assert stages.added_count == 0


async def test_a_sum_that_a_thread_uses_is_not_released():
    stages = Stages()
    stages.may_read.set()
    adjustment = asyncio.create_task(stages.accumulator.adjust_sum(SHARE, {"site"}))
    await asyncio.to_thread(stages.is_adding.wait, 60)
    assert stages.accumulator.release_sum() is None
    stages.may_add.set()
    await adjustment


@pytest.mark.parametrize(("max_wait_s", "expected_count"), [(60, 1), (0, 0)])
async def test_an_evaluation_waits_only_briefly_for_a_snapshot(monkeypatch, max_wait_s, expected_count):
    monkeypatch.setattr("coframe.node.rounds.accumulator.MAX_PAUSE_WAIT_S", max_wait_s)
    stages = Stages()
    snapshot = asyncio.create_task(stages.accumulator.read_snapshot(lambda _: stages.add_delta(*[None] * 4, 0, 1)))
    await asyncio.to_thread(stages.is_adding.wait, 60)

    async def evaluate_gates():
        await stages.accumulator.wait_for_additions()
        await stages.accumulator.evaluate_gates(SHARE[0].commitment.message, PAYLOAD, 1)

    evaluation = asyncio.create_task(evaluate_gates())
    await asyncio.sleep(0)
    stages.may_add.set()
    assert (await snapshot)[1] == {}
    await evaluation
    assert stages.added_count == expected_count


async def create_gated_stages():
    stages = Stages()
    stages.may_read.set()
    stages.may_add.set()
    await stages.accumulator.evaluate_gates(SHARE[0].commitment.message, PAYLOAD, 1)
    assert stages.added_count == 1
    return stages


@pytest.mark.parametrize("gate_verdict", [SHARE[0].verdict, None])
async def test_a_gated_delta_is_not_added_again_after_its_audit(gate_verdict):
    stages = await create_gated_stages()
    verdict = await stages.accumulator.evaluate_slot(build_slot("site"), PAYLOAD, (), 1, gate_verdict, is_summed=True)
    await stages.accumulator.complete_sum(SHARE)
    assert (verdict, stages.added_count) == (SHARE[0].verdict, 1)


@pytest.mark.parametrize(
    ("share", "scope", "expected_count"), [([], set(), 1), (SHARE, {"site"}, 1), ([], {"site"}, 0)]
)
async def test_a_gated_delta_is_removed_once_it_is_refused(share, scope, expected_count):
    stages = await create_gated_stages()
    await stages.accumulator.adjust_sum(share, scope)
    assert stages.added_count == expected_count


async def test_an_export_has_exactly_its_share_and_asks_for_the_other_deltas_again():
    stages, counts_at_change = await create_gated_stages(), []
    stages.accumulator.on_share_changed = lambda: counts_at_change.append(stages.added_count)
    exports = [asyncio.sleep(0, b"peer")]
    result = await stages.accumulator.export_share([], exports, lambda items: (stages.added_count, items))
    assert (result, counts_at_change) == ((0, [b"peer"]), [0])
    await stages.accumulator.adjust_sum(SHARE, {"site"})
    assert stages.added_count == 1


async def test_an_export_that_waits_for_a_hung_peer_does_not_hold_the_sum():
    stages, peer_export = await create_gated_stages(), asyncio.Future()
    export = asyncio.create_task(stages.accumulator.export_share(SHARE, [peer_export], lambda items: items))
    await asyncio.sleep(0)
    async with asyncio.timeout(10):
        await stages.accumulator.read_snapshot(lambda _: None)
        await stages.accumulator.complete_sum(SHARE)
    peer_export.set_result(b"peer")
    assert await export == [b"peer"]


@pytest.mark.parametrize("is_export", [False, True])
async def test_the_publication_preempts_an_adjustment_that_waits_for_a_payload(is_export):
    stages = await create_gated_stages()
    stages.may_read.clear()
    accumulator = stages.accumulator
    removal = accumulator.export_share([], [], len) if is_export else accumulator.adjust_sum([], {"site"})
    task = asyncio.create_task(removal)
    await stages.is_reading.wait()
    async with asyncio.timeout(10):
        assert await accumulator.read_sum(SHARE, lambda _: stages.added_count) == 1
    stages.may_read.set()
    await task
    assert stages.added_count == (0 if is_export else 1)


async def test_an_addition_waits_for_the_memory_of_an_evaluation():
    stages = Stages()
    stages.may_read.set()
    stages.may_add.set()
    async with stages.accumulator.reserve_memory(MAX_WORKING_BYTES):
        adjustment = asyncio.create_task(stages.accumulator.adjust_sum(SHARE, {"site"}))
        await stages.is_reading.wait()
        await asyncio.sleep(0)
        assert stages.accumulator.is_idle and not stages.added_count
    await adjustment
    assert stages.added_count == 1


async def test_a_sum_with_an_outvoted_weight_is_rebuilt():
    stages = await create_gated_stages()
    share = [replace(SHARE[0], verdict=Verdict(None, Measurements(0, 0, 0, 0, weight=2)))]
    await stages.accumulator.adjust_sum(share, {"site"})
    assert (stages.accumulator.clear_count, stages.is_adding.is_set(), stages.added_count) == (1, True, 1)


async def test_a_refused_delta_whose_payload_is_lost_fails_only_one_export():
    stages = await create_gated_stages()
    stages.is_payload_lost = True
    with pytest.raises(UnavailableError, match="is lost"):
        await stages.accumulator.complete_sum([])
    await stages.accumulator.complete_sum([])
    assert stages.added_count == 0


@pytest.mark.parametrize(("parameter_count", "expected_count"), [(20_000_000, 8), (300_000_000, 1), (10**10, 1)])
def test_memory_limits_the_evaluations_of_a_large_model(parameter_count, expected_count):
    partial_sum = SimpleNamespace(parameter_count=parameter_count)
    assert Accumulator(None, partial_sum, None, SumThreads(8, 8), lambda: True).evaluation_count == expected_count


def test_only_evaluations_run_at_a_lower_priority():
    threads, niceness = SumThreads(1, 1), os.nice(0)
    assert threads.evaluators.submit(os.nice, 0).result() == min(niceness + EVALUATOR_NICENESS, 19)
    assert threads.adders.submit(os.nice, 0).result() == os.nice(0) == niceness

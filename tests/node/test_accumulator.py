"""A partial sum that the next round reuses receives nothing from its previous round."""

import asyncio
from threading import Event

import pytest

from coframe.aggregation.partial_sum import Stripe
from coframe.node.rounds.accumulator import Accumulator, SumThreads
from coframe.protocol.errors import UnavailableError
from coframe.protocol.gate_config import Measurements
from coframe.protocol.rounds import Submission, Verdict
from tests.node.test_ledger import build_slot

SHARE = [Submission(build_slot("site").commitment, (), Verdict(None, Measurements(0, 0, 0, 0)), 0)]


class Stages:
    """The blob store, the round's context and the partial sum. An addition waits for both events."""

    def __init__(self):
        self.may_read, self.may_add = asyncio.Event(), Event()
        self.is_reading, self.is_adding, self.added_count = asyncio.Event(), Event(), 0
        self.evaluate_submission = None
        self.accumulator = Accumulator(self, self, self, SumThreads(1, 1))

    async def get(self, _blob):
        self.is_reading.set()
        await self.may_read.wait()
        return b""

    def add_delta(self, *_, sign):
        self.is_adding.set()
        self.may_add.wait(60)
        self.added_count += sign

    def export_stripe(self, _stripe):
        return b""


async def test_a_read_that_outlasts_the_round_adds_nothing():
    stages = Stages()
    stages.may_add.set()
    export = asyncio.create_task(stages.accumulator.export_stripe(SHARE, Stripe(0, 1)))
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

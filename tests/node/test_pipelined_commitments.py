"""A site may send its payload before the node pins the commitment. The receipt still needs the pin."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from coframe.node.api import slots
from coframe.node.api.challenge_source import ChallengeSource
from coframe.node.api.slots import SlotTransitions, UploadProgress
from coframe.node.state.ledger import Slot
from coframe.protocol.errors import Reason, UnavailableError
from coframe.protocol.rounds import ZERO_DIGEST, Commitment
from coframe.protocol.signatures import Signed
from tests.support.submissions import expect_refusal

PROGRESS = UploadProgress(0, 0, 1)


def build_commitment(payload_hash: str) -> Signed[Commitment]:
    return Signed(Commitment(1, ZERO_DIGEST, 0, "site", payload_hash, 1, ZERO_DIGEST), 2 * ZERO_DIGEST)


FIRST, SECOND = build_commitment("1" * 64), build_commitment("2" * 64)


class DelayedLedger:
    """Holds one slot. Its writes wait for ``is_released``, and it has no linearizable read before that."""

    def __init__(self) -> None:
        self.slot: Slot | None = None
        self.is_released = asyncio.Event()
        self.write_count = 0

    async def swap_slot(self, previous, slot, _open_state=None) -> bool:
        await self.is_released.wait()
        if is_expected := self.slot == previous:
            self.slot = slot
        self.write_count += 1
        return is_expected

    async def get_local_slot(self, _round_number, _participant) -> Slot | None:
        return self.slot

    async def get_slot(self, _round_number, _participant) -> Slot | None:
        await self.is_released.wait()
        return self.slot


@pytest.fixture
def ledger():
    return DelayedLedger()


@pytest.fixture
def workers(ledger, monkeypatch):
    monkeypatch.setattr(slots, "PIN_DELAY_S", 3600)
    monkeypatch.setattr(slots, "check_commitment", AsyncMock())
    view = SimpleNamespace(state=SimpleNamespace(phase="open", round_number=1, ended_round_number=0))
    view.state.require_record = lambda: SimpleNamespace(region_keys=None)
    return [SlotTransitions(ledger, view, None, node_index, ChallengeSource(None, None)) for node_index in range(2)]


async def test_prompt_payload_is_pinned_and_saved_in_one_transaction(ledger, workers):
    assert await workers[0].defer_pin(FIRST)
    state, slot = await workers[0].get_slot_for_payload(1, "site")
    assert (slot, ledger.slot) == (Slot(FIRST), None)
    ledger.is_released.set()
    await workers[0].mark_saved(state, slot, PROGRESS)
    assert (ledger.slot, ledger.write_count) == (Slot(FIRST, 0), 1)


async def test_slow_payload_is_pinned_before_it_is_saved(ledger, workers, monkeypatch):
    monkeypatch.setattr(slots, "PIN_DELAY_S", 0)
    ledger.is_released.set()
    assert await workers[0].defer_pin(FIRST)
    state, slot = await workers[0].get_slot_for_payload(1, "site")
    while ledger.slot is None:
        await asyncio.sleep(0)
    assert ledger.slot == Slot(FIRST)
    await workers[0].mark_saved(state, slot, PROGRESS)
    assert (ledger.slot, ledger.write_count) == (Slot(FIRST, 0), 2)


async def test_payload_is_saved_after_another_node_has_pinned_its_commitment(ledger, workers):
    assert await workers[0].defer_pin(FIRST)
    state, slot = await workers[0].get_slot_for_payload(1, "site")
    ledger.is_released.set()
    await workers[1].pin_commitment(FIRST)
    await workers[0].mark_saved(state, slot, PROGRESS)
    assert ledger.slot == Slot(FIRST, 0)


async def test_failed_copy_of_the_request_may_start_the_pin_during_the_save(ledger, workers, monkeypatch):
    assert await workers[0].defer_pin(FIRST)
    state, slot = await workers[0].get_slot_for_payload(1, "site")
    ledger.slot, swap_slot = slot, ledger.swap_slot  # Another node has pinned it.
    ledger.is_released.set()

    async def start_pin_and_swap(*arguments):
        workers[0].start_deferred_pin(slot)
        return await swap_slot(*arguments)

    monkeypatch.setattr(ledger, "swap_slot", start_pin_and_swap)
    await workers[0].mark_saved(state, slot, PROGRESS)
    assert ledger.slot == Slot(FIRST, 0)


@pytest.mark.parametrize("is_pin_started", [False, True])
async def test_second_of_two_concurrent_commitments_gets_no_receipt(ledger, workers, is_pin_started):
    assert await workers[0].defer_pin(FIRST)
    assert not await workers[0].defer_pin(SECOND)
    assert await workers[1].defer_pin(SECOND)
    state, slot = await workers[1].get_slot_for_payload(1, "site")
    ledger.is_released.set()
    await workers[0].pin_commitment(FIRST)
    if is_pin_started:
        workers[1].start_deferred_pin(slot)
    with expect_refusal(Reason.CONFLICTING_COMMITMENT, "the limit is one a round"):
        await workers[1].mark_saved(state, slot, PROGRESS)
    assert ledger.slot == Slot(FIRST)


async def test_failed_pin_is_repeated_before_the_save(ledger, workers, monkeypatch):
    swap_slot = ledger.swap_slot

    async def fail_once(*_arguments):
        monkeypatch.setattr(ledger, "swap_slot", swap_slot)
        raise UnavailableError("the transaction timed out")

    monkeypatch.setattr(ledger, "swap_slot", fail_once)
    ledger.is_released.set()
    assert await workers[0].defer_pin(FIRST)
    workers[0].start_deferred_pin(Slot(FIRST))
    await workers[0].mark_saved(*await workers[0].get_slot_for_payload(1, "site"), PROGRESS)
    assert ledger.slot == Slot(FIRST, 0)


async def test_another_worker_takes_an_answer_without_a_linearizable_read(ledger, workers):
    ledger.slot = Slot(FIRST, 0)
    assert not await workers[1].defer_pin(FIRST)
    assert (await workers[1].get_slot_for_answer(1, "site", 0))[1] == ledger.slot


@pytest.mark.parametrize("phase", ["open", "closed"])
async def test_resumed_audit_needs_no_linearizable_read(ledger, workers, phase):
    ledger.slot, workers[1]._view.state.phase = Slot(FIRST, 0), phase
    async with asyncio.timeout(1):
        assert (await workers[1].pin_commitment(FIRST, may_be_stale=True))[1:] == (Slot(FIRST, 0), False)
        assert (await workers[1].get_slot_for_answer(1, "site", 0))[1] == Slot(FIRST, 0)
    assert ledger.write_count == 0


@pytest.mark.parametrize("local_slot", [Slot(FIRST), Slot(SECOND, 0)])
async def test_stale_slot_refuses_no_commitment_or_payload_after_the_close(ledger, workers, local_slot):
    ledger.slot, ledger.get_local_slot = Slot(FIRST, 0), AsyncMock(return_value=local_slot)
    workers[1]._view.state.phase = "closed"
    ledger.is_released.set()
    assert (await workers[1].pin_commitment(FIRST, may_be_stale=True))[1] == Slot(FIRST, 0)
    assert (await workers[1].get_slot_for_payload(1, "site"))[1] == Slot(FIRST, 0)

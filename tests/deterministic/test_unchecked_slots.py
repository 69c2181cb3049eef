"""One node writes each slot. The other regions must not rely on the checks that it should have made."""

import asyncio

from msgspec.structs import replace

from coframe.node.api import slots
from coframe.node.state.ledger import Ledger
from coframe.protocol.gate_config import Measurements
from coframe.protocol.rounds import Commitment, Verdict, select_accepted
from coframe.protocol.signatures import SigningKey
from tests.deterministic.checker import Checker
from tests.deterministic.evaluation import decode_delta
from tests.deterministic.metadata import SimulatedMetadataStore
from tests.deterministic.nodes import SimulatedPool, get_key
from tests.deterministic.scenario import Behavior
from tests.deterministic.test_cross_check import run_regions

BEHAVIORS = (Behavior.HONEST,) * 2


def disable_checker(monkeypatch) -> None:
    """The checker would report the faulty write itself. These tests assert what the round makes of it."""
    monkeypatch.setattr(Checker, "_require", lambda *_: None)
    monkeypatch.setattr(Checker, "check_outcome", lambda *_: None)


def test_commitment_with_a_wrong_signature_is_not_combined_although_one_node_has_pinned_it(monkeypatch):
    sign_message, forged_sites = SigningKey.sign_message, []

    def sign_first_commitment_wrongly(key, message):
        if isinstance(message, Commitment) and forged_sites in ([], [message.participant]):
            key, forged_sites[:] = get_key("thief"), [message.participant]
        return sign_message(key, message)

    disable_checker(monkeypatch)
    monkeypatch.setattr(SigningKey, "sign_message", sign_first_commitment_wrongly)
    monkeypatch.setattr(slots, "check_commitment", lambda *_: asyncio.sleep(0))
    report, _, violation = run_regions(0, "aabbc", behaviors=BEHAVIORS)
    assert violation is None
    (submission,) = report.submissions
    assert report.revision is not None and submission.participant != forged_sites[0]


def test_verdict_in_a_slot_that_is_not_saved_is_not_combined(monkeypatch):
    mark_saved, forged_sites, pools = slots.SlotTransitions.mark_saved, [], []

    async def accept_first_payload(transitions, state, slot, progress):
        if not forged_sites:
            forged_sites.append(slot.participant)
            await transitions.pin_commitment(slot.commitment)  # The pin may have been deferred.
            checksum = int(decode_delta(pools[0].disks.contents[slot.commitment.message.payload]).sum())
            verdict = Verdict(None, Measurements(0, 0, 0, 0, weight=1, checksum=checksum))
            assert await Ledger(SimulatedMetadataStore(pools[0].etcd, 0)).swap_slot(
                slot, replace(slot, verdict=verdict)
            )
        return await mark_saved(transitions, state, slot, progress)

    async def record_pool(pool: SimulatedPool) -> None:
        pools.append(pool)

    disable_checker(monkeypatch)
    monkeypatch.setattr(slots.SlotTransitions, "mark_saved", accept_first_payload)
    report, _, violation = run_regions(0, "aabbc", behaviors=BEHAVIORS, run_task=record_pool)
    assert violation is None
    (submission,) = select_accepted(report.submissions)
    assert report.revision is not None and submission.participant != forged_sites[0]

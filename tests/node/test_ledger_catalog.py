"""Collection before a round's end must know the final slots."""

from types import SimpleNamespace

import pytest

from coframe.node.workers.maintenance_worker import LedgerCatalog


@pytest.mark.parametrize(
    ("phases", "is_pending", "expected"),
    [
        (("closed", "closed"), False, {"payload", "answer"}),
        (("closed", "closed"), True, None),
        (("open", "closed"), False, None),  # A delta may have been saved after the listing.
        (("closed", "ended"), False, None),  # The listing may have followed the deletion of the slots.
    ],
)
async def test_only_a_sealed_round_lists_its_submissions(phases, is_pending, expected):
    remaining_phases, commitment = iter(phases), SimpleNamespace(message=SimpleNamespace(payload="payload"))

    async def get_state():
        return SimpleNamespace(round_number=1, phase=next(remaining_phases))

    async def list_slots(_):
        return [SimpleNamespace(commitment=commitment, answers=["answer"], is_pending=is_pending)]

    catalog = LedgerCatalog(None, None)
    catalog._ledger = SimpleNamespace(get_state=get_state, list_slots=list_slots)
    assert await catalog.list_sealed_blobs(1) == expected

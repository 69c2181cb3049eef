"""The fills that a region's nodes add before and at the close are those that replay computes."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from coframe.aggregation import _native
from coframe.aggregation.partial_sum import CHECKSUM_MODULUS, Stripe
from coframe.node.rounds.fills import FillSum
from coframe.node.rounds.slot_table import SlotTable
from coframe.node.state.ledger import Slot, list_submissions
from coframe.protocol.blobs import BlobKind
from coframe.protocol.gate_config import FULL_WEIGHT, Q16_ONE, Measurements
from coframe.protocol.members import Roster
from coframe.protocol.rounds import Verdict
from coframe.simulation.federation import Federation
from tests.aggregation.test_shares import OffsetSite, definition, draw_vector  # noqa: F401
from tests.node.test_ledger import build_slot

SITE_COUNT = 6


@pytest.fixture(scope="module")
def federation(definition):  # noqa: F811
    federation, length = Federation(definition, 1, 1), len(definition.genesis_weights)
    for _ in range(2):
        federation.run_round([OffsetSite(draw_vector(index, length)) for index in range(SITE_COUNT)])
    return federation


def build_decided_slot(site: str, weight: int) -> Slot:
    return Slot(build_slot(site).commitment, 0, (), Verdict(None, Measurements(0, 0, 0, Q16_ONE, weight=weight)))


@pytest.mark.parametrize("node_indices", [(0,), (0, 1)])
async def test_fills_that_were_added_early_or_guessed_wrongly_give_the_replayed_sum(federation, node_indices):
    context, reads = federation.open_round(), asyncio.Queue()
    stripe, sites = Stripe(0, len(context.base_weights)), sorted(context.record.get_history().shares.sites)
    contents = federation._blobs | {context.record.base_weights: context.base_weights.tobytes()}

    async def read_blob(blob):
        reads.put_nowait(blob)
        return contents[blob]

    table = SlotTable(None, context.record.round_number, SITE_COUNT, lambda: None)

    def decide_slots(weights: dict[str, int]) -> None:
        table.adopt_slots(build_decided_slot(site, weight) for site, weight in weights.items())
        for site in weights:
            table.mark_verified(site)

    checkers = SimpleNamespace(regions={"a": node_indices}, get_region=lambda _: "a", region_count=2)
    roster, blobs = Roster(dict.fromkeys(sites, "0" * 64)), SimpleNamespace(get=read_blob)
    nodes = [FillSum(context, blobs, roster, index, checkers) for index in node_indices]
    decide_slots({**dict.fromkeys(sites[:3], FULL_WEIGHT), sites[3]: FULL_WEIGHT // 4})
    tasks = [asyncio.create_task(node.add_expected_terms(table, lambda: True)) for node in nodes]
    assert [(await reads.get()).kind for _ in range(3)] == [BlobKind.SUBMISSION] * 3  # One damped site, two absent.
    decide_slots({sites[4]: FULL_WEIGHT})
    accepted, total, checksum = list_submissions(table.slots.values()), context.create_partial_sum(), 0
    for node in nodes:
        async with node.hold_fills(accepted, (), node_indices) as fills:
            total.add_exports([item.export_stripe(stripe) for item in fills.sums])
            checksum += fills.checksum
    for task in tasks:
        task.cancel()

    expected = context.create_partial_sum()
    for term in context.list_fill_terms(accepted):
        context.add_fill_term(term, contents[term.blob], expected)
    assert expected.get_sums(stripe).any() and np.array_equal(total.get_sums(stripe), expected.get_sums(stripe))
    assert checksum % CHECKSUM_MODULUS == _native.compute_checksum(total.get_sums(stripe), 0, context._checksum_key)
    later_reads = [reads.get_nowait() for _ in range(reads.qsize())]
    assert [blob for blob in later_reads if blob.kind is BlobKind.SUBMISSION] == [
        context.record.get_history().shares.sites[sites[4]].payload
    ]

"""The fills that a region's nodes add before and at the close are those that replay computes."""

import asyncio
import copy
import random
from contextlib import asynccontextmanager, nullcontext
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from msgspec.structs import replace

from coframe.aggregation import _native
from coframe.aggregation.partial_sum import CHECKSUM_MODULUS, Stripe
from coframe.aggregation.shares import FillTerm
from coframe.concurrency.memory_budget import MemoryBudget
from coframe.node.rounds import fills as fills_module
from coframe.node.rounds.fills import FillSum
from coframe.node.rounds.publisher import Publisher
from coframe.node.rounds.slot_table import SlotTable
from coframe.node.state.blocked_publications import describe_blocked_publication
from coframe.node.state.ledger import Slot, list_submissions
from coframe.protocol.blobs import BlobKind
from coframe.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from coframe.protocol.gate_config import FULL_WEIGHT, Q16_ONE, Measurements
from coframe.protocol.members import Roster
from coframe.protocol.rounds import Verdict
from coframe.simulation.federation import Federation
from coframe.storage.blobs.fetching import AbsentFromMajorityError, CorruptBlobError
from tests.aggregation.test_shares import OffsetSite, definition, draw_vector  # noqa: F401
from tests.node.test_ledger import build_slot

SITE_COUNT = 6


@pytest.fixture
def federation(definition):  # noqa: F811
    federation, length = Federation(definition, 1, 1), len(definition.genesis_weights)
    for _ in range(2):
        federation.run_round([OffsetSite(draw_vector(index, length)) for index in range(SITE_COUNT)])
    return federation


def build_decided_slot(site: str, weight: int) -> Slot:
    return Slot(build_slot(site).commitment, 0, (), Verdict(None, Measurements(0, 0, 0, Q16_ONE, weight=weight)))


class Region:
    """The fills of one region's nodes in the federation's next round."""

    def __init__(self, federation: Federation, node_indices: tuple[int, ...], region_count: int = 2) -> None:
        self.context = context = federation.open_round()
        self.node_indices, self.payload_reads = node_indices, asyncio.Queue()
        self.sites = sorted(context.record.get_history().shares.sites)
        self.contents = federation._blobs | {context.record.base_weights: context.base_weights.tobytes()}
        self.table = SlotTable(None, context.record.round_number, SITE_COUNT, lambda: None, lambda _: None)
        checkers = SimpleNamespace(regions={"a": node_indices}, get_region=lambda _: "a", region_count=region_count)
        roster = Roster(dict.fromkeys(self.sites, "0" * 64))
        self.describe_wrong_archive = AsyncMock(return_value=None)
        self.nodes = [
            FillSum(context, self, roster, index, checkers, MemoryBudget(1 << 30), self.describe_wrong_archive)
            for index in node_indices
        ]

    async def get(self, blob):
        if blob.kind is BlobKind.SUBMISSION:
            self.payload_reads.put_nowait(blob)
        if isinstance(content := self.contents[blob], Exception):
            raise content
        return content

    def decide_slots(self, weights: dict[str, int]) -> None:
        self.table.adopt_slots(build_decided_slot(site, weight) for site, weight in weights.items())
        for site in weights:
            self.table.mark_verified(site)

    @asynccontextmanager
    async def add_expected_terms(self, is_late: bool):
        tasks = [asyncio.create_task(node.add_expected_terms(self.table, lambda: is_late)) for node in self.nodes]
        yield
        await self.check_sealed_fills()
        for task in tasks:
            task.cancel()

    async def wait_for_additions(self) -> None:
        """Return once the first node has handled the verdicts so far."""
        for _ in range(4):  # The notification passes through several callbacks.
            await asyncio.sleep(0)
        async with self.nodes[0]._lock:
            await asyncio.sleep(0)

    async def check_sealed_fills(self) -> None:
        context, stripe = self.context, Stripe(0, len(self.context.base_weights))
        sums, checksum = await self.sum_sealed_fills()
        expected = context.create_partial_sum()
        for term in context.list_fill_terms(list_submissions(self.table.slots.values())):
            context.add_fill_term(term, self.contents[term.blob], expected)
        assert sums.any() and np.array_equal(sums, expected.get_sums(stripe))
        assert checksum == _native.compute_checksum(sums, 0, context._checksum_key)

    async def sum_sealed_fills(self) -> tuple[np.ndarray, int]:
        """Return the totals of the nodes' sums and of their checksums."""
        context, stripe = self.context, Stripe(0, len(self.context.base_weights))
        accepted, total, checksum = list_submissions(self.table.slots.values()), context.create_partial_sum(), 0
        for node in self.nodes:
            async with node.hold_fills(accepted, (), self.node_indices) as fills:
                total.add_exports([item.export_stripe(stripe) for item in fills.sums])
                checksum += fills.checksum
        return total.get_sums(stripe), checksum % CHECKSUM_MODULUS


@pytest.mark.parametrize("node_indices", [(0,), (0, 1)])
async def test_fills_that_were_added_early_or_guessed_wrongly_give_the_replayed_sum(federation, node_indices):
    region = Region(federation, node_indices)
    sites = region.sites
    region.decide_slots({**dict.fromkeys(sites[:3], FULL_WEIGHT), sites[3]: FULL_WEIGHT // 4})
    async with region.add_expected_terms(is_late=True):
        assert len({await region.payload_reads.get() for _ in range(3)}) == 3  # One damped site and two absent ones.
        region.decide_slots({sites[4]: FULL_WEIGHT})
    assert region.payload_reads.qsize() <= 1


async def test_reference_of_a_site_that_the_gates_have_damped_is_read_once_and_before_its_verdict(federation):
    region = Region(federation, (0,))
    weights = {**dict.fromkeys(region.sites, FULL_WEIGHT), region.sites[0]: FULL_WEIGHT // 4}
    slots = [build_decided_slot(site, weight) for site, weight in weights.items()]
    region.table.adopt_slots(replace(slot, verdict=None) for slot in slots)
    measurements = {slot.participant: slot.verdict.measurements for slot in slots}
    task = asyncio.create_task(region.nodes[0].prefetch_references(region.table, lambda: measurements))
    async with asyncio.timeout(10):
        blob = await region.payload_reads.get()
    region.decide_slots(weights)
    await region.check_sealed_fills()
    task.cancel()
    assert blob == region.context.record.get_history().shares.sites[region.sites[0]].payload
    assert region.payload_reads.empty()


@pytest.mark.parametrize("node_indices", [(0,), (0, 1), (0, 2, 4)])
async def test_fills_of_a_pool_of_one_region_give_the_replayed_sum_after_a_wrong_guess(federation, node_indices):
    region = Region(federation, node_indices, region_count=1)
    region.decide_slots(dict.fromkeys(region.sites[:3], FULL_WEIGHT))
    await region.check_sealed_fills()
    region.decide_slots({region.sites[3]: FULL_WEIGHT})
    await region.check_sealed_fills()


@pytest.mark.parametrize("faulty_index", range(2))
async def test_error_that_one_node_repeats_in_every_fill_changes_the_checksum(federation, faulty_index):
    region = Region(federation, (0, 1), region_count=1)
    context = region.context

    def add_wrong_term(term, content, fills, thread_count):
        return context.add_fill_term(FillTerm(term.blob, term.factor // 2), content, fills, thread_count)

    region.nodes[faulty_index]._context = faulty_context = copy.copy(context)
    faulty_context.add_fill_term = add_wrong_term
    region.decide_slots(dict.fromkeys(region.sites[:3], FULL_WEIGHT))
    sums, checksum = await region.sum_sealed_fills()
    assert checksum != _native.compute_checksum(sums, 0, context._checksum_key)


async def test_fills_are_added_before_the_seal_although_the_first_verdict_limits_them(federation):
    region = Region(federation, (0,))
    *sites, last_site = region.sites
    async with region.add_expected_terms(is_late=False):
        for index, site in enumerate(sites):
            region.decide_slots({site: FULL_WEIGHT // 8 << index if index < 2 else FULL_WEIGHT})
            await region.wait_for_additions()
        assert region.payload_reads.qsize() == 2
        region.decide_slots({last_site: FULL_WEIGHT})
    assert region.payload_reads.qsize() == 2


async def test_fills_whose_factors_change_with_each_verdict_are_not_added_repeatedly(federation):
    region = Region(federation, (0,))
    async with region.add_expected_terms(is_late=False):
        for index, site in enumerate(region.sites):
            region.decide_slots({site: 8 + 8 * index})  # The fills exceed the total weight, which limits them.
            await region.wait_for_additions()
    assert region.payload_reads.qsize() <= SITE_COUNT + 1


@pytest.mark.parametrize("seed", range(12))
async def test_incremental_sums_equal_the_revision_function_on_a_random_history(definition, seed):  # noqa: F811
    """Sites share payloads and weights, and their verdicts arrive in any order, before or after the others are late."""
    generator, length = random.Random(seed), len(definition.genesis_weights)
    sites = [
        OffsetSite(draw_vector(generator.randrange(2), length), tuple(generator.sample(range(2, 20), 2)))
        for _ in range(SITE_COUNT)
    ]
    federation = Federation(definition, 1, 1)
    for _ in range(generator.randint(1, 4)):
        federation.run_round(sites)
    region = Region(federation, generator.choice([(0,), (0, 1), (0, 2, 4)]), generator.choice([1, 2]))
    async with region.add_expected_terms(is_late=generator.random() < 0.25):
        for site in generator.sample(region.sites, generator.randint(4, SITE_COUNT)):
            region.decide_slots({site: generator.choice([FULL_WEIGHT, *[FULL_WEIGHT * 3 // 4] * 3])})
            await region.wait_for_additions()


def select_accepted_sites(region: Region, count: int):
    region.decide_slots(dict.fromkeys(region.sites[:count], FULL_WEIGHT))
    return list_submissions(region.table.slots.values())


async def test_fill_that_an_omission_raises_above_the_minimum_is_looked_up_too(federation):
    region = Region(federation, (0,))
    shares = region.context.record.get_history().shares
    shares.sites[region.sites[-1]] = replace(shares.sites[region.sites[-1]], weight=5 << 8)
    accepted, absent_sites = select_accepted_sites(region, 2), region.sites[2:]
    payloads = [shares.sites[site].payload for site in absent_sites]
    assert payloads[-1] not in {term.blob for term in region.context.list_fill_terms(accepted)}
    region.contents |= dict.fromkeys(payloads, RefusalError(Reason.NOT_FOUND, "no node has the blob"))
    assert await region.nodes[0].find_lost_sites(accepted) == absent_sites


@pytest.mark.parametrize("error", [UnavailableError("no archive"), AbsentFromMajorityError("2 of 3"), TimeoutError()])
async def test_site_whose_reference_is_only_unreadable_is_not_omitted(federation, error):
    region = Region(federation, (0,))
    region.contents[region.context.record.get_history().shares.sites[region.sites[-1]].payload] = error
    assert await region.nodes[0].find_lost_sites(select_accepted_sites(region, SITE_COUNT - 1)) == []


async def test_reference_whose_pieces_give_another_hash_is_omitted(federation):
    region = Region(federation, (0,))
    payload = region.context.record.get_history().shares.sites[region.sites[-1]].payload
    region.contents[payload] = CorruptBlobError("its pieces give another hash")
    assert await region.nodes[0].find_lost_sites(select_accepted_sites(region, SITE_COUNT - 1)) == region.sites[-1:]


async def test_reference_that_a_wrong_archive_lacks_is_not_omitted(federation):
    region = Region(federation, (0,))
    payload = region.context.record.get_history().shares.sites[region.sites[-1]].payload
    region.contents[payload] = RefusalError(Reason.NOT_FOUND, "no node has the blob")
    accepted = select_accepted_sites(region, SITE_COUNT - 1)
    region.describe_wrong_archive.return_value = "the archive lacks the pool's marker"
    assert await region.nodes[0].find_lost_sites(accepted) == []
    assert region.nodes[0].has_unreadable_blob
    region.describe_wrong_archive.return_value = None
    assert await region.nodes[0].find_lost_sites(accepted) == region.sites[-1:]


async def test_each_timeout_of_a_reference_doubles_its_next_timeout(federation, monkeypatch):
    def record_timeout(timeout_s):
        timeouts_s.append(timeout_s)
        return asyncio.timeout(None)

    region, timeouts_s = Region(federation, (0,)), []
    payload = region.context.record.get_history().shares.sites[region.sites[-1]].payload
    region.contents[payload] = TimeoutError()
    monkeypatch.setattr(fills_module, "asyncio", SimpleNamespace(timeout=record_timeout))
    for _ in range(3):
        with pytest.raises(UnavailableError):
            await region.nodes[0]._find_blob(payload)
    assert [timeout_s / timeouts_s[0] for timeout_s in timeouts_s] == [1, 2, 4]


@pytest.mark.parametrize(("format_version", "is_omitted"), [(5, False), (6, True)])
async def test_reference_above_a_lowered_residual_limit_is_omitted(federation, format_version, is_omitted):
    gates = replace(federation.config.gates, residual_limit=0)
    federation.config = replace(federation.config, gates=gates, version=format_version)
    region = Region(federation, (0,))
    accepted = select_accepted_sites(region, SITE_COUNT - 1)
    assert await region.nodes[0].find_lost_sites(accepted) == region.sites[-1:] * is_omitted
    with pytest.raises(IntegrityError, match="residual of a reference delta") if is_omitted else nullcontext():
        await region.check_sealed_fills()


async def test_status_names_a_closed_round_that_waits_for_a_reference(federation):
    region, records = Region(federation, (0,)), {}
    region.contents[region.context.record.get_history().shares.sites[region.sites[-1]].payload] = UnavailableError("")
    table = Mock(read_sealed_submissions=AsyncMock(return_value=select_accepted_sites(region, SITE_COUNT - 1)))
    metadata = Mock(get=AsyncMock(side_effect=records.get))
    metadata.transact = AsyncMock(side_effect=lambda _, puts: records.update(puts))
    director = Mock(failures=Mock(wait_for_change=AsyncMock(side_effect=[None, None, EOFError])))
    with pytest.raises(EOFError):  # The plan is unchanged after two failed attempts.
        await Publisher(metadata, *[None] * 6)._wait_for_other_lost_sites(
            director, Mock(fills=region.nodes[0], table=table), Mock(round_number=3, lost_sites=())
        )
    assert "Round 3 waits" in await describe_blocked_publication(metadata, Mock(phase="closed", round_number=3))
    assert await describe_blocked_publication(metadata, Mock(phase="closed", round_number=4)) is None

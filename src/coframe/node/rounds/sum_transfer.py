"""Lets a standby region take over a round without reading every payload, and without trusting the surviving region.

During the round, the standby asks each checking region for the checksum of its sum, under a new key that the other
region never sees. Once the standby needs a sum, it fetches one region's dense sum of exactly the deltas that the other
region's last checksum covers, and compares them. The result is wrong only if both regions are.
"""

import asyncio
import secrets
from collections.abc import Callable, Mapping, Sequence, Set
from contextlib import suppress
from functools import partial
from typing import NamedTuple, NoReturn

import structlog
from aiohttp import web

from coframe.aggregation.partial_sum import BLOCK_LENGTH, KEYED_CHECKSUM_MODULUS
from coframe.concurrency.tasks import TaskCache, run_until_first, start_task
from coframe.concurrency.timing import FAILOVER_S, FAILURE_TIMEOUT_S, MIN_LAG_S, TICK_S
from coframe.node.control import ControlClient
from coframe.node.http_buffers import receive_into, send_buffer
from coframe.node.keys.node_keys import NodeKeys
from coframe.node.rounds.accumulator import DENSE_BYTES_PER_WEIGHT, Accumulator, ImportedSum, SumImport
from coframe.node.rounds.checking_regions import CheckerSelection, select_evaluator
from coframe.node.rounds.peers import Peers
from coframe.node.rounds.slot_table import SlotTable
from coframe.protocol.attestations import SumChecksum
from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.encoding import Bytes, Count, Digest, Message, PositiveCount, encode_message
from coframe.protocol.errors import CoframeError, IntegrityError, UnavailableError
from coframe.protocol.gate_config import Measurements
from coframe.protocol.rounds import Submission, Verdict
from coframe.protocol.signatures import Signed
from coframe.storage.blobs.scheduling import run_tasks
from coframe.storage.crash_points import InjectedFault, is_fault_injected

SUM_CHECKSUM_PATH = "/sum-checksum"
SUM_OFFER_PATH = "/sum-offer"
SUM_EXPORT_PATH = "/sum-export"
EXPORT_SIZE_HEADER = "Coframe-Export-Size"
MIN_IMPORTED_DELTA_COUNT = 8  # A dense sum has the size of 7 to 10 compact payloads.
MIN_NEW_DELTA_COUNT = 2 * MIN_IMPORTED_DELTA_COUNT
# A connection carries at most 4 MB in a round trip, Linux's default send buffer. That is 130 Mbit/s at 250 ms.
DISTANT_PART_COUNT = 6
POLL_INTERVAL_S = FAILURE_TIMEOUT_S

logger = structlog.get_logger()


class ChecksumRequest(Message, frozen=True):
    round_number: Count
    key: Digest


class OfferRequest(Message, frozen=True):
    round_number: Count
    standby_index: Count


class ExportRequest(OfferRequest, frozen=True):
    deltas: dict[str, Measurements]
    is_for_region: bool  # The recipient divides the deltas among its region's nodes, and sends the total of their sums.
    part_index: Count = 0  # The reply has this part of the export's bytes.
    part_count: PositiveCount = 1


class RegionChecksum(NamedTuple):
    key: str
    deltas: dict[str, Measurements]
    checksum: int


def _get_part(export: memoryview, part_index: int, part_count: int) -> memoryview:
    part_size = -(-len(export) // part_count)
    return export[part_index * part_size :][:part_size]


class SumTransfer:
    """Both sides of the transfer, for one round. Only a region of one node imports, since shares differ by region."""

    def __init__(
        self,
        keys: NodeKeys,
        control: ControlClient,
        peers: Peers,
        checkers: CheckerSelection,
        table: SlotTable,
        accumulator: Accumulator,
    ) -> None:
        self._keys, self._control, self._peers, self._checkers = keys, control, peers, checkers
        self._table, self._accumulator = table, accumulator
        self._checksums: dict[str, RegionChecksum] = {}  # By region.
        self._exports: TaskCache[bytes, Bytes] = TaskCache(1, cancels_abandoned=True)
        (self._stripe,) = accumulator.context.split_stripes(1)
        accumulator.find_import = self._find_import

    async def compute_checksum(self, request: ChecksumRequest) -> Signed[SumChecksum]:
        key = bytes.fromhex(request.key)
        checksum, deltas = await self._accumulator.read_snapshot(lambda item: item.compute_keyed_checksum(key))
        message = SumChecksum(request.round_number, request.key, deltas, f"{checksum:016x}")
        return self._keys.signer.sign_message(message)

    async def wait_for_offer(self, request: OfferRequest) -> None:
        """An export changes this node's sum, so the standby's own view, which may be partial, does not start one."""
        checkers, accumulator = self._checkers, self._accumulator

        def is_selected() -> bool:
            return request.standby_index in checkers.nodes or self._peers.node_index not in checkers.nodes

        while not is_selected() and not accumulator.is_sealed:
            await checkers.changes.wait_for_change(TICK_S)
        await accumulator.wait_for_release()
        # The round usually ends meanwhile. Otherwise a director may have asked the standby for a result.
        await checkers.changes.wait_until(is_selected, MIN_LAG_S)

    async def send_export(self, http_request: web.Request, request: ExportRequest) -> web.StreamResponse:
        """The requests for all parts share one export, which is kept for ``FAILOVER_S``."""
        key = encode_message([request.deltas, request.is_for_region])
        export = memoryview(await self._exports.get_result(key, partial(self._compute_export, request)))
        asyncio.get_running_loop().call_later(FAILOVER_S, self._exports.discard_results, key.__eq__)
        part = _get_part(export, request.part_index, request.part_count)
        return await send_buffer(http_request, part, {EXPORT_SIZE_HEADER: str(len(export))})

    async def _compute_export(self, request: ExportRequest) -> Bytes:
        """This node's region holds the payloads by which ``request`` differs from its sum, and the standby does not."""
        await self.wait_for_offer(request)
        node_index = self._peers.node_index
        regions = self._checkers.ranked_regions if request.is_for_region else {}
        node_indices = regions.get(self._checkers.get_region(node_index), (node_index,))
        shares: dict[int, list[Submission]] = {index: [] for index in node_indices}
        for submission in self._list_submissions(request.deltas):
            shares[select_evaluator(self._table.slots[submission.participant], node_indices)].append(submission)
        share = shares.pop(node_index, [])
        tasks = [start_task(self._fetch_export(items, index, request.standby_index)) for index, items in shares.items()]

        def export_sum(exports: Sequence[Bytes]) -> Bytes:
            error_sums = []
            if is_fault_injected(InjectedFault.WRONG_SUM):
                error_sums.append(self._accumulator.context.create_partial_sum())
                error_sums[0].inject_error()
            return self._accumulator.partial_sum.export_stripe(self._stripe, *error_sums, exports=exports)

        try:
            return await self._accumulator.export_share(share, tasks, export_sum)
        finally:
            for task in tasks:
                task.cancel()

    async def _fetch_export(self, submissions: Sequence[Submission], source_index: int, standby_index: int) -> Bytes:
        deltas = {item.participant: item.verdict.measurements for item in submissions if item.verdict.measurements}
        is_for_region = standby_index == self._peers.node_index
        part_count = DISTANT_PART_COUNT if is_for_region else 1
        max_size = 2 * DENSE_BYTES_PER_WEIGHT * (self._accumulator.partial_sum.parameter_count + BLOCK_LENGTH)
        buffers: list[memoryview] = []  # One, which all parts fill.

        async def receive_part(index: int) -> None:
            request = ExportRequest(self._table.round_number, standby_index, deltas, is_for_region, index, part_count)
            async with self._control.open_reply(source_index, SUM_EXPORT_PATH, request) as response:
                size = int(response.headers[EXPORT_SIZE_HEADER])
                buffers[:] = buffers or [allocate_buffer(min(size, max_size))]
                part = _get_part(buffers[0], index, part_count)
                if (size, response.content_length) != (len(buffers[0]), len(part)):
                    raise IntegrityError(f"part {index} is of an export of {size} bytes, expected {len(buffers[0])}")
                await receive_into(response, part)

        async def receive_export() -> Bytes:
            await run_tasks(map(receive_part, range(part_count)))
            return buffers[0]

        return await run_until_first(receive_export(), self._wait_for_source_loss(source_index))

    async def _wait_for_source_loss(self, node_index: int) -> NoReturn:
        """An export needs no metadata quorum, so a node of a checking region that lacks only that is not lost."""
        while True:
            try:
                await self._peers.wait_for_loss(node_index)
            except UnavailableError:
                is_checking = self._checkers.get_region(node_index) in self._checkers.regions
                heartbeat = self._peers.get_answering_nodes().get(node_index)
                if not is_checking or heartbeat is None or (heartbeat.is_available and not heartbeat.is_stalled):
                    raise
            await self._peers.wait_for_change()

    async def poll_checksums(self, is_near_close: Callable[[], bool]) -> None:
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            if self._is_standby():
                # Near the close, each payload that a checksum lacks would delay the publication.
                min_count = 1 if is_near_close() else MIN_NEW_DELTA_COUNT
                regions = [item for item in self._checkers.regions.items() if self._is_outdated(item[0], min_count)]
                await asyncio.gather(*(self._poll_region(*item) for item in regions))

    def _is_outdated(self, region: str, min_new_count: int) -> bool:
        """A sum takes a delta long before its verdict, and in a burst most verdicts arrive together."""
        covered_count = len(self._checksums[region].deltas) if region in self._checksums else 0
        delta_count = self._table.accepted_count + len(self._table.pending)
        return delta_count >= max(MIN_IMPORTED_DELTA_COUNT, covered_count + min_new_count)

    def _is_standby(self) -> bool:
        """Whether this node alone is the next region."""
        regions = list(self._checkers.ranked_regions.values())
        return self._checkers.region_count > 1 and regions[2:3] == [(self._peers.node_index,)]

    async def _poll_region(self, region: str, node_indices: tuple[int, ...]) -> None:
        request = ChecksumRequest(self._table.round_number, secrets.token_hex(32))

        async def fetch_checksum(node_index: int) -> SumChecksum:
            signed = await self._control.call(node_index, SUM_CHECKSUM_PATH, Signed[SumChecksum], request)
            reply = self._keys.trust_root.verify_message(signed)
            if reply.key != request.key or not self._keys.trust_root.is_node_key(node_index, signed.signer or ""):
                raise IntegrityError(f"the checksum from node {node_index} has another key or signer")
            return reply

        try:
            async with asyncio.timeout(2 * FAILOVER_S):
                replies = await asyncio.gather(*map(fetch_checksum, node_indices))
        except (CoframeError, TimeoutError) as error:
            logger.info("sum_checksum_not_fetched", region=region, error=repr(error))
            return
        deltas = {site: measurements for reply in replies for site, measurements in reply.deltas.items()}
        if len(deltas) == sum(len(reply.deltas) for reply in replies):  # Otherwise a delta is moving between nodes.
            checksum = sum(int(reply.checksum, 16) for reply in replies) % KEYED_CHECKSUM_MODULUS
            self._checksums[region] = RegionChecksum(request.key, deltas, checksum)

    def _find_import(self, missing_sites: Set[str]) -> SumImport | None:
        """Each checksum serves one import. If that fails, the accumulator reads the payloads."""
        available = self._checkers.ranked_regions
        sources = {
            available[source][0]: checksum
            for region, checksum in self._checksums.items()
            for source in sorted(self._checksums.keys() & available.keys() - {region})
            if len(checksum.deltas) >= MIN_IMPORTED_DELTA_COUNT and not missing_sites.isdisjoint(checksum.deltas)
        }
        if not sources:
            return None
        checksums, self._checksums = self._checksums, {}

        async def restore_checksums() -> None:
            """The selection of a returning node follows the others' once it hears them."""
            await self._checkers.changes.wait_until(
                lambda: self._peers.node_index not in self._checkers.nodes and not self._accumulator.is_sealed
            )
            self._checksums = checksums | self._checksums

        sites = {site for checksum in sources.values() for site in checksum.deltas}
        return SumImport(sites, lambda: run_until_first(self._fetch_sum(sources), restore_checksums()))

    async def _fetch_sum(self, sources: Mapping[int, RegionChecksum]) -> ImportedSum | None:
        """``sources`` has, by node index, the checksum of another region. Try each, since a loss may be unknown."""
        round_number = self._table.round_number
        for source_index in await self._rank_sources(list(sources)):
            try:
                imported = await self._fetch_checked_sum(sources[source_index], source_index)
            except (CoframeError, TimeoutError) as error:
                logger.warning("sum_not_imported", round=round_number, source=source_index, error=repr(error))
                continue
            size = sum(map(len, imported.exports))
            logger.info("sum_imported", round=round_number, delta_count=len(imported.submissions), size=size)
            return imported
        return None

    async def _rank_sources(self, node_indices: Sequence[int]) -> list[int]:
        """A region that still checks keeps its sum. If both do, one is overdue, and the other offers its sum first."""
        request = OfferRequest(self._table.round_number, self._peers.node_index)

        async def fetch_offer(node_index: int) -> int:
            with suppress(CoframeError):
                await self._control.call(node_index, SUM_OFFER_PATH, bool, request)
                return node_index
            return await asyncio.sleep(FAILOVER_S, node_index)

        preferred = [index for index in node_indices if index in self._checkers.nodes]
        if len(preferred) > 1:
            with suppress(TimeoutError):
                async with asyncio.timeout(FAILOVER_S):
                    preferred = [await run_until_first(*map(fetch_offer, preferred))]
        return sorted(node_indices, key=lambda index: (index not in preferred, index))

    async def _fetch_checked_sum(self, expected: RegionChecksum, source_index: int) -> ImportedSum:
        submissions = self._list_submissions(expected.deltas)
        # Waiting as long as the payloads would take at most doubles the time.
        payload_bytes = sum(submission.payload.size for submission in submissions)
        timeout_s = FAILOVER_S + self._peers.get_health_view().estimate_link_time_s(source_index, payload_bytes)
        async with asyncio.timeout(timeout_s):
            exports = [await self._fetch_export(submissions, source_index, self._peers.node_index)]
        compute = partial(self._accumulator.partial_sum.compute_export_checksum, exports, bytes.fromhex(expected.key))
        if (checksum := await asyncio.to_thread(compute)) != expected.checksum:
            raise IntegrityError(
                f"the sum has checksum {checksum:x}, expected {expected.checksum:x} from another region"
            )
        return ImportedSum(exports, submissions)

    def _list_submissions(self, deltas: Mapping[str, Measurements]) -> list[Submission]:
        """The audits of some may be incomplete. The accumulator compares each with its verdict later."""
        if unknown := deltas.keys() - self._table.slots.keys():
            raise UnavailableError(f"this node has not seen the slots of {len(unknown)} deltas of the sum")
        slots = self._table.slots
        return [Submission(slots[site].commitment, (), Verdict(None, item), 0) for site, item in deltas.items()]

"""Lets a standby region take over a round without reading every payload, and without trusting the surviving region.

During the round, the standby asks each checking region for the checksum of its sum, under a new key that the other
region never sees. Once the standby needs a sum, it fetches one region's dense sum of exactly the deltas that the other
region's last checksum covers, and compares them. The result is wrong only if both regions are.
"""

import asyncio
import secrets
from collections.abc import Callable, Mapping, Sequence, Set
from functools import partial
from typing import NamedTuple

import structlog

from coframe.aggregation.partial_sum import KEYED_CHECKSUM_MODULUS
from coframe.concurrency.tasks import TaskCache, run_until_first, start_task
from coframe.concurrency.timing import FAILOVER_S, FAILURE_TIMEOUT_S
from coframe.node.control import ControlClient
from coframe.node.http_buffers import receive_buffer
from coframe.node.keys.node_keys import NodeKeys
from coframe.node.rounds.accumulator import DENSE_BYTES_PER_WEIGHT, Accumulator, ImportedSum
from coframe.node.rounds.checking_regions import CheckerSelection, select_evaluator
from coframe.node.rounds.peers import Peers
from coframe.node.rounds.slot_table import SlotTable
from coframe.protocol.attestations import SumChecksum
from coframe.protocol.encoding import Bytes, Count, Digest, Message, PositiveCount, encode_message
from coframe.protocol.errors import CoframeError, IntegrityError, UnavailableError
from coframe.protocol.gate_config import Measurements
from coframe.protocol.rounds import Submission, Verdict
from coframe.protocol.signatures import Signed
from coframe.storage.blobs.scheduling import run_tasks
from coframe.storage.crash_points import InjectedFault, is_fault_injected

SUM_CHECKSUM_PATH = "/sum-checksum"
SUM_EXPORT_PATH = "/sum-export"
MIN_IMPORTED_DELTA_COUNT = 8  # A dense sum has the size of 7 to 10 compact payloads.
MIN_NEW_DELTA_COUNT = 2 * MIN_IMPORTED_DELTA_COUNT
# A connection carries at most 4 MB in a round trip, Linux's default send buffer. That is 130 Mbit/s at 250 ms.
DISTANT_PART_COUNT = 6
POLL_INTERVAL_S = FAILURE_TIMEOUT_S

logger = structlog.get_logger()


class ChecksumRequest(Message, frozen=True):
    round_number: Count
    key: Digest


class ExportRequest(Message, frozen=True):
    round_number: Count
    deltas: dict[str, Measurements]
    node_indices: tuple[Count, ...]  # They hold the deltas. The first adds the others' sums, so that one sum is sent.
    part_index: Count = 0  # The reply has this part of the export's bytes.
    part_count: PositiveCount = 1


class RegionChecksum(NamedTuple):
    key: str
    deltas: dict[str, Measurements]
    checksum: int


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
        self._exports: TaskCache[bytes, Bytes] = TaskCache(1)
        (self._stripe,) = accumulator.context.split_stripes(1)
        accumulator.fetch_sum = self._fetch_sum

    async def compute_checksum(self, request: ChecksumRequest) -> Signed[SumChecksum]:
        key = bytes.fromhex(request.key)
        checksum, deltas = await self._accumulator.read_snapshot(lambda item: item.compute_keyed_checksum(key))
        message = SumChecksum(request.round_number, request.key, deltas, f"{checksum:016x}")
        return self._keys.signer.sign_message(message)

    async def export_sum(self, request: ExportRequest) -> Bytes:
        """The requests for all parts share one export, which is kept for ``FAILOVER_S``."""
        key = encode_message([request.deltas, request.node_indices])
        export = memoryview(await self._exports.get_result(key, partial(self._compute_export, request)))
        asyncio.get_running_loop().call_later(FAILOVER_S, self._exports.discard_results, key.__eq__)
        part_size = -(-len(export) // request.part_count)
        return export[request.part_index * part_size :][:part_size]

    async def _compute_export(self, request: ExportRequest) -> Bytes:
        """This node's region holds the payloads by which ``request`` differs from its sum, and the standby does not."""
        shares: dict[int, list[Submission]] = {index: [] for index in request.node_indices}
        for submission in self._list_submissions(request.deltas):
            shares[select_evaluator(self._table.slots[submission.participant], request.node_indices)].append(submission)
        share = shares.pop(self._peers.node_index, [])
        tasks = [start_task(self._fetch_export(submissions, (index,))) for index, submissions in shares.items()]

        def export_sum(exports: Sequence[Bytes]) -> Bytes:
            error_sums = []
            if is_fault_injected(InjectedFault.WRONG_SUM):
                error_sums.append(self._accumulator.context.create_partial_sum())
                error_sums[0].inject_error()
            return self._accumulator.partial_sum.export_stripe(self._stripe, *error_sums, exports=exports)

        return await self._accumulator.export_share(share, tasks, export_sum)

    async def _fetch_export(
        self, submissions: Sequence[Submission], node_indices: tuple[int, ...], part_count: int = 1
    ) -> Bytes:
        deltas = {item.participant: item.verdict.measurements for item in submissions if item.verdict.measurements}

        parts: list[Bytes] = [b""] * part_count

        async def receive_part(part_index: int) -> None:
            request = ExportRequest(self._table.round_number, deltas, node_indices, part_index, part_count)
            async with self._control.open_reply(node_indices[0], SUM_EXPORT_PATH, request) as response:
                parts[part_index] = await receive_buffer(response)

        async def receive_export() -> Bytes:
            await run_tasks(map(receive_part, range(part_count)))
            if part_count == 1:
                return parts[0]
            async with self._accumulator.reserve_memory(DENSE_BYTES_PER_WEIGHT):
                return await asyncio.to_thread(b"".join, parts)

        return await run_until_first(receive_export(), *map(self._peers.wait_for_loss, node_indices))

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

    async def _fetch_sum(self, missing_sites: Set[str]) -> ImportedSum | None:
        """Try each source once, since a loss may still be unknown. Then the caller reads the payloads."""
        available = self._checkers.ranked_regions
        pairs = [
            (checksum, available[source])
            for region, checksum in self._checksums.items()
            for source in self._checksums.keys() & available.keys() - {region}
            if len(checksum.deltas) >= MIN_IMPORTED_DELTA_COUNT and not missing_sites.isdisjoint(checksum.deltas)
        ]
        if pairs:
            self._checksums.clear()
        round_number = self._table.round_number
        for expected, node_indices in sorted(pairs, key=lambda pair: self._rank_source(pair[1])):
            try:
                imported = await self._fetch_checked_sum(expected, node_indices)
            except (CoframeError, TimeoutError) as error:
                logger.warning("sum_not_imported", round=round_number, nodes=node_indices, error=repr(error))
                continue
            size = sum(map(len, imported.exports))
            logger.info("sum_imported", round=round_number, delta_count=len(expected.deltas), size=size)
            return imported
        return None

    def _rank_source(self, node_indices: tuple[int, ...]) -> tuple[bool, tuple[int, ...]]:
        """A region that still checks is healthy, and keeps its sum."""
        return not set(node_indices) <= set(self._checkers.nodes), node_indices

    async def _fetch_checked_sum(self, expected: RegionChecksum, node_indices: tuple[int, ...]) -> ImportedSum:
        submissions = self._list_submissions(expected.deltas)
        # Waiting as long as the payloads would take at most doubles the time.
        payload_bytes = sum(submission.payload.size for submission in submissions)
        timeout_s = FAILOVER_S + self._peers.get_health_view().estimate_link_time_s(node_indices[0], payload_bytes)
        async with asyncio.timeout(timeout_s):
            exports = [await self._fetch_export(submissions, node_indices, DISTANT_PART_COUNT)]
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

"""Exchanges the sums of a region's nodes before the seal, so that its result waits for the fastest node only.

Near the close a sum takes each delta before its audit ends, so it is usually final seconds before the seal. A node that
has its partners' sums of exactly the sealed round's deltas encodes the whole update. Otherwise they exchange stripes.
"""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from typing import NoReturn

from aiohttp import web

from coframe.concurrency.tasks import Notifier, run_until_first
from coframe.concurrency.timing import FAILURE_TIMEOUT_S, HEARTBEAT_INTERVAL_S, TICK_S
from coframe.node.control import ControlClient
from coframe.node.http_buffers import receive_buffer, send_buffer
from coframe.node.rounds.accumulator import Accumulator
from coframe.node.rounds.checking_regions import CheckerSelection, select_evaluator
from coframe.node.rounds.slot_table import SlotTable
from coframe.protocol.encoding import Bytes, Count, Message, encode_message, hash_bytes
from coframe.protocol.errors import CoframeError
from coframe.protocol.gate_config import Measurements
from coframe.protocol.rounds import Submission

SETTLED_SUM_PATH = "/settled-sum"
DELTAS_DIGEST_HEADER = "Coframe-Deltas-Digest"
MAX_PARAMETER_COUNT = 64 << 20  # The exports of a larger model would exceed a node's memory.


class SettledSumRequest(Message, frozen=True):
    round_number: Count
    known_digest: str  # Of the deltas of the export that the requester has. The reply waits for another.


def hash_deltas(deltas: Mapping[str, Measurements | None]) -> str:
    return hash_bytes(encode_message(sorted(deltas.items())))


class SumPrefetcher:
    """Both sides of the exchange, for one round."""

    def __init__(
        self,
        node_index: int,
        control: ControlClient,
        checkers: CheckerSelection,
        table: SlotTable,
        accumulator: Accumulator,
    ) -> None:
        self._node_index, self._control, self._checkers = node_index, control, checkers
        self._table, self._accumulator = table, accumulator
        self._exports: dict[int, tuple[str, Bytes | None]] = {}  # By node. None while its bytes are arriving.
        self._is_stopped = False
        self._changes = Notifier()

    def _list_region_nodes(self) -> tuple[int, ...]:
        return self._checkers.regions.get(self._checkers.get_region(self._node_index), ())

    def _is_settled(self) -> bool:
        """Return whether the sum holds this node's share, provided that every pending delta is accepted."""
        node_indices = self._list_region_nodes()
        return self._node_index in node_indices and self._accumulator.get_summed_sites() == {
            site
            for site, slot in self._table.slots.items()
            if (slot.is_pending or slot.is_accepted) and select_evaluator(slot, node_indices) == self._node_index
        }

    async def send_export(self, request: web.Request, known_digest: str) -> web.StreamResponse:
        accumulator, (stripe,) = self._accumulator, self._accumulator.context.split_stripes(1)
        known_sites: set[str] | None = None
        while True:
            if not accumulator.is_sealed and accumulator.get_summed_sites() != known_sites and self._is_settled():
                if hash_deltas(accumulator.get_measurements()) != known_digest:
                    break
                known_sites = set(accumulator.get_summed_sites())
            await asyncio.sleep(TICK_S)
        export, deltas = await accumulator.read_snapshot(lambda partial_sum: partial_sum.export_stripe(stripe))
        return await send_buffer(request, export, {DELTAS_DIGEST_HEADER: hash_deltas(deltas)})

    async def run(self, is_near_close: Callable[[], bool]) -> None:
        """The nodes divide the fills only at the seal, and in a pool of one region they check each other's stripes."""
        has_fills = self._accumulator.context.record.get_history().shares
        if not has_fills and self._accumulator.partial_sum.parameter_count <= MAX_PARAMETER_COUNT:
            while not self._is_stopped:
                await self._checkers.changes.wait_until(self._list_partners)
                while not is_near_close():
                    await asyncio.sleep(HEARTBEAT_INTERVAL_S)
                await run_until_first(
                    *map(self._follow_partner, self._list_partners()),
                    self._checkers.wait_for_other_nodes(),
                    self._changes.wait_until(lambda: self._is_stopped),
                )
        self._exports.clear()
        await asyncio.Future()

    def _list_partners(self) -> list[int]:
        node_indices = self._list_region_nodes() if self._checkers.region_count > 1 else ()
        return [index for index in node_indices if index != self._node_index and self._node_index in node_indices]

    async def _follow_partner(self, node_index: int) -> NoReturn:
        while True:
            request = SettledSumRequest(self._table.round_number, self._exports.get(node_index, ("",))[0])
            with suppress(CoframeError):
                await self._fetch_export(node_index, request)
                continue
            await asyncio.sleep(FAILURE_TIMEOUT_S)

    async def _fetch_export(self, node_index: int, request: SettledSumRequest) -> None:
        async with self._control.open_reply(node_index, SETTLED_SUM_PATH, request) as response:
            digest = response.headers[DELTAS_DIGEST_HEADER]
            self._exports[node_index] = digest, None
            try:
                self._exports[node_index] = digest, await receive_buffer(response)
            except BaseException:
                del self._exports[node_index]
                raise
            finally:
                self._changes.notify()

    async def take_exports(self, node_indices: Sequence[int], accepted: Sequence[Submission]) -> list[Bytes]:
        """End the exchange. Return the sums of the other ``node_indices`` if all are current, and else none."""
        partners = [index for index in node_indices if index != self._node_index]
        shares: dict[int, dict[str, Measurements | None]] = {index: {} for index in partners}
        for item in accepted if self._exports else ():
            share = shares.get(select_evaluator(self._table.slots[item.participant], node_indices), {})
            share[item.participant] = item.verdict.measurements
        digests = {index: hash_deltas(share) for index, share in shares.items()}

        def list_current_exports() -> list[Bytes | None]:
            exports = [export for index, (digest, export) in self._exports.items() if digests.get(index) == digest]
            return exports if len(exports) == len(partners) else []

        # An export that is arriving needs no longer than the stripes would.
        await self._changes.wait_until(lambda: all(list_current_exports()), FAILURE_TIMEOUT_S)
        exports, self._is_stopped = list_current_exports(), True
        self._changes.notify()
        complete_exports = [export for export in exports if export is not None]
        return complete_exports if len(complete_exports) == len(partners) else []

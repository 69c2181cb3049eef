"""Deltas of the open round that the disks have lost, because the metadata comes from a newer disk than most blobs.

That happens if a majority of the nodes starts from snapshots beside a node whose disk is current. A recovery has the
sites upload them again. If it cannot prove the loss, as while a node is down, the resumed round is aborted later. A
lost delta without a verdict gets ``evaluation_failed`` at the audits' cutoff instead.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from itertools import compress

from msgspec import UNSET

from coframe.concurrency.tasks import map_concurrently, run_until_first
from coframe.concurrency.timing import FAILOVER_S
from coframe.node.state.ledger import Ledger, RoundState, Slot
from coframe.node.state.round_view import RoundView
from coframe.protocol.blobs import BlobRef
from coframe.protocol.errors import CoframeError, Reason, RefusalError
from coframe.protocol.rounds import Refusal
from coframe.storage.blobs import BlobStore
from coframe.storage.blobs.presence import has_blob

LOOKUP_CONCURRENCY = 64
LOST_PAYLOAD_ABORT = Refusal(Reason.ROUND_ABORTED, "the nodes started from disks that lack a delta of this round")


async def list_lost_slots(ledger: Ledger, blobs: BlobStore, slots: Sequence[Slot]) -> list[Slot]:
    """Return those that may yet count, and whose payload or newest answer is proven lost. It reads no intact blob."""

    async def is_blob_lost(blob: BlobRef) -> bool:
        if await blobs.has_enough_pieces(blob) or await ledger.get_inline_answer(blob) is not None:
            return False
        with suppress(RefusalError):  # A node that is down may have the missing pieces.
            return not await has_blob(blobs, blob)
        return False

    async def is_slot_lost(slot: Slot) -> bool:
        return any(await asyncio.gather(*map(is_blob_lost, (slot.commitment.message.payload, *slot.answers[-1:]))))

    candidates = [slot for slot in slots if slot.is_pending or slot.is_accepted]
    return list(compress(candidates, await map_concurrently(is_slot_lost, candidates, LOOKUP_CONCURRENCY)))


async def abort_round_without_payloads(ledger: Ledger, view: RoundView, blobs: BlobStore, node_index: int) -> None:
    """Runs while the pool serves. It reads payloads only while a resumed round stays closed."""

    def is_resumed_and_closed() -> bool:
        state = view.state
        return ledger.log.state.has_resumed_in(state.round_number) and state.phase == "closed" and state.abort is UNSET

    async def check_payloads(state: RoundState) -> None:
        while True:
            await asyncio.sleep(FAILOVER_S * (1 + node_index))
            with suppress(CoframeError):  # Only a reply of enough nodes shows that a blob is absent.
                for slot in await ledger.list_slots(state.round_number):
                    if slot.is_accepted and not await has_blob(blobs, slot.commitment.message.payload):
                        await ledger.close_round(state, LOST_PAYLOAD_ABORT)
                        break
                else:
                    await asyncio.Future()

    async def supervise_round(state: RoundState) -> None:
        await run_until_first(check_payloads(state), view.changes.wait_until(lambda: view.state is not state))

    while True:
        await view.changes.wait_until(is_resumed_and_closed)
        await supervise_round(view.state)

"""Reports how far an upload got if its site sends no further request, because it was killed or frozen."""

import asyncio
from contextlib import suppress
from typing import NamedTuple

from coframe.concurrency.timing import FAILURE_TIMEOUT_S
from coframe.node.api.refusal_log import RefusalLog
from coframe.node.api.slots import SlotTransitions, UploadProgress, is_round_open
from coframe.node.state.ledger import RoundState, Slot
from coframe.node.state.round_view import RoundView
from coframe.protocol.errors import CoframeError


class _Upload(NamedTuple):
    open_state: RoundState
    slot: Slot
    progress: UploadProgress
    ended_at: float  # On the event loop's clock.


class InterruptedUploads:
    def __init__(self, view: RoundView, slots: SlotTransitions, refusals: RefusalLog) -> None:
        self._view, self._slots, self._refusals = view, slots, refusals
        self._uploads: dict[str, _Upload] = {}  # The newest of each site.

    def add_upload(self, open_state: RoundState, slot: Slot, progress: UploadProgress) -> None:
        self._uploads[slot.participant] = _Upload(open_state, slot, progress, asyncio.get_running_loop().time())

    async def run(self) -> None:
        """Record a ``late`` refusal for each upload whose round has closed without its payload."""
        while True:
            await self._view.changes.wait_until(self._list_closed_uploads)
            uploads = [self._uploads.pop(upload.slot.participant) for upload in self._list_closed_uploads()]
            await asyncio.sleep(FAILURE_TIMEOUT_S)  # A node that has a newer request of the site records it first.
            for upload in uploads:
                with suppress(CoframeError):
                    async with self._refusals.record_refusal(upload.slot.participant, upload.open_state.round_number):
                        await self._slots.refuse_interrupted_upload(*upload)

    def _list_closed_uploads(self) -> list[_Upload]:
        state = self._view.state
        return [item for item in self._uploads.values() if not is_round_open(state, item.open_state.round_number)]

"""Reads from the reports which reference deltas the pool needs."""

import asyncio
from typing import NamedTuple

from coframe.concurrency.tasks import TaskCache
from coframe.node.state.ledger import Ledger
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import decode_message
from coframe.protocol.errors import RefusalError, UnavailableError
from coframe.protocol.retention_window import RetentionWindow, build_retention_window, list_next_references
from coframe.protocol.rounds import RoundReport
from coframe.storage.blobs import BlobStore
from coframe.storage.blobs.presence import is_proof_of_absence

READ_TIMEOUT_S = 1.0  # A longer read continues, and a later call gets its result.


class _References(NamedTuple):
    report: BlobRef
    window: RetentionWindow
    next_blobs: frozenset[BlobRef]


class ReferenceReader:
    """It caches by a report's hash, because a recovery can give a round number another report."""

    def __init__(self, ledger: Ledger, blobs: BlobStore) -> None:
        self._ledger, self._blobs = ledger, blobs
        self._cache: TaskCache[BlobRef, _References] = TaskCache(6)
        self._applied: _References | None = None

    async def read_applicable_window(self, expired_round: int) -> RetentionWindow:
        """Return the window after ``expired_round``, or an earlier and so larger one while its report is unreadable."""
        if expired_round:
            try:
                self._applied = await self._read_references(expired_round + 1)
                return self._applied.window
            except RefusalError:
                if (applied := self._applied) is not None and applied.window.expired_round <= expired_round:
                    result = await self._ledger.get_result(applied.window.expired_round + 1)
                    return applied.window if result.report == applied.report else RetentionWindow()
        return RetentionWindow()

    async def read_undeleted_window(self, deleted_round: int, ended_round_number: int) -> RetentionWindow:
        """Return what no retention has deleted. Raises ``RefusalError`` if that is unknown."""
        if not 0 < deleted_round < ended_round_number:
            return RetentionWindow(deleted_round)
        try:
            return (await self._read_references(deleted_round + 1)).window
        except RefusalError as error:
            if not is_proof_of_absence(error):
                raise
            return RetentionWindow(deleted_round)  # The check of the next round reports the loss of its report.

    async def read_next_references(self, ended_round_number: int) -> frozenset[BlobRef]:
        return (await self._read_references(ended_round_number)).next_blobs if ended_round_number else frozenset()

    async def _read_references(self, round_number: int) -> _References:
        async def read_report() -> _References:
            report = decode_message(await self._blobs.get(blob), RoundReport)
            return _References(blob, build_retention_window(report), frozenset(list_next_references(report)))

        blob = (await self._ledger.get_result(round_number)).report
        try:
            async with asyncio.timeout(READ_TIMEOUT_S):
                return await self._cache.get_result(blob, read_report)
        except TimeoutError as error:
            raise UnavailableError(f"the read of the report of round {round_number} has not ended") from error

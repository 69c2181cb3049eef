"""Follows the revision chain: verifies each parent link and keeps proof of a fork.

The head moves backward only at a discontinuity, which the pool's root key has signed.
"""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable
from typing import Any

import structlog
from msgspec import UNSET

from coframe.client.transport import PoolClient
from coframe.client.witness import Witness
from coframe.protocol.api import MAX_PAGE_SIZE
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import IntegrityError
from coframe.protocol.pool_log import Discontinuity
from coframe.protocol.rounds import ZERO_DIGEST, Revision, RoundRecord, RoundResult
from coframe.protocol.signatures import Signed
from coframe.site.abandonment import abandon_rounds, describe_abandonment
from coframe.site.evidence import Evidence, ForkError, Violation, save_evidence
from coframe.site.kept_rounds import KeptRounds
from coframe.site.state import AppliedDiscontinuity, SiteStore
from coframe.site.update_chain import MAX_UPDATE_COUNT

LAGGING_NODE_DELAY_S = 0.1

logger = structlog.get_logger()


class _ConflictError(Exception):
    """A message contradicts the head. That is a fork unless a discontinuity has abandoned the head."""

    def __init__(self, evidence: Evidence) -> None:
        self.evidence = evidence


class ChainFollower:
    """Its arguments come from ``PoolClient``, which has verified their signatures."""

    def __init__(self, pool: PoolClient, store: SiteStore, witness: Witness) -> None:
        self._pool = pool
        self._witness = witness
        self._store = store
        self._unsaved_revisions: list[Signed[Revision]] = []
        self.head = store.state.head
        self.recent_revisions = deque([] if self.head is None else [self.head.message], maxlen=MAX_UPDATE_COUNT + 1)

    async def save_head(self, **other_changes: Any) -> None:
        """Make the head durable, together with ``other_changes`` to the site's state."""
        revisions, self._unsaved_revisions = self._unsaved_revisions, []
        if revisions:
            await asyncio.to_thread(self._store.append_revisions, revisions)
        if other_changes or self._store.state.head is not self.head:
            await self._store.update_state(head=self.head, **other_changes)

    async def follow_record(self, signed: Signed[RoundRecord]) -> None:
        """Advance the head to at least the parent of the round."""
        record = signed.message

        async def advance_head() -> None:
            await self._fetch_revisions(record.parent_revision)
            self._check_progress(record.round_number, record.parent_revision, records=(signed,))
            self._check_head(record.parent_revision, record.parent_hash, records=(signed,))

        await self._advance_chain(advance_head)

    async def follow_result(self, signed: Signed[RoundResult], revision: Signed[Revision] | None) -> None:
        """Advance the head to at least the newest revision at the end of the round."""
        result = signed.message

        async def advance_head() -> None:
            await self._fetch_revisions(result.head_revision)
            self._check_progress(result.round_number, result.head_revision, result=signed)
            self._check_head(result.head_revision, result.head_hash, result=signed)

        if revision is not None:
            await self.follow_revision(revision)
        await self._advance_chain(advance_head)

    async def follow_revision(self, signed: Signed[Revision]) -> None:
        async def advance_head() -> None:
            await self._fetch_revisions(signed.message.number - 1)
            self._append_revision(signed)

        await self._advance_chain(advance_head)

    async def _advance_chain(self, advance_head: Callable[[], Awaitable[None]]) -> None:
        await self.apply_discontinuities()
        while True:
            try:
                return await advance_head()
            except _ConflictError as conflict:
                await self._witness.fetch_current_log()
                if not await self.apply_discontinuities():
                    path = save_evidence(self._store.directory, conflict.evidence)
                    raise ForkError(f"{conflict.evidence.description}; the proof is in {path}") from None

    async def apply_discontinuities(self) -> bool:
        """Abandon what the log's new discontinuities abandon. Return whether there was one."""
        known = [applied.discontinuity for applied in self._store.state.discontinuities or ()]
        pending = [signed.message for signed in self._witness.log.get_discontinuities() if signed.message not in known]
        for discontinuity in pending:
            await self._abandon_rounds(discontinuity)
            # That round may have been open, so the nodes refuse its copy of the earlier era. The site fetches another.
            await asyncio.to_thread(KeptRounds(self._store.work_directory).remove_copies, discontinuity.round_number)
            applied = AppliedDiscontinuity(discontinuity, await self._rewind_head(discontinuity.revision))
            await self.save_head(discontinuities=(*(self._store.state.discontinuities or ()), applied))
            logger.warning("the pool has a discontinuity", cause=describe_abandonment(applied))
        return bool(pending)

    async def _abandon_rounds(self, discontinuity: Discontinuity) -> None:
        """The site can have followed the pool past ``discontinuity`` before the log's entry arrived."""
        record, epoch = self._store.state.record, self._store.state.record_epoch
        if record is None or record.message.round_number <= discontinuity.round_number:
            return
        if epoch is UNSET or epoch < discontinuity.epoch:
            current = (await self._pool.get_round()).record
            if current is None or current.message != record.message:
                await abandon_rounds(self._store, discontinuity.round_number + 1)

    async def _rewind_head(self, kept_number: int) -> Signed[Revision] | None:
        """Go back to revision ``kept_number`` unless the pool has the head. Return the head that is abandoned."""
        head = self.head
        if head is None or head.message.number <= kept_number:
            return None
        if any(signed.message == head.message for signed in await self._pool.list_revisions(head.message.number, 1)):
            return None
        await asyncio.to_thread(self._store.abandon_history, lambda entry: (entry.revision or 0) > kept_number)
        # Revision ``kept_number`` may not be final yet.
        final_number = min(kept_number, (await self._pool.get_head()).message.number)
        self.head = next(iter(await self._pool.list_revisions(final_number, 1)), None)
        self._unsaved_revisions.clear()
        self.recent_revisions = deque([] if self.head is None else [self.head.message], maxlen=MAX_UPDATE_COUNT + 1)
        return head

    def _get_next_number(self) -> int:
        return 0 if self.head is None else self.head.message.number + 1

    async def _fetch_revisions(self, last_number: int) -> None:
        while (start := self._get_next_number()) <= last_number:
            for revision in await self._pool.list_revisions(start, min(MAX_PAGE_SIZE, last_number - start + 1)):
                self._append_revision(revision)
            if self._get_next_number() == start:
                self._pool.connection.leave_node(self._pool.connection.node_index)
                await asyncio.sleep(LAGGING_NODE_DELAY_S)

    def _append_revision(self, signed: Signed[Revision]) -> None:
        revision, expected_number = signed.message, self._get_next_number()
        if revision.number < expected_number:
            self._check_head(revision.number, hash_message(revision), signed)
            return
        if revision.number > expected_number:
            raise IntegrityError(f"the node sent revision {revision.number}, expected revision {expected_number}")
        if self.head is None and revision.parent_hash != ZERO_DIGEST:
            raise IntegrityError(f"the genesis has parent hash {revision.parent_hash}, expected {ZERO_DIGEST}")
        self._check_head(revision.number - 1, revision.parent_hash, signed)
        self.head = signed
        self._unsaved_revisions.append(signed)
        self.recent_revisions.append(revision)

    def _check_head(self, number: int, revision_hash: str, *revisions: Signed[Revision], **messages: Any) -> None:
        """Raise a conflict if the head has ``number`` but not ``revision_hash``. The rest is the proof."""
        head = self.head
        if head is not None and head.message.number == number and hash_message(head.message) != revision_hash:
            description = (
                f"the pool signed hash {revision_hash} for revision {number}, "
                f"but it had signed {hash_message(head.message)} before"
            )
            raise _ConflictError(Evidence(Violation.FORK, description, (head, *revisions), **messages))

    def _check_progress(self, round_number: int, number: int, **messages: Any) -> None:
        """Raise a conflict if a round that is later than the head's round names an earlier revision."""
        head = self.head
        if head is not None and round_number > head.message.round_number and number < head.message.number:
            description = (
                f"round {round_number} continues from revision {number}, "
                f"but round {head.message.round_number} had published revision {head.message.number}"
            )
            raise _ConflictError(Evidence(Violation.FORK, description, (head,), **messages))

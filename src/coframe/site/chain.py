"""Follows the revision chain: verifies each parent link, never moves backward and keeps proof of a fork."""

import asyncio
from collections import deque
from typing import Any, NoReturn

from coframe.client.transport import PoolClient
from coframe.protocol.api import MAX_PAGE_SIZE
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import IntegrityError
from coframe.protocol.rounds import ZERO_DIGEST, Revision, RoundRecord, RoundResult
from coframe.protocol.signatures import Signed
from coframe.site.evidence import Evidence, ForkError, Violation, save_evidence
from coframe.site.state import SiteStore

LAGGING_NODE_DELAY_S = 0.1


class ChainFollower:
    """Its arguments come from ``PoolClient``, which has verified their signatures."""

    def __init__(self, pool: PoolClient, store: SiteStore) -> None:
        self._pool = pool
        self._store = store
        self._unsaved_revisions: list[Signed[Revision]] = []
        self.head = store.state.head
        self.recent_revisions = deque([] if self.head is None else [self.head.message], maxlen=2)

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
        await self._fetch_revisions(record.parent_revision)
        self._check_progress(record.round_number, record.parent_revision, records=(signed,))
        self._check_head(record.parent_revision, record.parent_hash, records=(signed,))

    async def follow_result(self, signed: Signed[RoundResult], revision: Signed[Revision] | None) -> None:
        """Advance the head to at least the newest revision at the end of the round."""
        result = signed.message
        if revision is not None:
            await self.follow_revision(revision)
        await self._fetch_revisions(result.head_revision)
        self._check_progress(result.round_number, result.head_revision, result=signed)
        self._check_head(result.head_revision, result.head_hash, result=signed)

    async def follow_revision(self, signed: Signed[Revision]) -> None:
        await self._fetch_revisions(signed.message.number - 1)
        self._append_revision(signed)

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
        """Raise ``ForkError`` if the head has ``number`` but not ``revision_hash``. The rest is the proof."""
        head = self.head
        if head is not None and head.message.number == number and hash_message(head.message) != revision_hash:
            description = (
                f"the pool signed hash {revision_hash} for revision {number}, "
                f"but it had signed {hash_message(head.message)} before"
            )
            self._report_fork(Evidence(Violation.FORK, description, (head, *revisions), **messages))

    def _check_progress(self, round_number: int, number: int, **messages: Any) -> None:
        """Raise ``ForkError`` if a round that is later than the head's round names an earlier revision."""
        head = self.head
        if head is not None and round_number > head.message.round_number and number < head.message.number:
            description = (
                f"round {round_number} continues from revision {number}, "
                f"but round {head.message.round_number} had published revision {head.message.number}"
            )
            self._report_fork(Evidence(Violation.FORK, description, (head,), **messages))

    def _report_fork(self, evidence: Evidence) -> NoReturn:
        raise ForkError(f"{evidence.description}; the proof is in {save_evidence(self._store.directory, evidence)}")

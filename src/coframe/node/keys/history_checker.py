"""Decides which of the stored revisions, results, round records and log heads a node may sign.

Any host can write to etcd, so a stored revision counts only if a hash chain ties it to the signatures of two regions
that computed it or a descendant, or to a statement of the root.
"""

import asyncio
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress

from coframe.concurrency.timing import FAILURE_TIMEOUT_S
from coframe.node.keys.node_keys import NodeKeys
from coframe.node.recovery.log_state import LogState
from coframe.node.recovery.unlogged_heads import FIRST_LOGGED_VERSION
from coframe.node.state.ledger import Ledger, RoundState
from coframe.node.state.records import Records
from coframe.node.state.round_view import RoundView
from coframe.protocol.api import MAX_PAGE_SIZE
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import IntegrityError, RefusalError, UnavailableError
from coframe.protocol.pool_log import LogHead
from coframe.protocol.rounds import ZERO_DIGEST, Revision, RoundRecord, RoundResult
from coframe.protocol.signatures import get_signatures
from coframe.protocol.trust import TrustRoot

Decision = Revision | RoundResult | RoundRecord | LogHead


def build_log_head(pool_id: str, state: LogState) -> LogHead:
    return LogHead(pool_id, state.mode.epoch, state.tail.index, state.tail.entry_hash, state.final_index)


def require_endorsed_record(trust_root: TrustRoot, state: RoundState) -> None:
    """Raise ``IntegrityError`` unless two regions have built the record of ``state``, or the root vouches for it."""
    checkpoint, record = trust_root.checkpoint, state.require_record()
    if checkpoint and checkpoint.record_hash != hash_message(record) and not state.is_signed(trust_root, record):
        raise IntegrityError(f"the stored record of round {record.round_number} lacks the signatures of two regions")


class HistoryChecker:
    """Each ``check_`` method raises ``IntegrityError``, or ``UnavailableError`` if this node may only lag."""

    def __init__(self, keys: NodeKeys, ledger: Ledger, view: RoundView, records: Records) -> None:
        self._keys, self._ledger, self._view, self._records = keys, ledger, view, records
        self._endorsed_hashes: set[str] = set()  # Of revisions. A recovery that abandons one restarts the worker.
        self._lock = asyncio.Lock()

    async def check_messages(self, messages: Sequence[Decision]) -> None:
        if revisions := [item for item in messages if isinstance(item, Revision)]:
            await self.check_revisions(revisions)
        if results := [item for item in messages if isinstance(item, RoundResult)]:
            await self._check_results(results)
        for message in messages:
            if isinstance(message, RoundRecord):
                await self.check_record(message)
            elif isinstance(message, LogHead):
                await self._check_log_head(message)

    async def check_revisions(self, revisions: Collection[Revision]) -> None:
        await self._check_hashes({(revision.number, hash_message(revision)) for revision in revisions})

    async def _read_state(self, is_current: Callable[[RoundState], bool]) -> RoundState:
        return self._view.state if is_current(self._view.state) else await self._view.refresh()

    async def _check_hashes(self, references: Collection[tuple[int, str]]) -> None:
        """Each reference, a number and a hash, must be that of a final revision in the endorsed chain."""
        last_number = max(number for number, _ in references)
        await self._ledger.log.require_final(last_number)
        if unknown := [(number, digest) for number, digest in references if digest not in self._endorsed_hashes]:
            state = await self._read_state(lambda state: state.head.number >= last_number)
            async with self._lock:
                await self._endorse_chain(state, min(unknown)[0])
        for number, digest in unknown:
            if digest not in self._endorsed_hashes:
                raise IntegrityError(f"the hash {digest} is not that of this node's revision {number}")

    async def _endorse_chain(self, state: RoundState, first_number: int) -> None:
        if hash_message(state.head) not in self._endorsed_hashes and not await self._is_head_endorsed(state):
            raise IntegrityError(
                f"the stored revision {state.head.number} lacks the signatures of two regions that computed it"
            )
        self._endorsed_hashes |= await self._link_ancestors(state.head, first_number)

    async def _link_ancestors(self, head: Revision, first_number: int) -> set[str]:
        """Return the hashes of ``head`` and of its ancestors from ``first_number`` on."""
        hashes, child = {hash_message(head)}, head
        while child.number > first_number:
            start = max(first_number, child.number - MAX_PAGE_SIZE)
            if not (page := await self._ledger.list_revisions(start, child.number - start)):
                raise UnavailableError(f"this node has no revision {child.number - 1}")
            for parent in reversed(page):
                if hash_message(parent) != child.parent_hash:
                    raise IntegrityError(f"the stored revision {parent.number} is not the parent of {child.number}")
                hashes.add(child.parent_hash)
                child = parent
        return hashes

    async def _is_head_endorsed(self, state: RoundState) -> bool:
        trust_root, head = self._keys.trust_root, state.head
        if (checkpoint := trust_root.checkpoint) is None or state.is_signed(trust_root, head):
            return True
        if hash_message(head) in (checkpoint.revision_hash, *self._list_kept_hashes()):
            return True
        # After an upgrade from old disks, sites supply the later revisions that the shared key has signed.
        if head.version >= FIRST_LOGGED_VERSION or head.number < checkpoint.revision:
            return False
        is_upgrade = (await self._ledger.get_revision(checkpoint.revision)).version < FIRST_LOGGED_VERSION
        return is_upgrade and checkpoint.revision_hash in await self._link_ancestors(head, checkpoint.revision)

    def _list_kept_hashes(self) -> list[str]:
        """Return the revisions from which the root has let the pool continue. Every old disk has the shared key."""
        trust_root, hashes = self._keys.trust_root, []
        for signed in self._ledger.log.state.tail.discontinuities:
            with suppress(RefusalError):
                if trust_root.pool_id not in get_signatures(signed, trust_root.pool_id):
                    hashes.append(trust_root.verify_root_message(signed, admits_earlier_roots=True).revision_hash)
        return hashes

    async def _check_results(self, results: Sequence[RoundResult]) -> None:
        await self._check_hashes({(result.head_revision, result.head_hash) for result in results})
        if list(results) != [self._view.state.result]:
            first_round = results[0].round_number
            if list(results) != await self._ledger.list_results(first_round, len(results)):
                raise IntegrityError(f"this node has other results from round {first_round} on")

    async def check_record(self, record: RoundRecord) -> None:
        state = await self._read_state(lambda state: state.record == record)
        if state.record != record:
            raise UnavailableError(f"this node's newest record is another one, of round {state.round_number}")
        try:
            require_endorsed_record(self._keys.trust_root, state)
        except IntegrityError:
            if state.phase != "ended" or not await self._is_restored_record(state, record):
                raise

    async def _is_restored_record(self, state: RoundState, record: RoundRecord) -> bool:
        """A backup has no signature of a record, and a lost round gets one in which nobody can take part."""
        if record.secret_hash == ZERO_DIGEST:
            base = await self._records.get_revision(state, record.base_revision)
            await self._check_hashes({(record.parent_revision, record.parent_hash), (base.number, hash_message(base))})
            return record.base_weights == base.weights
        if state.result is None or not state.is_signed(self._keys.trust_root, state.result):
            return False
        return record == (await self._records.get_ended_round(state, state.result.round_number)).report.record

    async def _check_log_head(self, head: LogHead) -> None:
        log = self._ledger.log

        def has_head() -> bool:
            state = log.state
            is_later = state.tail.index >= head.index and state.final_index >= head.final_index
            return state.is_serving and state.mode.epoch == head.epoch and is_later

        if not await log.changes.wait_until(has_head, FAILURE_TIMEOUT_S):
            raise UnavailableError(f"this node's log has not reached entry {head.index} in that epoch")
        tail, hashes = log.state.tail, {log.state.tail.index: log.state.tail.entry_hash}
        if head.index < tail.index:
            hashes = {entry.index - 1: entry.previous_hash for entry in await log.read_entries(tail)}
        if (head.pool, head.entry_hash) != (self._keys.trust_root.pool_id, hashes.get(head.index)):
            raise UnavailableError(f"this node's log has no entry {head.index} with hash {head.entry_hash}")

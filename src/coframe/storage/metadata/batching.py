"""Group commit: independent small transactions share one request. ``journal/metadata-cost.md`` has the measurements."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field

from coframe.concurrency.tasks import start_task
from coframe.storage.metadata.store import Transaction

# A batch fills while the previous one is in flight, so a lone transaction does not wait. It waits at most until the
# next tick of the wall clock, at which the other processes of a loaded or distant pool send too.
FLUSH_TICK_S = 0.05
MAX_BATCH_LENGTH = 64
MAX_BATCHED_BYTES = 16 << 10  # Of one transaction.
MAX_BATCHED_KEY_COUNT = 8

Committer = Callable[[Sequence[Transaction]], Awaitable[Sequence[bool]]]


@dataclass
class _Batch:
    task: "asyncio.Task[Sequence[bool]]" = field(init=False)
    transactions: list[Transaction] = field(default_factory=list)
    compared_keys: set[str] = field(default_factory=set)
    written_keys: set[str] = field(default_factory=set)
    waiter_count: int = 0

    def can_add(self, transaction: Transaction) -> bool:
        """etcd evaluates all comparisons of a request before any of its writes, and refuses two puts of one key."""
        return (
            len(self.transactions) < MAX_BATCH_LENGTH
            and self.written_keys.isdisjoint(transaction.keys)
            and self.compared_keys.isdisjoint(transaction.puts)
        )


class TransactionBatcher:
    def __init__(self, commit: Committer) -> None:
        """``commit`` applies each transaction whose own comparisons hold, and returns which did."""
        self._commit = commit
        self._open_batch: _Batch | None = None
        self._sent_task: asyncio.Task[Sequence[bool]] | None = None

    async def commit_transaction(self, transaction: Transaction) -> bool:
        is_small = transaction.byte_count <= MAX_BATCHED_BYTES and len(transaction.keys) <= MAX_BATCHED_KEY_COUNT
        has_conflict = self._open_batch is not None and not self._open_batch.can_add(transaction)
        if not is_small or has_conflict or transaction.delete_keys or transaction.delete_prefixes:
            return (await self._commit([transaction]))[0]
        if (batch := self._open_batch) is None:
            batch = self._open_batch = _Batch()
            batch.task = start_task(self._send_batch(batch))
        index = len(batch.transactions)
        batch.transactions.append(transaction)
        batch.compared_keys.update(transaction.expected)
        batch.written_keys.update(transaction.puts)
        batch.waiter_count += 1
        try:
            return (await asyncio.shield(batch.task))[index]
        finally:
            batch.waiter_count -= 1
            if batch.waiter_count == 0:
                batch.task.cancel()
                self._open_batch = None if self._open_batch is batch else self._open_batch

    async def _send_batch(self, batch: _Batch) -> Sequence[bool]:
        if self._sent_task is not None and not self._sent_task.done():
            await asyncio.wait([self._sent_task], timeout=-time.time() % FLUSH_TICK_S)
        self._open_batch, self._sent_task = None, batch.task
        return await self._commit(batch.transactions)

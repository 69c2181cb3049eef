"""A stand-in for etcd: one linearizable store, whose members serve while they reach a leader with a quorum."""

import asyncio
from collections.abc import AsyncGenerator, Callable, Sequence
from functools import partial
from itertools import compress

from coframe.concurrency.tasks import Notifier
from coframe.protocol.errors import UnavailableError
from coframe.storage.metadata import MetadataStore, WatchEvent
from coframe.storage.metadata.batching import TransactionBatcher
from coframe.storage.metadata.gateway import OPERATION_TIMEOUT_S, RESEND_INTERVAL_S
from coframe.storage.metadata.store import KeyRange, Transaction, matches_expected
from tests.deterministic.world import World, poll_until

MIN_ELECTION_S, MAX_ELECTION_S = 0.5, 1.3
MAX_LATE_COMMIT_S = 8.0

Changes = dict[str, bytes | None]


class SimulatedEtcd:
    def __init__(self, world: World) -> None:
        self.world = world
        self.records: dict[str, bytes] = {}
        self.watchers: list[tuple[str, list[Changes], Notifier]] = []
        self.before_commit: Callable[[Changes, int], None] = lambda changes, node_index: None
        self.leader = world.random.randrange(len(world.nodes))
        self._election_ends_at: float | None = None

    def is_serving(self, node_index: int) -> bool:
        if not self._has_quorum(self.leader):
            now, world = asyncio.get_running_loop().time(), self.world
            self._election_ends_at = self._election_ends_at or now + world.random.uniform(
                MIN_ELECTION_S, MAX_ELECTION_S
            )
            candidates = list(filter(self._has_quorum, range(len(world.nodes))))
            if now < self._election_ends_at or not candidates:
                return False
            self.leader = world.random.choice(candidates)
            world.record_event("etcd_leader_elected", leader=self.leader)
        self._election_ends_at = None
        return self.world.is_connected(node_index, self.leader)

    def draw_latency(self, node_index: int) -> float:
        nodes = self.world.nodes
        fault_s = max(nodes[node_index].metadata_delay_s, nodes[self.leader].metadata_delay_s)
        return self.world.draw_delay(self.world.latency_s + 0.001, fault_s)

    def read_range(self, key_range: KeyRange) -> dict[str, bytes]:
        keys = [key for key in self.records if key_range[0] <= key.encode() < key_range[1]]
        return {key: self.records[key] for key in sorted(keys)}

    def apply_transactions(self, transactions: Sequence[Transaction], node_index: int) -> list[bool]:
        """Like etcd, evaluate all comparisons of a request before any of its writes."""
        outcomes = [
            all(matches_expected(self.records.get(key), value) for key, value in transaction.expected.items())
            for transaction in transactions
        ]
        for transaction in compress(transactions, outcomes):
            self._apply_writes(transaction, node_index)
        return outcomes

    def _apply_writes(self, transaction: Transaction, node_index: int) -> None:
        prefixes = tuple(transaction.delete_prefixes)
        changes: Changes = dict(transaction.puts)
        if prefixes or transaction.delete_keys:
            changes |= {key: None for key in self.records if key.startswith(prefixes) or key in transaction.delete_keys}
        self.before_commit(changes, node_index)
        for key, value in changes.items():
            if value is None:
                del self.records[key]
            else:
                self.records[key] = value
        for prefix, queue, notifier in self.watchers:
            if watched := {key: value for key, value in changes.items() if key.startswith(prefix)}:
                queue.append(watched)
                notifier.notify()

    def _has_quorum(self, node_index: int) -> bool:
        return len(self.world.list_connected_nodes(node_index)) >= self.world.majority


class SimulatedMetadataStore(MetadataStore):
    """A write can commit after its timeout or its caller's death, twice, or with the reply of its second copy."""

    def __init__(self, etcd: SimulatedEtcd, node_index: int) -> None:
        self._etcd = etcd
        self._world = etcd.world
        self._node_index = node_index
        self._batcher = TransactionBatcher(self._commit_transactions)
        self._is_serving = partial(etcd.is_serving, node_index)

    async def get(self, key: str) -> bytes | None:
        return await self._send_request(partial(self._etcd.records.get, key))

    async def _read_range(self, key_range: KeyRange) -> dict[str, bytes]:
        return await self._send_request(partial(self._etcd.read_range, key_range))

    async def _commit_transaction(self, transaction: Transaction) -> bool:
        return await self._batcher.commit_transaction(transaction)

    async def _commit_transactions(self, transactions: Sequence[Transaction]) -> list[bool]:
        world, apply = self._world, partial(self._etcd.apply_transactions, transactions, self._node_index)
        probability = world.nodes[self._node_index].metadata_error_probability
        if not self._is_serving() or (probability and world.random.random() < probability):
            world.record_event("write_duplicated", keys=[key for item in transactions for key in item.puts])
            delay_s = MAX_LATE_COMMIT_S * world.random.random() ** 3
            asyncio.get_running_loop().call_later(delay_s, apply, context=world.context)
            if probability and world.random.random() < probability / 2:
                await asyncio.sleep(OPERATION_TIMEOUT_S * world.random.random())
                raise UnavailableError("the transaction timed out")
            await asyncio.sleep(RESEND_INTERVAL_S)
        return await self._send_request(apply)

    async def watch(self, prefix: str) -> AsyncGenerator[WatchEvent, None]:
        etcd = self._etcd
        while True:
            await poll_until(self._is_serving, float("inf"))
            await asyncio.sleep(etcd.draw_latency(self._node_index))
            _, queue, notifier = watcher = prefix, [], Notifier()
            etcd.watchers.append(watcher)
            try:
                yield True, {key: etcd.records[key] for key in sorted(etcd.records) if key.startswith(prefix)}
                while True:
                    await notifier.wait_until(lambda queue=queue: queue)
                    event_count = len(queue)
                    await asyncio.sleep(etcd.draw_latency(self._node_index))
                    if not self._is_serving():
                        break
                    for _ in range(event_count):
                        yield False, queue.pop(0)
            finally:
                etcd.watchers.remove(watcher)

    async def close(self) -> None:
        pass

    async def _send_request(self, operation: Callable):
        await self._require_leader()
        loop, results = asyncio.get_running_loop(), []
        request_s, reply_s = self._etcd.draw_latency(self._node_index), self._etcd.draw_latency(self._node_index)
        loop.call_later(request_s, lambda: results.append(operation()), context=self._world.context)
        await asyncio.sleep(request_s + reply_s)
        await self._require_leader()
        return results[0]

    async def _require_leader(self) -> None:
        if not await poll_until(self._is_serving, OPERATION_TIMEOUT_S):
            raise UnavailableError(f"the etcd member of node {self._node_index} has no leader")

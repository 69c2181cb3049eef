"""Heartbeats between the controllers. They only order and time the work: safety never rests on them."""

import asyncio
import math
import time
from collections.abc import Callable, Sequence
from itertools import combinations, permutations
from typing import NoReturn

from coframe.concurrency.tasks import Notifier
from coframe.node.control import ControlClient
from coframe.node.settings import NodeSettings
from coframe.node.state.round_view import RoundView
from coframe.protocol.encoding import Message
from coframe.protocol.errors import UnavailableError

HEARTBEAT_PATH = "/heartbeat"
HEARTBEAT_INTERVAL_S = 0.25
HEARTBEAT_TIMEOUT_S = 2.0


class Heartbeat(Message, frozen=True):
    is_available: bool  # The node reaches a metadata quorum and the control ports of a majority.
    is_publishing: bool
    has_capacity: bool  # For a whole round.
    reachable_nodes: tuple[int, ...] = ()  # The other nodes that answer this one's heartbeats.
    is_stalled: bool = False  # Its etcd member is slow, and its sites wait for it.


def _are_connected(node_indices: Sequence[int], available: dict[int, Heartbeat]) -> bool:
    return set(node_indices) <= available.keys() and all(
        second in available[first].reachable_nodes for first, second in permutations(node_indices, 2)
    )


class Peers:
    def __init__(
        self, settings: NodeSettings, control: ControlClient, view: RoundView, notify: Callable[[], None]
    ) -> None:
        self.node_index = settings.node_index
        self.majority = settings.majority
        self.is_publishing = False
        self.has_capacity = False
        self.peer_lost_at = -math.inf  # When another node last stopped being available.
        self.changes = Notifier()
        self._control = control
        self._view = view
        self._notify = notify
        self._replies: dict[int, Heartbeat | None] = {
            index: None for index in range(settings.node_count) if index != settings.node_index
        }

    def build_heartbeat(self) -> Heartbeat:
        reachable = tuple(index for index, reply in self._replies.items() if reply is not None)
        is_available = self._view.has_contact and 1 + len(reachable) >= self.majority
        return Heartbeat(is_available, self.is_publishing, self.has_capacity, reachable, self._view.is_stalled)

    def get_available_nodes(self) -> dict[int, Heartbeat]:
        """Return the available nodes in rank order. The first is the leader."""
        replies = self._replies | {self.node_index: self.build_heartbeat()}
        return {index: reply for index, reply in sorted(replies.items()) if reply is not None and reply.is_available}

    def get_rank(self) -> int | None:
        """Return the number of available nodes that precede this one, or None if this one is not available."""
        indices = list(self.get_available_nodes())
        return indices.index(self.node_index) if self.node_index in indices else None

    def select_connected_nodes(self) -> list[int]:
        """Return a largest set of available nodes that all reach each other, as a reduction needs."""
        available = self.get_available_nodes()
        subsets = (subset for size in range(len(available), -1, -1) for subset in combinations(available, size))
        return list(next(subset for subset in subsets if _are_connected(subset, available)))

    async def wait_for_loss(self, node_indices: list[int]) -> NoReturn:
        """Raise ``UnavailableError`` as soon as one of ``node_indices`` is not available or cannot reach another."""
        while _are_connected(node_indices, self.get_available_nodes()):
            await self.changes.wait_for_change(HEARTBEAT_INTERVAL_S)
        raise UnavailableError(f"nodes {node_indices} are no longer all available and connected")

    async def run(self) -> None:
        await asyncio.gather(asyncio.Event().wait(), *map(self._poll_peer, self._replies))

    async def _poll_peer(self, node_index: int) -> None:
        while True:
            try:
                async with asyncio.timeout(HEARTBEAT_TIMEOUT_S):
                    reply = await self._control.call(node_index, HEARTBEAT_PATH, Heartbeat)
            except (UnavailableError, TimeoutError):
                reply = None
            previous, self._replies[node_index] = self._replies[node_index], reply
            if previous is not None and previous.is_available and not (reply is not None and reply.is_available):
                self.peer_lost_at = time.monotonic()
            if reply != previous:
                self.changes.notify()
                self._notify()
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

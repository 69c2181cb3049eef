"""The conditions that the emulator applies, and the timing of one direction of a link."""

from collections.abc import Iterable
from itertools import permutations

import msgspec

from coframe.testbed.workload import Link


class Endpoint(msgspec.Struct, frozen=True):
    """The owner of one end of a connection. A site has no ``node_index``, and any other client no ``region`` either."""

    region: str | None = None
    node_index: int | None = None


class Conditions(msgspec.Struct):
    """What the runner changes during a run."""

    links: tuple[Link, ...] = ()
    endpoints: dict[int, Endpoint] = {}  # By process group.
    partitions: list[frozenset[int]] = []  # The nodes of each reach no other node.
    node_rates_mb_s: dict[int, float] = {}
    slow_links: list[Link] = []  # Each replaces its regions' link for the packets between nodes.

    def is_partitioned(self, first_index: int, second_index: int) -> bool:
        return any((first_index in nodes) != (second_index in nodes) for nodes in self.partitions)


class DirectedLink:
    """A first-in, first-out queue that all connections from one region to another share."""

    def __init__(self) -> None:
        self.delay_s = self.loss_fraction = self._transmission_s_per_byte = 0.0
        self.idle_at = 0.0  # When the link has transmitted all scheduled bytes.
        self.byte_count = 0

    def apply_settings(self, link: Link | None) -> None:
        self.delay_s = link.round_trip_ms / 2000 if link else 0.0
        self.loss_fraction = link.loss_percent / 100 if link else 0.0
        self._transmission_s_per_byte = 8e-6 / link.mbit_s if link and link.mbit_s else 0.0

    def schedule_bytes(self, byte_count: int, now: float) -> float:
        """Return when the last byte arrives."""
        self.idle_at = max(self.idle_at, now) + byte_count * self._transmission_s_per_byte
        self.byte_count += byte_count
        return self.idle_at + self.delay_s


class LinkTable:
    """Two regions without a ``[[link]]`` have no delay and no limit, but their bytes are counted."""

    def __init__(self, regions: Iterable[str]) -> None:
        self._links = {pair: DirectedLink() for pair in permutations(set(regions), 2)}

    def apply_settings(self, links: Iterable[Link]) -> None:
        settings = {frozenset(link.between): link for link in links}
        for pair, link in self._links.items():
            link.apply_settings(settings.get(frozenset(pair)))

    def find_link(self, source_region: str | None, destination_region: str | None) -> DirectedLink | None:
        return self._links.get((source_region or "", destination_region or ""))

    def count_bytes(self) -> int:
        return sum(link.byte_count for link in self._links.values())

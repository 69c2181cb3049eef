"""The addresses of a pool's nodes, and the record through which they change."""

import ipaddress
import re
from collections.abc import Iterable
from contextlib import suppress
from typing import Annotated, Literal, Self

import msgspec
from msgspec.structs import replace

from coframe.protocol.encoding import Count, Message, PositiveCount, hash_bytes
from coframe.protocol.errors import Reason, RefusalError

NODE_COUNTS = (1, 3, 5, 7)
NODES_PATH = "/v1/admin/nodes"
NODE_STORAGE_PATH = "/v1/admin/nodes/storage"
NODE_URLS_PATH = "/v1/node-urls"

MAX_HOST_LENGTH = 253

# A resolver reads a name with a numeric last label, such as 10.0.1, as an IPv4 address.
_DNS_NAME = re.compile(r"(\w[\w-]*\.)*(?!\d+$)\w[\w-]*", re.ASCII)

Port = Annotated[int, msgspec.Meta(ge=1, le=65535)]


def format_url(host: str, port: int, tls: bool = True) -> str:
    return f"{'https' if tls else 'http'}://{f'[{host}]' if ':' in host else host}:{port}"


def hash_node_urls(urls: Iterable[str]) -> str:
    return hash_bytes(" ".join(urls).encode())


def is_valid_host(host: str) -> bool:
    """Return whether ``host`` is a DNS name, or the IP address of one interface."""
    with suppress(ValueError):
        address = ipaddress.ip_address(host)
        return not (address.is_unspecified or address.is_multicast)
    with suppress(UnicodeError):  # Raised for an empty or long label, and for invalid Punycode.
        return len(host.encode("idna")) <= MAX_HOST_LENGTH and bool(
            _DNS_NAME.fullmatch(host) and host.encode().decode("idna")
        )
    return False


def check_host(host: str) -> None:
    if not is_valid_host(host):
        message = f"the host {host!r} is invalid, expected an IP address, or DNS labels with single dots between them"
        raise RefusalError(Reason.MALFORMED_REQUEST, message)


class NodeAddress(Message, frozen=True):
    host: str
    api_port: Port  # The only port that sites use.
    peer_port: Port  # Blob replication.
    control_port: Port  # Heartbeats and partial sums.
    supervisor_port: Port  # Rejoin and recovery of etcd members.
    etcd_peer_port: Port

    @property
    def etcd_peer_url(self) -> str:
        return format_url(self.host, self.etcd_peer_port)

    @property
    def supervisor_url(self) -> str:
        return format_url(self.host, self.supervisor_port)

    @property
    def internal_ports(self) -> tuple[int, ...]:
        return self.peer_port, self.control_port, self.supervisor_port, self.etcd_peer_port


def check_distinct_ports(addresses: Iterable[tuple[int, NodeAddress]]) -> None:
    """``addresses`` has each node's index and address, in which a pair may repeat."""
    owners: dict[tuple[str, int], int] = {}
    for index, address in dict.fromkeys(addresses):
        for port in (address.api_port, *address.internal_ports):
            if (endpoint := (address.host.lower(), port)) in owners:
                message = f"node {index} would use port {port} of {address.host}, which node {owners[endpoint]} has"
                raise RefusalError(Reason.MALFORMED_REQUEST, message)
            owners[endpoint] = index


class NodeSet(Message, frozen=True):
    """The pool's nodes. A node's identity is its index. The supervisors move ``nodes`` toward ``target`` in steps."""

    generation: Count  # Increases with every change of this record.
    nodes: tuple[NodeAddress, ...]  # Every node that may hold metadata or blobs.
    serving_count: PositiveCount  # The first nodes serve sites. The others are joining or draining.
    target: tuple[NodeAddress, ...]  # What the administrator has requested.
    worker_generation: Count  # The last generation that restarted the workers.
    version: Literal[1] = 1

    def __post_init__(self) -> None:
        for count in (len(self.nodes), self.serving_count, len(self.target)):
            if count not in NODE_COUNTS:
                raise ValueError(f"the node count is {count}, expected one of {NODE_COUNTS}")
        if self.serving_count > len(self.nodes):
            raise ValueError(f"serving_count is {self.serving_count}, expected at most {len(self.nodes)}")

    @classmethod
    def build_initial(cls, nodes: tuple[NodeAddress, ...]) -> Self:
        """Return generation 0, which is never stored."""
        return cls(0, nodes, len(nodes), nodes, 0)

    @property
    def serving_nodes(self) -> tuple[NodeAddress, ...]:
        return self.nodes[: self.serving_count]

    @property
    def draining_nodes(self) -> tuple[NodeAddress, ...]:
        """The nodes whose blobs are only read, until the serving nodes no longer need them."""
        return self.nodes[self.serving_count :] if len(self.target) <= self.serving_count else ()

    @property
    def voter_count(self) -> int:
        """The first nodes may join the running etcd cluster."""
        return len(self.nodes) - len(self.draining_nodes)

    @property
    def smaller_count(self) -> int:
        """The size whose guarantee holds until the change is complete."""
        return min(self.serving_count, len(self.target))

    @property
    def has_released_draining_nodes(self) -> bool:
        """Whether the draining nodes lost their votes before this generation. After a cancelled growth they did not."""
        return bool(self.draining_nodes) and self.worker_generation == self.generation

    @property
    def is_stable(self) -> bool:
        return self.serving_nodes == self.nodes == self.target

    def list_api_urls(self, tls: bool) -> tuple[str, ...]:
        return tuple(format_url(node.host, node.api_port, tls) for node in self.serving_nodes)

    def list_replaced_indices(self) -> list[int]:
        """Return the nodes that ``target`` gives another address."""
        return [index for index, (old, new) in enumerate(zip(self.nodes, self.target, strict=False)) if old != new]

    def request_target(self, target: tuple[NodeAddress, ...]) -> "NodeSet":
        """Return the next generation. Raises ``RefusalError`` if no safe steps lead to ``target``."""
        if len(target) not in NODE_COUNTS:
            message = f"the pool would have {len(target)} nodes, expected one of {NODE_COUNTS}"
            raise RefusalError(Reason.MALFORMED_REQUEST, message)
        for address in set(target) - {*self.nodes, *self.target}:
            check_host(address.host)
        check_distinct_ports([*enumerate(self.nodes), *enumerate(target)])
        if self.serving_count < len(self.nodes) and len(target) not in (len(self.target), self.serving_count):
            message = f"the change to {len(self.target)} nodes must finish before one to {len(target)} nodes"
            raise RefusalError(Reason.CONFLICT, message)
        requested = replace(self, generation=self.generation + 1, target=target)
        replaced_indices = requested.list_replaced_indices()
        if len(replaced_indices) > 1:
            message = f"nodes {replaced_indices} would change their addresses, expected one at a time"
            raise RefusalError(Reason.CONFLICT, message)
        if replaced_indices == [0] and self.serving_count == 1:
            raise RefusalError(Reason.CONFLICT, "the only serving node cannot change its address; add two nodes first")
        return requested


class TargetRequest(Message, frozen=True):
    generation: Count  # Of the node set that the administrator has read, so that a replayed request changes nothing.
    target: tuple[NodeAddress, ...]


class NodeSetStatus(Message, frozen=True):
    node_set: NodeSet
    pending_step: str | None  # None once the nodes are the target, and every blob survives a minority of them.


class NodeStorage(Message, frozen=True):
    """The ``[storage]`` settings of the running nodes that decide which blobs a new node deletes."""

    retention_round_count: Count  # The longest among the serving nodes; 0 keeps all rounds.
    archive_url: str  # Of the node that replies.

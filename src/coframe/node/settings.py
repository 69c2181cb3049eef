"""``node.toml``: the settings of one node, which its operator may edit."""

from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
import tomli_w
from msgspec.structs import replace

from coframe.concurrency.resources import count_available_cores
from coframe.protocol.config_files import load_config
from coframe.protocol.encoding import Count, Message
from coframe.protocol.nodes import NODE_COUNTS, NodeAddress, NodeSet, format_url, is_valid_host
from coframe.storage.blobs.options import StorageOptions
from coframe.storage.files import PRIVATE_FILE_MODE, write_file_atomically
from coframe.storage.record_file import create_plain_decoder, read_record, write_record

ROLE_CHANGE_VARIABLE = "COFRAME_WORKER_ROLE_CHANGED_AT"
CRASH_LOOP_VARIABLE = "COFRAME_WORKER_CRASH_LOOP_STARTED_AT"  # Monotonic. Absent unless the last runs were short.
SHORT_RUN_S = 30.0  # A core worker needs part of this time to notice an overdue round.
"""For a worker: ``time.monotonic()`` when a change of the nodes last restarted its supervisor's workers, or -inf."""
SETTINGS_FILE_NAME = "node.toml"
NODE_SET_FILE_NAME = "nodes.json"
NODE_SET_HASHES_FILE_NAME = "nodes.hashes"
LOOPBACK_HOST = "127.0.0.1"
ALL_INTERFACES = "::"  # As a listen host: both IPv4 and IPv6.
PORTS_PER_NODE = 5
ELECTION_ROUND_TRIP_COUNT = 3
MAX_DEFAULT_API_WORKER_COUNT = 3  # Each holds about 150 MB.
MAX_DEFAULT_EVALUATOR_THREAD_COUNT = 8  # Each holds about 50 MB with the full preset.


def build_address(host: str, first_port: int) -> NodeAddress:
    return NodeAddress(host, *range(first_port, first_port + PORTS_PER_NODE))


class EtcdOptions(Message, frozen=True):
    """``journal/etcd-tuning.md`` has the measurements behind the defaults."""

    executable: str = "etcd"
    heartbeat_interval_ms: Annotated[int, msgspec.Meta(ge=10, le=5000)] = 50
    election_timeout_ms: Annotated[int, msgspec.Meta(ge=100, le=50_000)] = 500

    def __post_init__(self) -> None:
        if self.election_timeout_ms < 5 * self.heartbeat_interval_ms:
            raise ValueError(
                f"election_timeout_ms is {self.election_timeout_ms}, expected at least 5 times "
                f"heartbeat_interval_ms ({self.heartbeat_interval_ms})"
            )

    def scale_to_round_trip(self, round_trip_s: float) -> "EtcdOptions":
        """An election takes two round trips. A longer timeout than this would delay the failover, and gain nothing."""
        factor = max(1.0, ELECTION_ROUND_TRIP_COUNT * 1000 * round_trip_s / self.election_timeout_ms)
        interval_ms = int(factor * self.heartbeat_interval_ms)
        return replace(
            self, heartbeat_interval_ms=interval_ms, election_timeout_ms=int(factor * self.election_timeout_ms)
        )


class NodeOptions(Message, frozen=True, kw_only=True):
    """The settings that ``pool init`` gives to every node."""

    api_worker_count: Annotated[int, msgspec.Meta(ge=0, le=64)] = 0  # 0 derives the count from the available cores.
    evaluator_thread_count: Annotated[int, msgspec.Meta(ge=0, le=256)] = (
        0  # 0 derives the count from the available cores.
    )
    listen_host: str | None = None  # The address that the ports between nodes bind; by default the node's host.
    api_listen_host: str | None = None  # The address that the API port binds; by default the node's host.
    api_aliases: tuple[str, ...] | None = None  # Further hosts in the API certificate: a load balancer's, or NAT's.
    log_level: Literal["debug", "info", "warning", "error"] = "info"
    etcd: EtcdOptions = msgspec.field(default_factory=EtcdOptions)
    storage: StorageOptions = msgspec.field(default_factory=StorageOptions)

    def __post_init__(self) -> None:
        for host in self.api_aliases or ():
            if not is_valid_host(host):
                raise ValueError(f"api_aliases has {host!r}, expected a DNS name or an IP address without a port")


class NodeSettings(NodeOptions, frozen=True, kw_only=True):
    node_index: Count
    nodes: tuple[NodeAddress, ...]
    tls: bool = True  # Covers the API, peer and control ports. etcd and the supervisors always use mutual TLS.
    version: Literal[1] = 1

    def __post_init__(self) -> None:
        NodeOptions.__post_init__(self)
        if self.node_count not in NODE_COUNTS:
            raise ValueError(f"the pool has {self.node_count} nodes, expected one of {NODE_COUNTS}")
        if self.node_index >= self.node_count:
            raise ValueError(f"node_index is {self.node_index}, expected less than {self.node_count}")

    @property
    def node_count(self) -> int:
        return len(self.nodes)

    @property
    def majority(self) -> int:
        return self.node_count // 2 + 1

    @property
    def address(self) -> NodeAddress:
        return self.nodes[self.node_index]

    @property
    def bind_host(self) -> str:
        return _get_bind_host(self.listen_host or self.address.host)

    @property
    def api_bind_host(self) -> str:
        return _get_bind_host(self.api_listen_host or self.address.host)

    def get_api_url(self, node_index: int) -> str:
        return format_url(self.nodes[node_index].host, self.nodes[node_index].api_port, self.tls)

    @property
    def local_host(self) -> str:
        """The address that this node binds: a NAT need not forward from a node to its own host."""
        return LOOPBACK_HOST if self.bind_host in ("", "0.0.0.0") else self.bind_host

    def get_control_url(self, node_index: int) -> str:
        host = self.local_host if node_index == self.node_index else self.nodes[node_index].host
        return format_url(host, self.nodes[node_index].control_port, self.tls)


def _get_bind_host(listen_host: str) -> str:
    # asyncio binds "::" with IPV6_V6ONLY. For an empty host it opens one socket in each available family.
    return "" if listen_host == ALL_INTERFACES else listen_host


def count_node_cores(settings: NodeSettings, core_count: int) -> int:
    """Nodes that have the same host share its ``core_count`` cores."""
    return -(-core_count // sum(address.host == settings.address.host for address in settings.nodes))


def resolve_worker_counts(settings: NodeSettings, core_count: int) -> NodeSettings:
    """Replace each count of 0 with a default."""
    node_core_count = count_node_cores(settings, core_count)
    return replace(
        settings,
        api_worker_count=settings.api_worker_count or min(-(-node_core_count // 3), MAX_DEFAULT_API_WORKER_COUNT),
        evaluator_thread_count=settings.evaluator_thread_count
        or min(node_core_count, MAX_DEFAULT_EVALUATOR_THREAD_COUNT),
    )


def read_settings_file(node_directory: Path) -> NodeSettings:
    """Return ``node.toml`` as it is stored. Of its addresses, only the node's own is always current."""
    return load_config(node_directory / SETTINGS_FILE_NAME, NodeSettings)


def read_node_set(node_directory: Path) -> NodeSet:
    """Return the newest node set that the node has seen."""
    try:
        return read_record(node_directory / NODE_SET_FILE_NAME, NodeSet, decode_legacy=create_plain_decoder(NodeSet))
    except FileNotFoundError:
        return NodeSet.build_initial(read_settings_file(node_directory).nodes)


def save_node_set(node_directory: Path, node_set: NodeSet) -> None:
    write_record(node_directory / NODE_SET_FILE_NAME, node_set)
    (node_directory / NODE_SET_HASHES_FILE_NAME).unlink(missing_ok=True)


def is_listed(settings: NodeSettings, nodes: tuple[NodeAddress, ...]) -> bool:
    return nodes[settings.node_index : settings.node_index + 1] == (settings.address,)


def apply_node_set(settings: NodeSettings, node_set: NodeSet) -> NodeSettings:
    """Return ``settings`` with the serving nodes, if this node is one of them."""
    return replace(settings, nodes=node_set.serving_nodes) if is_listed(settings, node_set.serving_nodes) else settings


def read_settings(node_directory: Path) -> NodeSettings:
    """Return the settings with the current addresses."""
    return apply_node_set(read_settings_file(node_directory), read_node_set(node_directory))


def load_settings(node_directory: Path) -> NodeSettings:
    """Return the settings with the worker counts for this machine."""
    return resolve_worker_counts(read_settings(node_directory), count_available_cores())


def save_settings(node_directory: Path, settings: NodeSettings) -> None:
    text = tomli_w.dumps(_omit_null_values(msgspec.to_builtins(settings, enc_hook=str)))
    write_file_atomically(node_directory / SETTINGS_FILE_NAME, text.encode(), PRIVATE_FILE_MODE)


def _omit_null_values(value: Any) -> Any:
    """TOML has no null."""
    if isinstance(value, dict):
        return {key: _omit_null_values(item) for key, item in value.items() if item is not None}
    return list(map(_omit_null_values, value)) if isinstance(value, list | tuple) else value

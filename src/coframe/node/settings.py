"""``node.toml``: the settings of one node, which its operator may edit."""

import json
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec.structs import replace

from coframe.concurrency.resources import count_available_cores
from coframe.protocol.config_files import load_config
from coframe.protocol.encoding import Count, Message, encode_message, hash_bytes
from coframe.protocol.errors import IntegrityError
from coframe.protocol.nodes import NODE_COUNTS, NodeAddress, NodeSet, format_url, is_valid_host
from coframe.storage.blobs.options import StorageOptions
from coframe.storage.files import PRIVATE_FILE_MODE, read_message_file, write_file_atomically

SETTINGS_FILE_NAME = "node.toml"
NODE_SET_FILE_NAME = "nodes.json"
NODE_SET_HASHES_FILE_NAME = "nodes.hashes"
LOOPBACK_HOST = "127.0.0.1"
ALL_INTERFACES = "::"  # As a listen host: both IPv4 and IPv6.
PORTS_PER_NODE = 5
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

    def get_control_url(self, node_index: int) -> str:
        """This node's URL has the address that it binds: a NAT need not forward from a node to its own host."""
        host = self.nodes[node_index].host
        if node_index == self.node_index:
            host = LOOPBACK_HOST if self.bind_host in ("", "0.0.0.0") else self.bind_host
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
        return read_message_file(node_directory / NODE_SET_FILE_NAME, NodeSet)
    except FileNotFoundError:
        return NodeSet.build_initial(read_settings_file(node_directory).nodes)


def _hash_node_set_file(node_directory: Path) -> str:
    """An absent file counts as empty."""
    path = node_directory / NODE_SET_FILE_NAME
    return hash_bytes(path.read_bytes() if path.exists() else b"")


def save_node_set_hashes(node_directory: Path, next_node_set: NodeSet | None = None) -> None:
    """Declare the current ``nodes.json`` intact, and ``next_node_set`` too, since a crash may leave either."""
    lines = [_hash_node_set_file(node_directory)]
    if next_node_set is not None:
        lines.append(hash_bytes(encode_message(next_node_set)))
    lines.append(f"generation {next_node_set.generation if next_node_set else 0}\n")
    write_file_atomically(node_directory / NODE_SET_HASHES_FILE_NAME, "\n".join(lines).encode(), PRIVATE_FILE_MODE)


def is_node_set_file_intact(node_directory: Path) -> bool:
    """Releases before 0.4.0 wrote no hashes. No process may be saving a node set."""
    path = node_directory / NODE_SET_HASHES_FILE_NAME
    if not path.exists() or not (node_directory / NODE_SET_FILE_NAME).exists():
        return True
    return _hash_node_set_file(node_directory).encode() in path.read_bytes()


def recover_node_set(node_directory: Path) -> NodeSet | None:
    """Return an intact node set for a ``nodes.json`` with a higher generation than ``nodes.hashes``, or else None.

    A release before 0.4.0 ignores ``nodes.hashes``. If another field differs too, it has saved the file, since damage
    to one field never has both effects. If only the generation differs, it has cancelled a change, or that field is
    damaged. The hashed generation is then right or outdated, and the node adopts a later one from the metadata.
    """
    hashes = (node_directory / NODE_SET_HASHES_FILE_NAME).read_bytes()
    try:
        node_set = read_node_set(node_directory)
    except IntegrityError:
        return None
    match = re.search(rb"^generation (\d{1,16})$", hashes, re.MULTILINE)
    if match is None or node_set.generation <= int(match[1]):
        return None
    # A crash may have left the content of any generation before the recorded one.
    candidates = (replace(node_set, generation=number) for number in range(int(match[1]), -1, -1))
    return next((item for item in candidates if hash_bytes(encode_message(item)).encode() in hashes), node_set)


def save_node_set(node_directory: Path, node_set: NodeSet) -> None:
    save_node_set_hashes(node_directory, node_set)
    write_file_atomically(node_directory / NODE_SET_FILE_NAME, encode_message(node_set), PRIVATE_FILE_MODE)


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
    text = "".join(_format_toml_table(msgspec.to_builtins(settings, enc_hook=str), ""))
    write_file_atomically(node_directory / SETTINGS_FILE_NAME, text.encode(), PRIVATE_FILE_MODE)


def _format_toml_table(table: dict[str, Any], prefix: str) -> Iterator[str]:
    subtables: list[tuple[str, str, dict[str, Any]]] = []
    for key, value in table.items():
        if isinstance(value, dict):
            subtables.append((f"[{prefix}{key}]", key, value))
        elif isinstance(value, list | tuple) and value and isinstance(value[0], dict):
            subtables += [(f"[[{prefix}{key}]]", key, item) for item in value]
        elif value is not None:
            name = key if key.isidentifier() and key.isascii() else json.dumps(key, ensure_ascii=False)
            yield f"{name} = {json.dumps(value, ensure_ascii=False)}\n"
    for header, key, subtable in subtables:
        yield f"\n{header}\n"
        yield from _format_toml_table(subtable, f"{prefix}{key}.")

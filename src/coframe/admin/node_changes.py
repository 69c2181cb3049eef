"""Adds, removes and replaces nodes: requests the change, and keeps the pool directory in step with it."""

from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from coframe.admin.node_storage import choose_storage_options, fetch_node_storage
from coframe.admin.pool_directory import (
    INCOMPLETE_MARKER_NAME,
    check_empty_directory,
    issue_api_certificate,
    issue_node_certificates,
    list_node_directories,
    load_authorities,
    load_current_authorities,
    retire_certificates,
    write_node_directory,
)
from coframe.admin.ports import allocate_loopback_address, is_local
from coframe.client.transport import PoolClient
from coframe.node.etcd.supervisor_api import fetch_statuses
from coframe.node.node_directory import NodeDirectory, get_node_directory
from coframe.node.settings import (
    SETTINGS_FILE_NAME,
    NodeSettings,
    read_node_set,
    read_settings_file,
    save_node_set,
    save_settings,
)
from coframe.node.workers.supervisor import NodeRunningError, lock_node_directory
from coframe.protocol.errors import CoframeError
from coframe.protocol.nodes import (
    NODE_COUNTS,
    NODES_PATH,
    NodeAddress,
    NodeSet,
    NodeSetStatus,
    NodeStorage,
    TargetRequest,
    format_url,
)
from coframe.storage.files import PRIVATE_DIRECTORY_MODE, PRIVATE_FILE_MODE, create_directory, write_file_atomically

NODE_COUNT_STEP = 2
STATUS_POLL_COUNT = 3


async def fetch_node_status(client: PoolClient) -> NodeSetStatus:
    return await client.request("GET", NODES_PATH, NodeSetStatus)


def find_settings_source(pool_directory: Path, node_index: int) -> Path:
    """Return the node directory whose settings a new node ``node_index`` starts from."""
    path = get_node_directory(pool_directory, node_index)
    return path if (path / SETTINGS_FILE_NAME).exists() else get_node_directory(pool_directory, 0)


def _choose_settings(pool_directory: Path, node_index: int, running: NodeStorage | None) -> NodeSettings:
    settings = read_settings_file(source := find_settings_source(pool_directory, node_index))
    return replace(settings, storage=choose_storage_options(settings.storage, source / SETTINGS_FILE_NAME, running))


def _write_node(
    pool_directory: Path,
    node_set: NodeSet,
    node_index: int,
    options: NodeSettings,
    output_directory: Path,
    keeps_address: bool = False,
) -> None:
    """Write the files of node ``node_index`` of ``node_set.target``, or of ``node_set.nodes`` with ``keeps_address``.

    It copies its data from the other nodes.
    """
    output = NodeDirectory(output_directory)
    first_node = NodeDirectory(get_node_directory(pool_directory, 0))
    settings = replace(options, node_index=node_index, nodes=node_set.nodes if keeps_address else node_set.target)
    record, secrets = first_node.load_pool_record(), first_node.load_secrets()
    write_node_directory(output, settings, record, secrets, load_current_authorities(pool_directory), node_set)
    # During a rotation, the nodes trust two authorities.
    write_file_atomically(output.node_ca_path, first_node.node_ca_path.read_bytes(), PRIVATE_FILE_MODE)


def _read_directory_id(pool_directory: Path) -> str:
    return list_node_directories(pool_directory)[0].load_pool_record().identity.pool_id


def check_pool_directory(client: PoolClient, pool_directory: Path, root_key_path: Path | None = None) -> None:
    directory_id, trust_root = _read_directory_id(pool_directory), client.trust_root
    if not (
        trust_root.chain.has_directory_id(directory_id) if trust_root.chain else directory_id == trust_root.pool_id
    ):
        raise CoframeError(f"the credentials are of pool {trust_root.pool_id}, but {pool_directory} is of another pool")
    store_rotated_authority(pool_directory, root_key_path)


def store_rotated_authority(pool_directory: Path, root_key_path: Path | None) -> None:
    """Only the root key gives a pool directory the key set's authority and cutoffs, and later steps lack that key."""
    root_key_path = root_key_path if root_key_path and root_key_path.exists() else None
    authorities = load_current_authorities(pool_directory, root_key_path=root_key_path)
    stored = load_authorities(pool_directory)
    if root_key_path and (authorities.api.certificate, authorities.cutoffs) != (stored.api.certificate, stored.cutoffs):
        authorities.save(pool_directory)


async def _request_target(
    client: PoolClient, pool_directory: Path, current: NodeSet, target: tuple[NodeAddress, ...], is_forced: bool = False
) -> NodeSet:
    check_pool_directory(client, pool_directory)
    if len({is_local([address]) for address in target}) > 1:
        hosts = [address.host for address in target]
        raise CoframeError(f"the hosts would be {hosts}, but other machines cannot reach a loopback address")
    path = f"{NODES_PATH}?force=1" if is_forced else NODES_PATH
    node_set = await client.request("PUT", path, NodeSet, TargetRequest(current.generation, target))
    update_node_sets(pool_directory, node_set)
    return node_set


def update_node_sets(pool_directory: Path, node_set: NodeSet) -> None:
    for directory in list_node_directories(pool_directory):
        # A node that runs in the pool directory stores the node set by itself.
        with suppress(NodeRunningError), lock_node_directory(directory):
            if read_node_set(directory.path).generation < node_set.generation:
                save_node_set(directory.path, node_set)


def _check_unused_directory(directory: NodeDirectory, pool: str) -> None:
    """The directory of a node that this pool has removed may be used again, as may that of an interrupted command."""
    record_path = directory.pool_record_path
    partial_paths = {directory.keys_directory, *directory.path.glob(".*.tmp")}
    if directory.path.is_dir() and partial_paths.issuperset(directory.path.rglob("*")):
        return
    if not record_path.is_file() or directory.load_pool_record().identity.pool_id != pool:
        check_empty_directory(directory.path)


def _read_address(node_directory: Path) -> NodeAddress | None:
    """After an ``add-node`` that was interrupted after its request, it differs from the requested address."""
    return read_settings_file(node_directory).address if (node_directory / SETTINGS_FILE_NAME).exists() else None


async def add_nodes(
    client: PoolClient, pool_directory: Path, addresses: Sequence[NodeAddress] = (), node_count: int | None = None
) -> NodeSet:
    """Request more nodes, and write their directories. Without ``addresses``, they get free loopback ports.

    Repeating a request that is still pending only writes the directories again.
    """
    current = (await fetch_node_status(client)).node_set
    first_index = current.serving_count
    if len(current.target) < first_index or current.draining_nodes:
        advice = "see `coframe pool nodes`"
        if first_index == len(current.nodes):
            advice = f"`coframe pool remove-node --nodes {first_index}` cancels it"
        raise CoframeError(f"the change to {len(current.target)} nodes must finish first; {advice}")
    node_count = node_count or first_index + (len(addresses) or NODE_COUNT_STEP)
    if node_count not in NODE_COUNTS or node_count <= first_index:
        raise CoframeError(f"the new node count is {node_count}, expected one of {NODE_COUNTS} above {first_index}")
    if addresses and first_index + len(addresses) != node_count:
        raise CoframeError(f"got {len(addresses)} hosts, expected {node_count - first_index} for {node_count} nodes")
    if not addresses and not is_local(current.nodes):
        raise CoframeError(f"give --host for each of the {node_count - first_index} new nodes")
    target = [*current.target[:first_index], *(addresses or current.target[first_index:node_count])]
    target += [allocate_loopback_address() for _ in range(node_count - len(target))]
    paths = {index: get_node_directory(pool_directory, index) for index in range(first_index, node_count)}
    for path in paths.values():
        _check_unused_directory(NodeDirectory(path), _read_directory_id(pool_directory))
    running = await fetch_node_storage(client)
    options = {node_index: _choose_settings(pool_directory, node_index, running) for node_index in paths}
    check_pool_directory(client, pool_directory)
    retire_certificates(pool_directory, range(len(current.target), node_count), client.credentials.directory)
    node_set = await _request_target(client, pool_directory, current, tuple(target))
    # The directory of a pending request may already run on its host, so only an accepted other address retires it.
    moved_indices = [
        index
        for index, address in enumerate(current.target[first_index:node_count], first_index)
        if {address, _read_address(paths[index]) or address} != {target[index]}
    ]
    retire_certificates(pool_directory, moved_indices, client.credentials.directory)
    for node_index, path in paths.items():
        _write_node(pool_directory, node_set, node_index, options[node_index], path)
    return node_set


async def remove_nodes(
    client: PoolClient,
    pool_directory: Path,
    node_count: int | None = None,
    current: NodeSet | None = None,
    is_forced: bool = False,
) -> NodeSet:
    """Request that the nodes with the highest indices leave: by default two, or those of an unfinished change.

    A ``node_count`` above that of a pending removal keeps more of the nodes, if they still serve.
    """
    current = current or (await fetch_node_status(client)).node_set
    counts = (current.serving_count, len(current.nodes), len(current.target))
    node_count = node_count or min(counts) - (NODE_COUNT_STEP if len(set(counts)) == 1 else 0)
    if max(counts) == 1:
        check_pool_directory(client, pool_directory)
        update_node_sets(pool_directory, current)  # It may still have the target of a growth that the node abandoned.
        raise CoframeError("the pool has only one node")
    is_cancellation = len(current.target) < node_count == current.serving_count
    if node_count not in NODE_COUNTS or (node_count >= max(counts) and not is_cancellation):
        raise CoframeError(f"the new node count is {node_count}, expected one of {NODE_COUNTS} below {max(counts)}")
    addresses = (*current.target, *current.nodes[len(current.target) :])
    return await _request_target(client, pool_directory, current, addresses[:node_count], is_forced)


def format_host(address: NodeAddress) -> str:
    """Return ``address`` as a value of ``--host``."""
    return format_url(address.host, address.api_port).removeprefix("https://")


def read_stored_node_set(pool_directory: Path) -> NodeSet:
    """Unless node 0 runs in ``pool_directory``, the last requested change stays pending there after its completion."""
    return read_node_set(list_node_directories(pool_directory)[0].path)


def find_previous_address(node_set: NodeSet, node_index: int) -> NodeAddress | None:
    """Return the address of node ``node_index`` if ``node_set.target`` moves or removes that node."""
    is_changed = (
        len(node_set.target) <= node_index < len(node_set.nodes) or node_index in node_set.list_replaced_indices()
    )
    return node_set.nodes[node_index] if is_changed else None


async def is_address_awaited(pool_directory: Path, node_index: int, address: NodeAddress) -> bool:
    """Return whether other nodes answer, none has a quorum, and all list node ``node_index`` at ``address``."""
    directory, nodes = list_node_directories(pool_directory)[0], read_stored_node_set(pool_directory).nodes
    polls = [await fetch_statuses(directory, nodes) for _ in range(STATUS_POLL_COUNT)]
    statuses = [status for poll in polls for index, status in enumerate(poll) if status and index != node_index]
    node_lists = [status.node_set.nodes if status.node_set else nodes for status in statuses]
    is_current = {items[node_index : node_index + 1] for items in node_lists} == {(address,)}
    return is_current and not any(status.has_quorum for status in statuses)


def _check_replaced_index(node_set: NodeSet, node_index: int) -> None:
    if len(node_set.target) <= node_index < len(node_set.nodes):
        raise CoframeError(
            f"the removal of node {node_index} was requested; if the other nodes have no quorum and wait for it, "
            f"repeat the command with `--host {format_host(node_set.nodes[node_index])}`"
        )
    if len(node_set.target) == 1:
        # During a removal, node 0 may already be the only voter, so the other nodes' logs can lack committed entries.
        advice = "run `coframe pool restore`"
        if node_set.serving_count > 1:
            command = f"coframe pool remove-node --nodes {node_set.serving_count}"
            advice = f"if the removal of the others is still pending, cancel it with `{command}`, or else {advice}"
        raise CoframeError(f"the only node of a pool has no peer to copy from; {advice}")
    if not 0 <= node_index < len(node_set.target):
        raise CoframeError(f"the node index is {node_index}, expected 0 to {len(node_set.target) - 1}")


def _check_output_directory(pool_directory: Path, output_directory: Path) -> None:
    output = NodeDirectory(output_directory)
    if (output_directory / INCOMPLETE_MARKER_NAME).exists() and not output.data_directory.exists():
        if output.pool_record_path.exists():
            _check_unused_directory(output, _read_directory_id(pool_directory))
    else:
        check_empty_directory(output_directory)


def _start_replacement(output_directory: Path) -> None:
    create_directory(output_directory, PRIVATE_DIRECTORY_MODE)
    (output_directory / INCOMPLETE_MARKER_NAME).touch(PRIVATE_FILE_MODE)


def _finish_replacement(output_directory: Path) -> None:
    (output_directory / INCOMPLETE_MARKER_NAME).unlink()


def _renew_copied_certificate(pool_directory: Path, node_set: NodeSet, node_index: int) -> None:
    """Replace the retired API certificate of the administrator's copy, from which the node may be installed again."""
    copy = NodeDirectory(get_node_directory(pool_directory, node_index))
    if (copy.path / SETTINGS_FILE_NAME).exists() and copy.keys_directory.is_dir():
        with suppress(NodeRunningError), lock_node_directory(copy):
            hosts = [node.host for nodes in (node_set.nodes, node_set.target) for node in nodes[node_index:][:1]]
            key_pair = issue_api_certificate(
                read_settings_file(copy.path), load_current_authorities(pool_directory), hosts
            )
            write_file_atomically(copy.api_key_pair_path, key_pair.encode_pem(), PRIVATE_FILE_MODE)


def write_replacement_node(
    pool_directory: Path,
    node_index: int,
    output_directory: Path,
    running: NodeStorage | None = None,
    keeps_address: bool = False,
    credentials_directory: Path | None = None,
) -> None:
    """Write a node directory with the last requested address, new key pairs and no data. The pool need not be running.

    With ``keeps_address``, it has the address that ``find_previous_address`` has returned.
    """
    node_set = read_stored_node_set(pool_directory)
    if not keeps_address:
        _check_replaced_index(node_set, node_index)
    _check_output_directory(pool_directory, output_directory)
    options = _choose_settings(pool_directory, node_index, running)
    _start_replacement(output_directory)
    retire_certificates(pool_directory, [node_index], credentials_directory)
    _write_node(pool_directory, node_set, node_index, options, output_directory, keeps_address)
    _renew_copied_certificate(pool_directory, node_set, node_index)
    _finish_replacement(output_directory)


async def move_node(
    client: PoolClient,
    pool_directory: Path,
    node_index: int,
    address: NodeAddress,
    output_directory: Path,
    is_forced: bool = False,
) -> NodeSet:
    """Like ``write_replacement_node``, but the replacement has a new address, which the pool must record."""
    current = (await fetch_node_status(client)).node_set
    _check_replaced_index(current, node_index)
    _check_output_directory(pool_directory, output_directory)
    check_pool_directory(client, pool_directory)
    options = _choose_settings(pool_directory, node_index, await fetch_node_storage(client))
    target = (*current.target[:node_index], address, *current.target[node_index + 1 :])
    node_set = await _request_target(client, pool_directory, current, target, is_forced)
    _start_replacement(output_directory)
    retire_certificates(pool_directory, [node_index], client.credentials.directory)
    _write_node(pool_directory, node_set, node_index, options, output_directory)
    # The administrator's copy is the source of the node's future certificates.
    copy = NodeDirectory(get_node_directory(pool_directory, node_index))
    with suppress(NodeRunningError), lock_node_directory(copy):
        settings = read_settings_file(output_directory)
        save_settings(copy.path, settings)
        current_hosts = [node.host for node in node_set.nodes[node_index : node_index + 1]]
        issue_node_certificates(copy, settings, load_current_authorities(pool_directory), current_hosts)
    _finish_replacement(output_directory)
    return node_set

"""``coframe pool nodes``, ``add-node``, ``remove-node``, ``replace-node`` and ``rotate-certificates``."""

import asyncio
import shlex
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

import click
from msgspec.structs import replace

from coframe.admin import node_changes
from coframe.admin.interrupted_changes import finish_change, start_change
from coframe.admin.key_changes import revoke_node_keys
from coframe.admin.key_rotation import AuthorityStep, rotate_certificates
from coframe.admin.node_certificates import require_root_key, update_node_certificates
from coframe.admin.node_changes import NODE_COUNT_STEP
from coframe.admin.node_storage import fetch_node_storage
from coframe.admin.pool_directory import ADMIN_DIRECTORY_NAME, list_node_directories
from coframe.admin.ports import is_local
from coframe.admin.root_key import check_regions, get_root_key_path
from coframe.cli.addresses import parse_hosts
from coframe.cli.client import run_with_client
from coframe.cli.output import print_json, print_table
from coframe.cli.pool.started_commands import StartedNodeChange
from coframe.client.credentials import load_credentials, save_node_urls
from coframe.client.transport import PoolClient
from coframe.concurrency.retries import RetryPolicy, retry_operation
from coframe.node.node_directory import get_node_directory
from coframe.node.settings import SETTINGS_FILE_NAME, read_settings_file
from coframe.protocol.errors import CoframeError, UnavailableError
from coframe.protocol.nodes import NodeAddress, NodeSet, NodeSetStatus, NodeStorage, format_url
from coframe.protocol.regions import assess_regions, describe_regions
from coframe.protocol.status import STATUS_PATH, Durability, NodeStatus, PoolStatus
from coframe.protocol.trust import TrustChain
from coframe.storage.blobs.layout import get_fault_tolerance

POLL_INTERVAL_S = 1.0

T = TypeVar("T")


def _describe_role(node_set: NodeSet, address: NodeAddress) -> str:
    if address in node_set.serving_nodes:
        return "serving" if address in node_set.target else "serving, to be removed"
    return "joining" if address in node_set.target else "draining"


def _is_node_repaired(node: NodeStatus) -> bool:
    """A lost blob keeps the repair incomplete for ever, so it counts as ended once no other blob lacks a piece."""
    if not node.is_available or node.health is None or (check := node.health.maintenance) is None:
        return False
    return check.is_repair_complete or bool(check.lost_count and check.is_conclusive and not check.missing_blob_count)


async def _fetch_progress(client: PoolClient) -> tuple[NodeSetStatus, Durability | None]:
    """Return the durability too, unless the node set has a pending step.

    A replacement at the old address does not change the node set, so only the nodes' checks show its progress.
    """
    status = await node_changes.fetch_node_status(client)
    if status.pending_step is not None:
        return status, None
    pool_status = await client.request("GET", STATUS_PATH, PoolStatus)
    if uncertified := [node.index for node in pool_status.nodes if node.is_available and not node.has_certified_key]:
        step = f"waiting for the root to certify nodes {uncertified}: `coframe pool rotate-node-key --node INDEX`"
        return replace(status, pending_step=step), pool_status.durability
    durability, indices = (
        pool_status.durability,
        [node.index for node in pool_status.nodes if not _is_node_repaired(node)],
    )
    if indices and durability.tolerated_failure_count < get_fault_tolerance(status.node_set.serving_count):
        absent = [node.index for node in pool_status.nodes if not node.is_available]
        step = f"waiting for nodes {absent or indices} to {'serve' if absent else 'check and repair their blobs'}"
        status = replace(status, pending_step=step)
    return status, durability


async def _certify_and_fetch_progress(
    client: PoolClient, root_key_path: Path
) -> tuple[NodeSetStatus, Durability | None]:
    if root_key_path.exists():
        await update_node_certificates(client, root_key_path)
    return await _fetch_progress(client)


async def _repeat_until_available(fetch: Callable[[], Awaitable[T]]) -> T:
    def print_error(error: UnavailableError, _: int) -> None:
        click.echo(f"Still waiting: {error}", err=True)

    return await retry_operation(fetch, RetryPolicy(POLL_INTERVAL_S), UnavailableError, print_error)


async def _fetch_baseline(client: PoolClient) -> StartedNodeChange:
    status = await client.request("GET", STATUS_PATH, PoolStatus)
    checks = [node.health.maintenance for node in status.nodes if node.health and _is_node_repaired(node)]
    counts = [check.lost_count for check in checks if check is not None]
    return StartedNodeChange(max([status.durability.lost_blob_count, *counts]), bool(counts))


async def _record_baseline(client: PoolClient, credentials: Path, status: NodeSetStatus) -> StartedNodeChange:
    """Call it before a request. A command that continues or corrects a pending change keeps that one's baseline."""
    started = None if status.pending_step is None else StartedNodeChange.load_record(credentials)
    if started is None:
        (started := await _fetch_baseline(client)).save_record(credentials)
    return started


def _record_request(credentials: Path, started: StartedNodeChange, node_set: NodeSet) -> StartedNodeChange:
    (started := replace(started, node_count=len(node_set.target))).save_record(credentials)
    return started


def _check_result(started: StartedNodeChange, node_set: NodeSet, durability: Durability | None) -> None:
    if durability is not None and durability.lost_blob_count > started.lost_blob_count:
        problem = "blobs were lost during the change or after it"
        if not started.is_count_complete:
            problem = "no node had finished counting its lost blobs before, so the change may have lost some"
        raise CoframeError(f"{problem}; erase no old disk. {durability.description}")
    if started.node_count not in (None, node_count := len(node_set.target)):
        cause = "another command has changed the request"
        if node_count == 1:
            cause = (
                "unless another command has changed the request, the log of node 0 has `growth_abandoned` and its "
                "cause. Repeat `coframe pool add-node`, or withdraw the request with `coframe pool remove-node`"
            )
        raise CoframeError(f"the node count is {node_count}, but {started.node_count} was requested; {cause}")
    if durability is not None and durability.lost_blob_count:
        click.echo(f"warning: {durability.description}", err=True)


async def _wait_for_change(
    client: PoolClient,
    credentials: Path,
    started: StartedNodeChange | None,
    pool_directory: Path | None,
    root_key_path: Path,
) -> tuple[NodeSetStatus, Durability | None]:
    """Raises ``CoframeError`` if blobs were lost, or if the pool ends with another node count than the requested."""
    started = started or StartedNodeChange.load_record(credentials) or await _fetch_baseline(client)
    # An accepted request restarts the workers. Without one, a pool that does not answer may not be running.
    is_requested = started.node_count is not None
    fetch_progress, reported_step = partial(_certify_and_fetch_progress, client, root_key_path), None
    status, durability = await (_repeat_until_available(fetch_progress) if is_requested else fetch_progress())
    started = replace(started, node_count=started.node_count or len(status.node_set.target))
    while status.pending_step is not None:
        if status.pending_step != reported_step:
            click.echo(f"Pending: {status.pending_step}.", err=True)
        reported_step = status.pending_step
        await asyncio.sleep(POLL_INTERVAL_S)
        status, durability = await _repeat_until_available(fetch_progress)
    if pool_directory is not None and started.node_count != len(status.node_set.target):
        node_changes.update_node_sets(pool_directory, status.node_set)
    try:
        _check_result(started, status.node_set, durability)
    finally:
        StartedNodeChange.delete_record(credentials)
    return status, durability


def _update_node_urls(credentials: Path, node_set: NodeSet) -> None:
    """Credentials that have none of the nodes' URLs reach the pool under other names, such as a load balancer's."""
    identity = load_credentials(credentials).identity
    known_nodes, tls = (*node_set.nodes, *node_set.target), identity.ca_certificate is not None
    if any(format_url(node.host, node.api_port, tls) in identity.node_urls for node in known_nodes):
        with suppress(OSError):  # Read-only credentials keep their addresses.
            save_node_urls(credentials, node_set.list_api_urls(tls))


def show_nodes(
    credentials: Path,
    should_wait: bool,
    as_json: bool,
    root_key_path: Path | None = None,
    started: StartedNodeChange | None = None,
    pool_directory: Path | None = None,
) -> None:
    """``started`` and ``pool_directory`` are those of the request that this command has made."""
    root_key_path = root_key_path or get_root_key_path(credentials)
    wait = partial(
        _wait_for_change,
        credentials=credentials,
        started=started,
        pool_directory=pool_directory,
        root_key_path=root_key_path,
    )

    async def fetch_statuses(client: PoolClient) -> tuple[NodeSetStatus, Durability | None, TrustChain | None]:
        progress = await (wait(client) if should_wait else _fetch_progress(client))
        return *progress, None if as_json else await _repeat_until_available(client.fetch_trust_chain)

    status, durability, chain = run_with_client(credentials, fetch_statuses, is_read_only=not should_wait)
    node_set = status.node_set
    _update_node_urls(credentials, node_set)
    if as_json:
        print_json(status)
        return
    nodes = sorted(dict.fromkeys([*enumerate(node_set.nodes), *enumerate(node_set.target)]), key=lambda item: item[0])
    rows = [(index, address.host, address.api_port, _describe_role(node_set, address)) for index, address in nodes]
    print_table([">Node", "Host", ">API port", "Role"], rows)
    if chain is not None and len(certificates := chain.key_set.message.nodes) == len(node_set.target) > 1:
        description = describe_regions(assess_regions([certificate.region for certificate in certificates]))
        click.echo(f"With all {len(certificates)} nodes serving: {description}")
    if status.pending_step is None and durability is not None:
        margin, count = durability.tolerated_failure_count, node_set.serving_count
        reason = f" {durability.description}" if margin < get_fault_tolerance(count) else ""
        click.echo(f"No change is pending. The pool can lose {margin} of {count} nodes.{reason}")
    else:
        command = f"coframe pool nodes --wait -c {shlex.quote(str(credentials))}"
        click.echo(f"Pending: {status.pending_step}. Follow it with: {command}")


async def _fetch_checked_status(client: PoolClient, pool_directory: Path, root_key_path: Path) -> NodeSetStatus:
    node_changes.check_pool_directory(client, pool_directory, root_key_path)
    return await node_changes.fetch_node_status(client)


def _find_interrupted_change(
    status: NodeSetStatus, pool_directory: Path, is_growth: bool, node_count: int | None, is_relative: bool
) -> NodeSet | None:
    """Return the node set if an interrupted run of this command has requested it."""
    is_repeated = start_change(pool_directory, status, is_growth, is_relative)
    if not is_repeated or node_count not in (None, len(status.node_set.target)):
        return None
    click.echo(f"Continuing the interrupted change to {len(status.node_set.target)} nodes.", err=True)
    return status.node_set


def _report_retention(path: Path, *expected_counts: int) -> None:
    """Name the retention of the new node in ``path`` if it differs from any of ``expected_counts``."""
    count = read_settings_file(path).storage.retention_round_count
    if other_counts := set(expected_counts) - {count}:
        click.echo(
            f"warning: {path / SETTINGS_FILE_NAME} has retention_round_count = {count}, not {min(other_counts)}, which "
            "the pool directory and the running nodes do not both confirm. The longest setting applies to the whole "
            "pool, and 0 keeps all rounds; edit the file if older rounds may be deleted.",
            err=True,
        )


def _list_retention_counts(pool_directory: Path, node_index: int, running: NodeStorage | None) -> list[int]:
    copy = read_settings_file(node_changes.find_settings_source(pool_directory, node_index)).storage
    return [item.retention_round_count for item in (copy, running) if item is not None]


def add_nodes(
    pool_directory: Path,
    hosts: Sequence[str],
    node_count: int | None,
    credentials: Path | None,
    should_wait: bool,
    as_json: bool,
    regions: Sequence[str] = (),
    root_key_path: Path | None = None,
) -> None:
    credentials, addresses = credentials or pool_directory / ADMIN_DIRECTORY_NAME, parse_hosts(hosts)
    root_key_path = root_key_path or get_root_key_path(credentials)
    retention_counts: list[int] = []
    is_relative = node_count is None and not addresses

    async def request_growth(client: PoolClient) -> tuple[StartedNodeChange, NodeSet]:
        status = await _fetch_checked_status(client, pool_directory, root_key_path)
        await require_root_key(client, root_key_path)
        requested = _find_interrupted_change(status, pool_directory, True, node_count, is_relative)
        first_index = status.node_set.serving_count
        last_count = (
            len(requested.target) if requested else node_count or first_index + (len(addresses) or NODE_COUNT_STEP)
        )
        if last_count > first_index:
            check_regions(regions, last_count - first_index)
        retention_counts.extend(_list_retention_counts(pool_directory, 0, await fetch_node_storage(client)))
        started, node_set = await _record_baseline(client, credentials, status), await request_nodes(client, requested)
        new_regions = dict(enumerate(regions, len(node_set.target) - len(regions)))
        await _repeat_until_available(partial(update_node_certificates, client, root_key_path, new_regions))
        return started, node_set

    async def request_nodes(client: PoolClient, requested: NodeSet | None) -> NodeSet:
        if requested is None:
            return await node_changes.add_nodes(client, pool_directory, addresses, node_count)
        if requested.serving_count == len(requested.target) and set(addresses) <= set(requested.target):
            return requested
        return await node_changes.add_nodes(
            client, pool_directory, addresses, node_count if addresses else len(requested.target)
        )

    started, node_set = run_with_client(credentials, request_growth)
    started = _record_request(credentials, started, node_set)
    for index in range(node_set.serving_count, len(node_set.target)):
        path = get_node_directory(pool_directory, index)
        _report_retention(path, *retention_counts)
        if is_local(node_set.target):
            click.echo(
                f"Unless `cluster up` is running, start node {index}: coframe node run {shlex.quote(str(path))}",
                err=True,
            )
        else:
            click.echo(f"Copy {path} to {node_set.target[index].host}, and run: coframe node run {path.name}", err=True)
    show_nodes(credentials, should_wait, as_json, root_key_path, started, pool_directory)
    finish_change(pool_directory, started.node_count if is_relative else None)


def remove_nodes(
    pool_directory: Path,
    node_count: int | None,
    credentials: Path | None,
    should_wait: bool,
    as_json: bool,
    root_key_path: Path | None = None,
    is_forced: bool = False,
) -> None:
    credentials = credentials or pool_directory / ADMIN_DIRECTORY_NAME
    root_key_path = root_key_path or get_root_key_path(credentials)

    async def request_removal(client: PoolClient) -> StartedNodeChange:
        status = await _fetch_checked_status(client, pool_directory, root_key_path)
        await require_root_key(client, root_key_path)
        certified_count = len(chain.key_set.message.nodes) if (chain := client.trust_root.chain) else 0
        min_count = node_count or certified_count - NODE_COUNT_STEP
        requested = _find_interrupted_change(status, pool_directory, False, node_count, node_count is None)
        started = await _record_baseline(client, credentials, status)
        if requested is None:
            requested = await node_changes.remove_nodes(client, pool_directory, node_count, status.node_set, is_forced)
        else:
            node_changes.update_node_sets(pool_directory, requested)
        started = _record_request(credentials, started, requested)
        await _repeat_until_available(partial(update_node_certificates, client, root_key_path, None, min_count))
        return started

    started = run_with_client(credentials, request_removal)
    click.echo("Keep all nodes running until no change is pending.", err=True)
    show_nodes(credentials, should_wait, as_json, root_key_path, started, pool_directory)
    finish_change(pool_directory, started.node_count if node_count is None else None)


async def _is_pool_unavailable(client: PoolClient) -> bool:
    try:
        await node_changes.fetch_node_status(client)
    except UnavailableError:
        return True
    return False


def _report_requested_change(node_index: int, previous_address: NodeAddress, keeps_address: bool) -> None:
    host = node_changes.format_host(previous_address)
    if keeps_address:
        message = (
            f"the replacement has the address {host}, from before the requested move or removal of node {node_index}. "
            "This cancels nothing: a pending change continues once the pool has a quorum."
        )
    else:
        message = (
            f"the replacement has the address to which node {node_index} was requested to move. If the move is still "
            f"pending and the other nodes wait for the old address, repeat the command with `--host {host}`."
        )
    click.echo(f"warning: {message}", err=True)


def _revoke_replaced_key(credentials: Path, root_key_path: Path, node_index: int, is_pool_running: bool) -> None:
    """A failure does not stop the replacement, without which the pool may have no quorum."""

    async def revoke_key(client: PoolClient) -> None:
        if (chain := await client.fetch_trust_chain()) and chain.key_set.message.get_node_keys(node_index):
            await revoke_node_keys(client, root_key_path, [node_index])

    try:
        if not is_pool_running:
            raise CoframeError("the pool does not answer")
        run_with_client(credentials, revoke_key)
    except (CoframeError, OSError) as error:
        click.echo(f"warning: the old node's key is valid until the new one is certified, because {error}", err=True)


def replace_node(
    pool_directory: Path,
    node_index: int,
    output_directory: Path,
    host: str | None,
    credentials: Path | None,
    root_key_path: Path | None = None,
    is_forced: bool = False,
) -> None:
    credentials = credentials or pool_directory / ADMIN_DIRECTORY_NAME
    root_key_path = root_key_path or get_root_key_path(credentials)
    address = None if host is None else parse_hosts([host])[0]
    list_node_directories(pool_directory)  # Raises for any other directory.
    previous_address = node_changes.find_previous_address(node_changes.read_stored_node_set(pool_directory), node_index)

    async def fetch_storage(client: PoolClient) -> NodeStorage | None:
        node_changes.check_pool_directory(client, pool_directory, root_key_path)
        return await fetch_node_storage(client)

    async def request_move(client: PoolClient, address: NodeAddress) -> NodeSet:
        started = await _record_baseline(
            client, credentials, await _fetch_checked_status(client, pool_directory, root_key_path)
        )
        node_set = await node_changes.move_node(
            client, pool_directory, node_index, address, output_directory, is_forced
        )
        _record_request(credentials, started, node_set)
        return node_set

    running = None
    with suppress(CoframeError, OSError):  # Without ``host``, the command needs neither credentials nor a running pool.
        running = run_with_client(credentials, fetch_storage)
    retention_counts = _list_retention_counts(pool_directory, node_index, running)
    # Without a quorum a pending move or removal cannot finish, and a recovery waits for the node's previous address.
    keeps_address = False
    if previous_address is not None and running is None:
        if address is None:
            keeps_address = asyncio.run(node_changes.is_address_awaited(pool_directory, node_index, previous_address))
        elif node_changes.format_host(address) == node_changes.format_host(previous_address):
            keeps_address = run_with_client(credentials, _is_pool_unavailable)
    if address is None or keeps_address:
        node_changes.store_rotated_authority(pool_directory, root_key_path)
        node_changes.write_replacement_node(
            pool_directory, node_index, output_directory, running, keeps_address, credentials
        )
        if previous_address is not None and running is None:
            _report_requested_change(node_index, previous_address, keeps_address)
    else:
        node_set = run_with_client(credentials, partial(request_move, address=address))
        if node_set.serving_count == len(node_set.nodes) == len(node_set.target):
            finish_change(pool_directory)  # The next `add-node` or `remove-node` repeats no earlier one.
    _report_retention(output_directory, *retention_counts)
    if running is None:
        click.echo(
            f"warning: {output_directory / SETTINGS_FILE_NAME} has archive_url = "
            f"{read_settings_file(output_directory).storage.archive_url!r}, which no running node has confirmed. "
            "Before you start the node, copy the other nodes' archive_url and archive_options into that file.",
            err=True,
        )
    _revoke_replaced_key(credentials, root_key_path, node_index, running is not None)
    command = f"coframe node run {shlex.quote(str(output_directory))}"
    click.echo(f"Start it at {host or f'the address of node {node_index}'}: {command}")
    click.echo(f"Then certify its key: coframe pool nodes --wait -c {shlex.quote(str(credentials))}")


def replace_certificates(pool_directory: Path, authority_step: str | None) -> None:
    rotate_certificates(pool_directory, AuthorityStep(authority_step) if authority_step else None)
    keys_path = pool_directory / "node-I" / "keys"
    if authority_step:
        click.echo(f"One node at a time: install {keys_path}, restart it and wait until it is ready.")
    else:
        click.echo(f"Install {keys_path} on every node. A running node loads them within seconds.")

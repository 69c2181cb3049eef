"""``coframe pool nodes``, ``add-node``, ``remove-node``, ``replace-node`` and ``rotate-certificates``."""

import asyncio
import shlex
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import click
from msgspec.structs import replace

from coframe.admin import node_changes
from coframe.admin.interrupted_changes import finish_change, start_change
from coframe.admin.key_rotation import AuthorityStep, rotate_certificates
from coframe.admin.node_storage import fetch_node_storage
from coframe.admin.pool_directory import ADMIN_DIRECTORY_NAME, list_node_directories
from coframe.admin.ports import is_local
from coframe.cli.addresses import parse_hosts
from coframe.cli.client import run_with_client
from coframe.cli.output import print_json, print_table
from coframe.node.node_directory import get_node_directory
from coframe.node.settings import SETTINGS_FILE_NAME, read_settings_file
from coframe.protocol.errors import CoframeError, UnavailableError
from coframe.protocol.nodes import NodeAddress, NodeSet, NodeSetStatus, NodeStorage, format_url
from coframe.protocol.status import STATUS_PATH, Durability, NodeStatus, PoolStatus
from coframe.site.credentials import load_credentials, save_node_urls
from coframe.site.transport import PoolClient
from coframe.storage.blobs.layout import get_fault_tolerance

POLL_INTERVAL_S = 1.0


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
    durability, indices = (
        pool_status.durability,
        [node.index for node in pool_status.nodes if not _is_node_repaired(node)],
    )
    if indices and durability.tolerated_failure_count < get_fault_tolerance(status.node_set.serving_count):
        absent = [node.index for node in pool_status.nodes if not node.is_available]
        step = f"waiting for nodes {absent or indices} to {'serve' if absent else 'check and repair their blobs'}"
        status = replace(status, pending_step=step)
    return status, durability


async def _wait_for_change(client: PoolClient) -> tuple[NodeSetStatus, Durability | None]:
    (status, durability), reported_step = await _fetch_progress(client), None
    while status.pending_step is not None:
        if status.pending_step != reported_step:
            click.echo(f"Pending: {status.pending_step}.", err=True)
        reported_step = status.pending_step
        await asyncio.sleep(POLL_INTERVAL_S)
        try:
            status, durability = await _fetch_progress(client)
        except UnavailableError as error:
            click.echo(f"Still waiting: {error}", err=True)
    return status, durability


async def _fetch_durability(client: PoolClient) -> Durability | None:
    return (await client.request("GET", STATUS_PATH, PoolStatus)).durability


async def _wait_without_loss(client: PoolClient) -> tuple[NodeSetStatus, Durability | None]:
    before = await _fetch_durability(client)
    status, after = await _wait_for_change(client)
    if after is not None and after.lost_blob_count:
        if before is not None and after.lost_blob_count > before.lost_blob_count:
            raise CoframeError(f"blobs were lost during the change; erase no old disk. {after.description}")
        click.echo(f"warning: {after.description}", err=True)
    return status, after


def _update_node_urls(credentials: Path, node_set: NodeSet) -> None:
    """Credentials that have none of the nodes' URLs reach the pool under other names, such as a load balancer's."""
    identity = load_credentials(credentials).identity
    known_nodes, tls = (*node_set.nodes, *node_set.target), identity.ca_certificate is not None
    if any(format_url(node.host, node.api_port, tls) in identity.node_urls for node in known_nodes):
        with suppress(OSError):  # Read-only credentials keep their addresses.
            save_node_urls(credentials, node_set.list_api_urls(tls))


def show_nodes(credentials: Path, should_wait: bool, as_json: bool) -> None:
    status, durability = run_with_client(credentials, _wait_without_loss if should_wait else _fetch_progress)
    node_set = status.node_set
    _update_node_urls(credentials, node_set)
    if as_json:
        print_json(status)
        return
    nodes = sorted(dict.fromkeys([*enumerate(node_set.nodes), *enumerate(node_set.target)]), key=lambda item: item[0])
    rows = [(index, address.host, address.api_port, _describe_role(node_set, address)) for index, address in nodes]
    print_table([">Node", "Host", ">API port", "Role"], rows)
    if status.pending_step is None and durability is not None:
        margin, count = durability.tolerated_failure_count, node_set.serving_count
        reason = f" {durability.description}" if margin < get_fault_tolerance(count) else ""
        click.echo(f"No change is pending. The pool can lose {margin} of {count} nodes.{reason}")
    else:
        command = f"coframe pool nodes --wait -c {shlex.quote(str(credentials))}"
        click.echo(f"Pending: {status.pending_step}. Follow it with: {command}")


async def _find_interrupted_change(
    client: PoolClient, pool_directory: Path, is_growth: bool, node_count: int | None, is_relative: bool
) -> NodeSet | None:
    """Return the node set if an interrupted run of this command has requested it."""
    node_changes.check_pool_directory(client, pool_directory)
    status = await node_changes.fetch_node_status(client)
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
) -> None:
    credentials, addresses = credentials or pool_directory / ADMIN_DIRECTORY_NAME, parse_hosts(hosts)
    retention_counts: list[int] = []

    async def request_growth(client: PoolClient) -> NodeSet:
        is_relative = node_count is None and not addresses
        requested = await _find_interrupted_change(client, pool_directory, True, node_count, is_relative)
        retention_counts.extend(_list_retention_counts(pool_directory, 0, await fetch_node_storage(client)))
        if requested is None:
            return await node_changes.add_nodes(client, pool_directory, addresses, node_count)
        if requested.serving_count == len(requested.target) and set(addresses) <= set(requested.target):
            return requested
        return await node_changes.add_nodes(
            client, pool_directory, addresses, node_count if addresses else len(requested.target)
        )

    node_set = run_with_client(credentials, request_growth)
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
    show_nodes(credentials, should_wait, as_json)
    finish_change(pool_directory)


def remove_nodes(
    pool_directory: Path, node_count: int | None, credentials: Path | None, should_wait: bool, as_json: bool
) -> None:
    credentials = credentials or pool_directory / ADMIN_DIRECTORY_NAME

    async def request_removal(client: PoolClient) -> None:
        requested = await _find_interrupted_change(client, pool_directory, False, node_count, node_count is None)
        if requested is None:
            await node_changes.remove_nodes(client, pool_directory, node_count)
        else:
            node_changes.update_node_sets(pool_directory, requested)

    run_with_client(credentials, request_removal)
    click.echo("Keep all nodes running until no change is pending.", err=True)
    show_nodes(credentials, should_wait, as_json)
    finish_change(pool_directory)


def replace_node(
    pool_directory: Path, node_index: int, output_directory: Path, host: str | None, credentials: Path | None
) -> None:
    credentials = credentials or pool_directory / ADMIN_DIRECTORY_NAME
    address = None if host is None else parse_hosts([host])[0]
    list_node_directories(pool_directory)  # Raises for any other directory.

    async def fetch_storage(client: PoolClient) -> NodeStorage | None:
        node_changes.check_pool_directory(client, pool_directory)
        return await fetch_node_storage(client)

    running = None
    with suppress(CoframeError, OSError):  # Without ``host``, the command needs neither credentials nor a running pool.
        running = run_with_client(credentials, fetch_storage)
    retention_counts = _list_retention_counts(pool_directory, node_index, running)
    if address is None:
        node_changes.write_replacement_node(pool_directory, node_index, output_directory, running)
    else:
        node_set = run_with_client(
            credentials,
            lambda client: node_changes.move_node(client, pool_directory, node_index, address, output_directory),
        )
        if node_set.serving_count == len(node_set.nodes) == len(node_set.target):
            finish_change(pool_directory)  # The next `add-node` or `remove-node` repeats no earlier one.
    _report_retention(output_directory, *retention_counts)
    command = f"coframe node run {shlex.quote(str(output_directory))}"
    click.echo(f"Start it at {host or f'the address of node {node_index}'}: {command}")


def replace_certificates(pool_directory: Path, authority_step: str | None) -> None:
    rotate_certificates(pool_directory, AuthorityStep(authority_step) if authority_step else None)
    keys_path = pool_directory / "node-I" / "keys"
    if authority_step:
        click.echo(f"One node at a time: install {keys_path}, restart it and wait until it is ready.")
    else:
        click.echo(f"Install {keys_path} on every node. A running node loads them within seconds.")

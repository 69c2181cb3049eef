"""How commands reach a live pool."""

import asyncio
import os
import secrets
from collections.abc import Awaitable, Callable, Sequence
from contextlib import nullcontext, suppress
from pathlib import Path
from typing import TypeVar
from urllib.parse import urlencode

import click

from coframe.admin.administrator_log import follow_log
from coframe.admin.founding import ensure_pool_founded
from coframe.admin.member_barrier import wait_for_member_copies
from coframe.cli.logging_setup import configure_logging
from coframe.cli.network import load_network_settings
from coframe.cli.syntax.parameters import CREDENTIALS_VARIABLE
from coframe.client.credentials import load_credentials
from coframe.client.network_settings import NetworkSettings, build_client_options
from coframe.client.transport import ClientOptions, PoolClient
from coframe.client.witness import Durability, store_log
from coframe.protocol.errors import CoframeError, Reason, RefusalError, UnavailableError
from coframe.protocol.members import PoolIdentity, Role
from coframe.protocol.rounds import Revision
from coframe.site.enrollment import complete_key_change

RETRY_TIMEOUT_S = 15.0
FINALITY_TIMEOUT_S = 2.0
DURABILITY_MESSAGES = {
    Durability.FINAL: "The sites have stored the change, so no restore or snapshot can undo it.",
    Durability.THIS_WITNESS: (
        "Too few sites have stored the change so far. Until they have, a restore or a snapshot keeps it only if a "
        "command runs with {directory} before the pool resumes."
    ),
    Durability.NODES: (
        "The pool is recovering, so only the nodes' disks have the change. Repeat the command once the pool has "
        "resumed."
    ),
}

T = TypeVar("T")


def run_with_options(
    network: NetworkSettings, identity: PoolIdentity, operation: Callable[[ClientOptions], Awaitable[T]]
) -> T:
    async def run_operation() -> T:
        return await operation(build_client_options(network, identity, RETRY_TIMEOUT_S))

    configure_logging()
    return asyncio.run(run_operation())


def run_with_client(
    directory: Path,
    operation: Callable[[PoolClient], Awaitable[T]],
    network: NetworkSettings | None = None,
    is_repeatable: bool = False,
    is_read_only: bool = False,
) -> T:
    """Use the credentials in ``directory`` and, unless ``network`` is given, the network settings there.

    ``operation`` runs again if the pool refuses a key that a rotation has replaced. With ``is_repeatable``, it does so
    after any error during a rotation, because a refusal can reach the caller as another error.
    With ``is_read_only``, it runs while the log is synchronized, and again if that may have changed its result.
    """
    credentials = load_credentials(directory)

    async def run_as_witness(client: PoolClient) -> T:
        if len((connection := client.connection).node_urls) > 1:
            await connection.monitor.suspect_late_nodes(connection.node_index)
            connection.return_to_first_node()
        early_result = asyncio.ensure_future(operation(client)) if is_read_only else None
        try:
            async with follow_log(client, directory, is_concurrent=is_read_only) as has_met_recovery:
                if early_result is not None and not has_met_recovery:
                    try:
                        return await early_result
                    except RefusalError as error:
                        if error.reason.is_retryable:  # The client has retried it until its timeout.
                            raise
                return await operation(client)
        finally:
            if early_result is not None:
                early_result.cancel()
                await asyncio.gather(early_result, return_exceptions=True)

    async def run_operation(options: ClientOptions) -> T:
        current = await ensure_pool_founded(directory, options)
        while True:
            async with PoolClient(current, options) as client:
                try:
                    return await run_as_witness(client)
                except CoframeError as error:
                    is_refused = isinstance(error, RefusalError) and error.reason == Reason.UNAUTHENTICATED
                    if not (is_refused or is_repeatable):
                        raise
                    is_completed = False
                    with nullcontext() if is_refused else suppress(CoframeError):  # It must not hide another error.
                        # It also waits for a rotation in progress.
                        is_completed = await complete_key_change(directory, options)
                    current = load_credentials(directory)
                    if not is_completed and current.key.public_key == client.credentials.key.public_key:
                        raise

    return run_with_options(network or load_network_settings(directory), credentials.identity, run_operation)


def report_unconfirmed_nodes(node_indices: Sequence[int], remaining_s: float) -> None:
    nodes = f"nodes {list(node_indices)}" if node_indices else "the nodes"
    click.echo(
        f"The change is stored, but {nodes} have not confirmed it. "
        f"Waiting up to {remaining_s:.0f} s, after which a node without a quorum accepts no key.",
        err=True,
    )


def run_with_log(
    directory: Path,
    operation: Callable[[PoolClient], Awaitable[T]],
    awaits_sites: bool = False,
    withdraws_keys: Callable[[T], bool] = lambda _: False,
) -> T:
    """Make an administrator's change, and keep its log entry in ``directory``.

    With ``awaits_sites``, also say whether enough sites have stored the entry for it to survive any loss of the disks.
    If ``withdraws_keys`` is true of the result, return only once no node accepts a revoked or replaced key.
    """

    async def run_operation(client: PoolClient) -> T:
        result = await operation(client)
        try:
            durability = await store_log(client, directory, Role.ADMINISTRATOR, FINALITY_TIMEOUT_S * awaits_sites)
        except (CoframeError, OSError) as error:
            click.echo(f"warning: the change is made, but {directory} has no copy of it: {error}", err=True)
        else:
            if awaits_sites:
                click.echo(DURABILITY_MESSAGES[durability].format(directory=directory), err=True)
        if withdraws_keys(result):
            await wait_for_member_copies(client, report_unconfirmed_nodes)
        return result

    return run_with_client(directory, run_operation)


async def change_members(client: PoolClient, method: str, path: str, message: object, **parameters: str) -> None:
    """Send the request with an ID, so that a copy which arrives after the reply changes nothing."""
    query = urlencode(parameters | {"request": secrets.token_hex(16)})
    await client.request(method, f"{path}?{query}", object, message)


def choose_source(credentials: Path | None, bundle_directory: Path | None) -> Path:
    """Return the one directory that is given. The environment supplies ``credentials`` only if neither is."""
    if credentials is not None and bundle_directory is not None:
        raise CoframeError("give either a bundle directory or --credentials, not both")
    if not (source := credentials or bundle_directory or os.environ.get(CREDENTIALS_VARIABLE)):
        raise CoframeError("give either a bundle directory or --credentials")
    return Path(source)


def check_revision_number(number: int | None, head_number: int) -> None:
    if number is not None and number > head_number:
        raise CoframeError(f"revision {number} does not exist; the newest is revision {head_number}")


async def fetch_revision(client: PoolClient, number: int | None) -> Revision:
    """Return revision ``number``, or the head for None."""
    head = (await client.get_head()).message
    check_revision_number(number, head.number)
    if number is None or number == head.number:
        return head
    for signed in await client.list_revisions(number, 1):
        if signed.message.number == number:
            return signed.message
    raise UnavailableError(f"the node did not return revision {number}, although the head is {head.number}")

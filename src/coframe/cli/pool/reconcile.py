"""``coframe pool reconcile``."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

import click

from coframe.admin.key_changes import fetch_key_status, open_root_session
from coframe.admin.node_certificates import update_node_certificates
from coframe.admin.reconciliation import declare_discontinuity, fetch_recovery_status
from coframe.admin.root_key import get_root_key_path
from coframe.cli.client import run_with_client, run_with_log
from coframe.cli.output import print_json
from coframe.client.credentials import load_credentials
from coframe.client.original_directory import require_original, write_claim
from coframe.client.transport import PoolClient
from coframe.client.witness import store_log
from coframe.node.node_directory import NodeDirectory, get_node_directory
from coframe.node.recovery.status import describe_recovery
from coframe.protocol.errors import CoframeError, Reason, RefusalError
from coframe.protocol.members import Role
from coframe.protocol.recovery import RecoveryStatus
from coframe.protocol.signatures import Signer
from coframe.protocol.trust import TRUST_PATH
from coframe.replay.names import format_names

POLL_INTERVAL_S = 0.2
NOTICE_INTERVAL_S = 30.0


def reconcile_pool(
    credentials: Path,
    wait_s: float,
    abandons_sites: bool,
    keep_members: bool,
    as_json: bool,
    root_key_path: Path | None = None,
    allows_one_region: bool = False,
    has_no_other_disks: bool = False,
    has_no_other_copies: bool = False,
) -> None:
    """``keep_members`` has no effect: the pool log has every revocation."""
    root_key_path = root_key_path or get_root_key_path(credentials)
    certify_nodes = partial(
        update_node_certificates, root_key_path=root_key_path, min_node_count=1 if allows_one_region else None
    )

    async def claim_directory(client: PoolClient) -> None:
        write_claim(credentials, client.credentials.identity.pool_id)

    async def wait_for_sites(client: PoolClient) -> RecoveryStatus:
        deadline, notice_at = time.monotonic() + wait_s, time.monotonic() + NOTICE_INTERVAL_S
        if client.trust_root.chain is not None and await client.fetch_trust_chain() is None:
            await client.request("PUT", TRUST_PATH, object, client.trust_root.chain)  # The disks precede the upgrade.
        status = await _wait_for_authentication(client, root_key_path, certify_nodes, deadline)
        if status.state != "serving":
            if status.missing_site_count:
                click.echo(describe_recovery(status), err=True)
            click.echo(f"Waiting up to {wait_s:g} s for the sites.", err=True)
            await _send_newest_chain(client, root_key_path)
        while (status := await fetch_recovery_status(client)).state != "serving":
            await certify_nodes(client)  # Restored nodes cannot read the log before that.
            if status.needs_administrator or client.credentials.name in status.pending_sites:
                require_original(credentials, client.credentials.identity, is_storing=status.state != "recovering")
            # Without a missing site, the nodes are at work. Ending thousands of lost rounds can take minutes.
            is_waiting = status.missing_site_count or status.is_storage_full
            if status.has_fork or (is_waiting and time.monotonic() >= deadline):
                break
            if time.monotonic() >= notice_at:
                click.echo(describe_recovery(status), err=True)
                notice_at += NOTICE_INTERVAL_S
            await asyncio.sleep(POLL_INTERVAL_S)
        return status

    async def resume_pool(client: PoolClient) -> tuple[RecoveryStatus, list[str], bool]:
        if (status := await wait_for_sites(client)).state != "serving":
            if not abandons_sites or status.is_storage_full:
                raise CoframeError(describe_recovery(status) or "")
            require_original(credentials, client.credentials.identity, is_storing=True)
            root_signer = await _load_root_signer(client, credentials, root_key_path)
            kept = await declare_discontinuity(client, root_signer, has_no_other_disks)
            click.echo(
                f"Signed a discontinuity after revision {kept.revision}. Whatever only these sites stored is "
                f"abandoned: {format_names(status.pending_sites)}. Run `coframe pool revoke` for each that is gone, "
                "and repeat any recent revocation that `coframe pool members` does not show.",
                err=True,
            )
            await wait_for_resumption(client, wait_s)
            await store_log(client, credentials, Role.ADMINISTRATOR)  # The nodes withhold a pending head until then.
            status = await fetch_recovery_status(client)
        if root_key_path.exists():  # One certified node suffices to resume.
            await certify_nodes(client)
        last_round = (await client.get_settings()).last_round
        is_paused = last_round is not None and last_round <= status.round_number
        return status, [member.name for member in await client.list_members() if member.is_revoked], is_paused

    if has_no_other_copies:  # A command's witness reads the claim only at its start.
        run_with_client(credentials, claim_directory)
    status, revoked_names, is_paused = run_with_log(credentials, resume_pool)
    if as_json:
        print_json(status)
    else:
        _print_summary(status, revoked_names)
    if status.lacks_revisions:
        has_regions = load_credentials(credentials).trust_root.region_threshold > 1
        advice = " Unless a round has opened since, none does until `coframe pool adopt`." * has_regions
        click.echo(f"The log's revisions after {status.head_revision} were abandoned.{advice}", err=as_json)
    if is_paused:
        click.echo("The pool is paused. `coframe pool resume` opens rounds again.", err=as_json)


async def wait_for_resumption(client: PoolClient, wait_s: float) -> None:
    """Wait for the steps after a discontinuity. Raise ``CoframeError`` if a full disk blocks one after ``wait_s``."""
    deadline, notice_at = time.monotonic() + wait_s, time.monotonic() + NOTICE_INTERVAL_S
    while (status := await fetch_recovery_status(client)).state == "recovering":
        if status.is_storage_full and time.monotonic() >= deadline:
            raise CoframeError(f"{describe_recovery(status)} Then repeat this command.")
        if time.monotonic() >= notice_at:
            click.echo(describe_recovery(status), err=True)
            notice_at += NOTICE_INTERVAL_S
        await asyncio.sleep(POLL_INTERVAL_S)


async def _send_newest_chain(client: PoolClient, root_key_path: Path) -> None:
    """Nodes from old disks can neither verify a later log nor tell that their keys are revoked without that chain."""
    if (await fetch_key_status(client)).chain is not None:
        with suppress(CoframeError, OSError):  # Most recoveries need no root key. One that does fails later.
            async with open_root_session(client, root_key_path):
                pass


async def _wait_for_authentication(
    client: PoolClient, root_key_path: Path, certify_nodes: Callable[[PoolClient], Awaitable[None]], deadline: float
) -> RecoveryStatus:
    """Nodes from old disks learn a later administrator's key from the log, which only certified nodes can read."""
    while True:
        try:
            return await fetch_recovery_status(client)
        except RefusalError as error:
            if error.reason is not Reason.UNAUTHENTICATED or time.monotonic() >= deadline:
                raise
        await _send_newest_chain(client, root_key_path)  # A serving pool refuses the key again.
        await certify_nodes(client)
        await asyncio.sleep(POLL_INTERVAL_S)


async def _load_root_signer(client: PoolClient, credentials: Path, root_key_path: Path) -> Signer:
    """Until `pool upgrade`, the key that the nodes share stands for the root."""
    if (await client.update_trust_root()).chain is None:
        shared_key = NodeDirectory(get_node_directory(credentials.parent, 0)).load_secrets().get_shared_key()
        if shared_key is not None:
            return Signer(shared_key)
    async with open_root_session(client, root_key_path) as session:
        return Signer(session.root_keys.signing_key)


def _print_summary(status: RecoveryStatus, revoked_names: list[str]) -> None:
    if not status.lost_round_count:
        click.echo("The pool is serving. Its last start lost no round.")
        click.echo("If it was from old disks, `coframe pool status` counts any lost deltas after the repair.")
        return
    first_lost_round = status.round_number - status.lost_round_count + 1
    click.echo(f"The nodes started at revision {status.backup_revision}, and resumed at {status.head_revision}.")
    if status.lost_round_count == 1:
        click.echo(f"The report of round {status.round_number} is lost.")
    else:
        click.echo(f"The reports of rounds {first_lost_round} to {status.round_number} are lost.")
    if revoked_names:
        click.echo(f"These members are revoked: {format_names(revoked_names)}.")
    click.echo(f"Round {status.round_number + 1} starts from the weights of revision {status.weights_revision}.")

"""``coframe pool upgrade``."""

import asyncio
from functools import partial
from pathlib import Path

import click
import numpy as np
from msgspec.structs import asdict, replace

from coframe.admin.key_changes import create_first_root, create_region_keys, fetch_key_status
from coframe.admin.root_key import get_root_key_path, read_root_key
from coframe.cli.client import fetch_revision, run_with_client, run_with_log
from coframe.cli.output import print_json
from coframe.cli.pool.settings import update_settings
from coframe.cli.pool.upgrade_check import OutdatedPrograms, find_outdated_programs
from coframe.cli.progress import show_stages
from coframe.client.transport import PoolClient
from coframe.formats.budget import compute_round_budget
from coframe.protocol.api import PoolSettings
from coframe.protocol.encoding import FORMAT_VERSION, OLDEST_TRAINABLE_VERSION
from coframe.protocol.errors import CoframeError, Reason, RefusalError, UnavailableError
from coframe.protocol.key_changes import KeyStatus
from coframe.protocol.pool_config import PoolConfig, has_same_config_layout
from coframe.protocol.releases import RELEASE
from coframe.protocol.trust import TrustChain
from coframe.simulation.upgrade import derive_upgrade


def upgrade_pool(
    credentials: Path, is_dry_run: bool, is_forced: bool, root_key_path: Path | None, as_json: bool
) -> None:
    async def inspect_pool(client: PoolClient) -> tuple[PoolConfig, OutdatedPrograms]:
        # After a run that stored the root's fingerprint but not its chain, no signature verifies.
        if client.trust_root.fingerprint and client.trust_root.chain is None and key_path.exists() and not is_dry_run:
            await create_first_root(client, key_path)
        config = await client.download_message((await client.get_settings()).config, PoolConfig)
        try:
            is_current = config.version == FORMAT_VERSION
            return config, OutdatedPrograms() if is_current else await find_outdated_programs(client)
        except UnavailableError as error:  # An interrupted run may have created the root.
            raise _add_key_advice(error, await fetch_key_status(client), key_path) from error

    key_path, keys = root_key_path or get_root_key_path(credentials), None
    previous, outdated = run_with_client(credentials, inspect_pool)
    # Such a pool has a root, and would lose the outdated sites that take part in its rounds.
    opens_rounds = OLDEST_TRAINABLE_VERSION <= previous.version < FORMAT_VERSION
    is_refused = bool(outdated.nodes or (opens_rounds and outdated.sites)) and not is_forced
    is_changed = previous.version < FORMAT_VERSION and not (is_refused or is_dry_run)
    # First, so that the shared key signs no round of the new format.
    if not is_refused and (opens_rounds or not is_dry_run):
        create_root = partial(create_first_root, root_key_path=key_path)
        keys = run_with_client(credentials, fetch_key_status if opens_rounds else create_root)
    if opens_rounds and keys and keys.chain and keys.chain.key_set.message.region_threshold > 1:
        _ensure_region_keys(credentials, key_path, keys.chain, is_forced, is_dry_run)
    try:
        config = _store_upgrade(credentials) if is_changed else previous
    except UnavailableError as error:
        raise _add_key_advice(error, keys, key_path) from error
    if previous.version == FORMAT_VERSION and not is_dry_run:  # An interrupted run may have stored no log.
        run_with_log(credentials, PoolClient.get_settings)
    if as_json:
        fingerprint = keys.chain.list_fingerprints()[-1] if keys and keys.chain else None
        summary = {"version": config.version, "is_changed": is_changed, "root_fingerprint": fingerprint}
        print_json(summary | {f"outdated_{name}": value for name, value in asdict(outdated).items()})
    if is_refused and not outdated.nodes:
        raise CoframeError(
            f"the pool stays at format version {previous.version}, and its rounds continue, because these sites could "
            f"not take part in version {FORMAT_VERSION}: {', '.join(outdated.sites)}. Have them install release "
            f"{RELEASE}, or pass --force to continue without them until they have"
        )
    if is_refused:
        raise CoframeError(
            f"the pool stays at format version {previous.version}, because nodes {sorted(outdated.nodes)} do not "
            f"answer. Install release {RELEASE} on them and start them, or pass --force if they are stopped"
        )
    if not as_json:
        key_lines = [] if opens_rounds else _describe_keys(keys, key_path)
        click.echo("\n".join(_describe_result(previous, config, outdated) + key_lines))


def _ensure_region_keys(
    credentials: Path, root_key_path: Path, chain: TrustChain, is_forced: bool, is_dry_run: bool
) -> None:
    """Without region keys, each host could compute the audits' seeds alone, as in version 5."""
    cause = f"the region keys need the root key, and {root_key_path} does not exist"
    if is_dry_run and (root_key := read_root_key(root_key_path)) is not None:
        root_key.find_keys(chain)  # Raises for the key of another root.
    elif root_key_path.exists():
        run_with_client(credentials, partial(create_region_keys, root_key_path=root_key_path))
    elif is_forced:
        click.echo(f"Warning: {cause}. Run `coframe pool rotate-data-key` with the root key to create them.", err=True)
    else:
        raise CoframeError(f"the pool keeps its format version, because {cause}. Pass --root-key FILE, or --force")


def _add_key_advice(error: UnavailableError, status: KeyStatus | None, root_key_path: Path) -> UnavailableError:
    """Once the shared key is replaced, a recovery may await a site that cannot verify the nodes without the root."""
    advice = [*_describe_keys(status, root_key_path), "Then repeat `coframe pool upgrade`."]
    return UnavailableError("\n".join([error.message, *advice]), error.reason)


def _describe_keys(status: KeyStatus | None, root_key_path: Path) -> list[str]:
    if status is None or status.chain is None or status.chain.origin is not None:
        return []
    command = f"coframe site confirm-root {status.chain.list_fingerprints()[-1]}"
    lines = [
        f"Each node has its own key. The root key is in {root_key_path}: copy it, and keep it offline.",
        "Send this command to each site's operator, through another channel than the pool. Auditors and other "
        f"administrators run it as `coframe pool confirm-root`:\n  {command}",
    ]
    if indices := status.list_uncertified_nodes():
        lines.append(f"Nodes {indices} have no key. Once they run: coframe pool rotate-node-key --node INDEX")
    return lines


async def _download_old_weights(client: PoolClient, settings: PoolSettings, version: int) -> bytearray:
    """Return the weights of format ``version`` from which the upgrade derives the assets and the gates."""
    # A restore may have lost the head's weights; the next round then starts from ``revert_to``.
    base = await fetch_revision(client, settings.revert_to)
    # A recovery keeps the revisions of an upgrade whose assets it lost, and may lack the weights before them.
    is_upgrade_lost = base.version > version
    while True:
        if base.version <= version:
            try:
                return await client.download_blob(base.weights)
            except RefusalError as error:
                if error.reason is not Reason.NOT_FOUND or not is_upgrade_lost or base.number == 0:
                    raise
        base = await fetch_revision(client, base.number - 1)


def _store_upgrade(credentials: Path) -> PoolConfig:
    configs: list[PoolConfig] = []

    async def set_upgraded_config(client: PoolClient, settings: PoolSettings) -> PoolSettings:
        configs.append(config := await client.download_message(settings.config, PoolConfig))
        if config.version == FORMAT_VERSION:
            return settings
        assets = bytes(await client.download_blob(config.assets))
        weights = np.frombuffer(await _download_old_weights(client, settings, config.version), np.int32)
        site_count = sum(member.is_active_site for member in await client.list_members())
        with show_stages() as on_progress:
            definition = await asyncio.to_thread(derive_upgrade, config, assets, weights, on_progress, site_count)
        if definition.config.assets != config.assets:
            await client.put_assets(definition.assets_bytes)
        configs.append(definition.config)
        return replace(settings, config=await client.put_config(definition.config))

    update_settings(credentials, set_upgraded_config)
    return configs[-1]


def _list_audit_changes(previous: PoolConfig, config: PoolConfig) -> list[str]:
    before, after = asdict(previous.audit), asdict(config.audit)
    return [f"{name} from {before[name]} to {count}" for name, count in after.items() if count != before[name]]


def _describe_result(previous: PoolConfig, config: PoolConfig, outdated: OutdatedPrograms) -> list[str]:
    if previous.version == FORMAT_VERSION:
        return [f"The pool already has format version {FORMAT_VERSION}."]
    announcement = f"The next round has format version {config.version}."
    if config.version < FORMAT_VERSION:
        lines = [f"The pool can go from format version {previous.version} to {FORMAT_VERSION}. Nothing was changed."]
    elif has_same_config_layout(previous.version, config.version):
        lines = [announcement, "It keeps the weights, the momentum, the standings and every setting."]
    else:
        deadline_ms = compute_round_budget(config).deadline_ms
        lines = [
            announcement,
            "It keeps the weights, the limits of the gates and the audit's counts."
            if config.model == previous.model
            else "It converts the weights to a new model, which must learn the dynamics again. The gates are "
            "calibrated again, and the audit takes its defaults.",
            f"The deadline is {deadline_ms / 1000:g} s, and the quorum is {config.rounds.quorum}"
            + (
                f" or {percent}% of the sites, whichever is more." if (percent := config.rounds.quorum_percent) else "."
            ),
            "To choose the best revision on episodes that no site can read, run "
            "`coframe pool configure --validation-logs PATH`.",
        ]
    if config.model == previous.model and (changes := _list_audit_changes(previous, config)):
        lines.append(f"The audit's default counts rise with the model's width: {', '.join(changes)}.")
    if programs := outdated.describe_programs():
        lines.append(f"These machines take no part, and get no penalty, until they run release {RELEASE} or later:")
        lines += programs
    return lines

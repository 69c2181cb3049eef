"""``coframe pool keys``, and the commands that change the pool's keys with its root key."""

from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from pathlib import Path

import click

from coframe.admin import key_changes, key_rotation
from coframe.admin.pool_directory import ADMIN_DIRECTORY_NAME
from coframe.admin.root_key import get_root_copy_path, get_root_key_path
from coframe.cli.client import run_with_client, run_with_log
from coframe.cli.output import print_json, print_table
from coframe.client.credentials import load_credentials
from coframe.client.transport import PoolClient
from coframe.protocol.errors import CoframeError
from coframe.protocol.trust import TrustChain


def _print_chain(chain: TrustChain, as_json: bool) -> None:
    key_set, fingerprint = chain.key_set.message, chain.list_fingerprints()[-1]
    nodes = [
        {"index": index, "region": node.region, "public_key": node.keys and node.keys.signing_key}
        for index, node in enumerate(key_set.nodes)
    ]
    if as_json:
        print_json(
            {
                "pool": chain.pool_id,
                "root_number": chain.root.number,
                "root_fingerprint": fingerprint,
                "key_set_number": key_set.number,
                "data_key_version": key_set.data_key_version,
                "region_threshold": key_set.region_threshold,
                "needs_checkpoint": key_changes.needs_checkpoint(chain),
                "nodes": nodes,
                "revoked_keys": sorted(key_set.revoked_keys),
            }
        )
        return
    click.echo(f"Root {chain.root.number} has the fingerprint {fingerprint}.")
    click.echo(
        f"Key set {key_set.number}: data key {key_set.data_key_version}, revoked keys: {len(key_set.revoked_keys)}."
    )
    click.echo(f"Regions that must sign a revision: {key_set.region_threshold}.")
    if key_changes.needs_checkpoint(chain):
        click.echo("The nodes sign any stored revision until `coframe pool nodes --wait` runs with the root key.")
    rows = [(node["index"], node["region"], node["public_key"] or "none; it serves no site") for node in nodes]
    print_table([">Node", "Region", "Key"], rows)


def show_keys(credentials: Path, as_json: bool) -> None:
    if (chain := run_with_client(credentials, PoolClient.update_trust_root).chain) is None:
        raise CoframeError("the nodes still share one key; run `coframe pool upgrade`")
    _print_chain(chain, as_json)


def _change_keys(
    change: Callable[..., Awaitable[TrustChain]], credentials: Path, root_key_path: Path | None, as_json: bool
) -> None:
    operation = partial(change, root_key_path=root_key_path or get_root_key_path(credentials))
    _print_chain(run_with_log(credentials, operation), as_json)


def rotate_node_keys(credentials: Path, node_indices: Sequence[int], root_key_path: Path | None, as_json: bool) -> None:
    _change_keys(partial(key_changes.rotate_node_keys, node_indices=node_indices), credentials, root_key_path, as_json)


def revoke_node_keys(credentials: Path, node_indices: Sequence[int], root_key_path: Path | None, as_json: bool) -> None:
    _change_keys(partial(key_changes.revoke_node_keys, node_indices=node_indices), credentials, root_key_path, as_json)
    click.echo(
        "A stolen disk also has the node's TLS keys: run `coframe pool rotate-api-authority`, and "
        "`coframe pool rotate-certificates --authority-step`.",
        err=True,
    )


def rotate_root_key(credentials: Path, root_key_path: Path | None, as_json: bool) -> None:
    _change_keys(key_changes.rotate_root_key, credentials, root_key_path, as_json)
    path = root_key_path or get_root_key_path(credentials)
    click.echo(f"{path} has the only copy of the new root key. Replace your offline copies with it.", err=True)
    if (copy_path := get_root_copy_path(path, load_credentials(credentials).trust_root.trust_version[0] - 1)).exists():
        click.echo(f"{copy_path} has the previous one. Delete it, unless this pool is a trial restore.", err=True)


def rotate_data_key(credentials: Path, root_key_path: Path | None, as_json: bool) -> None:
    _change_keys(key_changes.rotate_data_key, credentials, root_key_path, as_json)


def rotate_api_authority(
    pool_directory: Path, credentials: Path | None, root_key_path: Path | None, as_json: bool
) -> None:
    change = partial(key_rotation.rotate_api_authority, pool_directory=pool_directory)
    _change_keys(change, credentials or pool_directory / ADMIN_DIRECTORY_NAME, root_key_path, as_json)
    click.echo(f"Give {pool_directory / 'api-ca.pem'} to browsers and monitoring systems.", err=True)

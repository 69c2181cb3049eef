"""A restore or a key change with an outdated or shared copy of the root key's file or of the pool directory."""

import asyncio
import shutil
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import replace

from coframe.admin.key_changes import fetch_key_status, request_node_keys, rotate_data_key
from coframe.admin.pki import create_successor
from coframe.admin.pool_directory import load_authorities
from coframe.admin.root_key import RootKeyFile
from coframe.client.credentials import Credentials, load_credentials
from coframe.client.original_directory import write_claim
from coframe.client.transport import ClientOptions, PoolClient
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import CoframeError
from coframe.protocol.key_changes import (
    KeySetChange,
    build_first_chain,
    build_first_root,
    build_next_chain,
    merge_chains,
)
from coframe.protocol.sealing import PrivateKeys
from coframe.protocol.trust import TRUST_PATH, PoolOrigin
from tests.administration.test_key_rotation import KeyPool, list_node_keys
from tests.support.commands import invoke_command
from tests.support.waiting import wait_until


@pytest.fixture
async def pool(request: pytest.FixtureRequest, tmp_path: Path) -> AsyncIterator[KeyPool]:
    """``backup`` and ``offline`` in ``tmp_path`` are from before the first round."""
    async with KeyPool(tmp_path / "pool", getattr(request, "param", 1), quorum=1, starts_witness=False) as pool:
        await pool.start_nodes()
        await pool.add_site("a")
        await pool.run_command("backup", tmp_path / "backup")
        shutil.copytree(pool.directory, tmp_path / "offline", ignore=shutil.ignore_patterns("data", "*.sock:0"))
        yield pool


def sign_trial_key_sets(root_key_path: Path, count: int) -> None:
    """Update the file as the `reconcile` of ``count`` trial restores does."""
    file = RootKeyFile(root_key_path)
    for _ in range(count):
        change = KeySetChange({0: PrivateKeys.generate().public_keys}, is_recovering=True)
        chain = build_next_chain(file.record.chain, file.get_first_keys(), change)
        file.save_record(replace(file.record, chain=chain))


async def restore_offline_copy(pool: KeyPool, tmp_path: Path, *options: object, is_original: bool = True) -> None:
    await pool.cluster.stop()
    arguments = tmp_path / "backup", tmp_path / "offline", "-o", tmp_path / "restored", *options
    await asyncio.to_thread(invoke_command, "pool", "restore", *arguments)
    pool.directory, pool.admin_directory = tmp_path / "restored", tmp_path / "restored/admin"
    if is_original:  # As `reconcile --no-other-copies` does.
        write_claim(pool.admin_directory, pool.credentials.identity.pool_id)
    await pool.start_nodes()


@pytest.mark.parametrize(
    ("command", "trial_count"), [("rotate-data-key", 0), ("rotate-node-key", 0), ("rotate-node-key", 2)]
)
async def test_restore_with_an_outdated_file_resumes_at_the_head(pool, tmp_path, command, trial_count):
    await pool.run_command(command)
    await pool.run_round(1)
    sign_trial_key_sets(tmp_path / "offline/admin/root-key.json", trial_count)
    await restore_offline_copy(pool, tmp_path)
    status = await pool.run_json_command("reconcile")
    assert (status["head_revision"], status["weights_revision"]) == (1, 1)
    assert (await pool.run_round(2))[0].revision == 2


async def test_rotation_ignores_the_key_set_of_a_trial_restore(pool):
    node_keys = list_node_keys(await pool.run_json_command("keys"))
    sign_trial_key_sets(pool.root_key_path, 1)
    summary = await pool.run_json_command("rotate-data-key")
    assert (list_node_keys(summary), summary["key_set_number"]) == (node_keys, 3)
    assert (await pool.run_round(1))[0].revision == 1


async def test_restore_takes_a_rotated_api_authority_from_the_key_set(pool, tmp_path):
    await pool.run_command("rotate-api-authority", pool.directory)
    await pool.run_round(1)
    await pool.run_command("backup", tmp_path / "backup")
    expected = load_authorities(pool.directory).api.certificate
    root_key_path = shutil.move(tmp_path / "offline/admin/root-key.json", tmp_path / "root-key.json")
    with pytest.raises(CoframeError, match=r"lacks the pool's API authority.*or provide the root key"):
        invoke_command("pool", "restore", tmp_path / "backup", tmp_path / "offline", "-o", tmp_path / "restored")
    assert not (tmp_path / "restored").exists()
    await restore_offline_copy(pool, tmp_path, "--root-key", root_key_path)
    await pool.run_command("reconcile", "--root-key", root_key_path)
    assert load_authorities(pool.directory).api.certificate == expected
    assert not pool.root_key_path.exists()
    assert (await pool.run_round(2))[0].revision == 2


async def test_restore_accepts_the_logs_of_keys_that_an_unsent_rotation_revoked(pool, tmp_path):
    await pool.run_round(1)
    file = RootKeyFile(tmp_path / "offline/admin/root-key.json")
    change = KeySetChange({0: PrivateKeys.generate().public_keys})
    file.save_record(replace(file.record, chain=build_next_chain(file.record.chain, file.get_first_keys(), change)))
    await restore_offline_copy(pool, tmp_path)
    assert (await pool.run_json_command("reconcile", "--wait-s", 30))["head_revision"] == 1


async def test_restore_accepts_no_log_of_a_key_whose_revocation_the_administrator_has_logged(pool, tmp_path):
    (stolen_key,) = list_node_keys(await pool.run_json_command("keys"))
    await pool.run_command("rotate-node-key")
    shutil.copytree(pool.admin_directory, tmp_path / "offline/admin", dirs_exist_ok=True)
    await restore_offline_copy(pool, tmp_path)
    await pool.run_command("reconcile")
    assert stolen_key not in RootKeyFile(pool.root_key_path).record.chain.key_set.message.recovery_keys


async def test_restore_accepts_no_log_of_a_key_whose_revocation_only_a_copy_lacks(pool, tmp_path):
    (stolen_key,) = list_node_keys(await pool.run_json_command("keys"))
    await pool.run_command("rotate-node-key")
    shutil.copy(pool.root_key_path, tmp_path / "offline/admin")
    original = pool.admin_directory
    await restore_offline_copy(pool, tmp_path, is_original=False)
    with pytest.raises(CoframeError, match="is a copy of the administrator's directory"):
        await pool.run_command("reconcile")
    pool.admin_directory = original
    await pool.run_command("reconcile")
    assert stolen_key not in (await fetch_key_status(pool.administrator)).chain.key_set.message.recovery_keys


async def test_restored_node_is_certified_after_an_interrupted_rotation_of_the_api_authority(pool, tmp_path):
    authorities = load_authorities(tmp_path / "offline")
    authorities._replace(api=create_successor(authorities.api)).save(tmp_path / "offline")
    await restore_offline_copy(pool, tmp_path)
    await pool.run_command("reconcile")
    assert (await pool.run_round(1))[0].revision == 1


async def restore_without_rotations(pool: KeyPool, tmp_path: Path, *commands: str) -> Credentials:
    """Resume from the offline copy. Return the only credentials that have the key sets of ``commands``."""
    await pool.run_round(1)
    await pool.sites.pop("a").__aexit__(None, None, None)
    for command in commands:
        await pool.run_command(command)
    late_credentials = load_credentials(shutil.copytree(pool.admin_directory, tmp_path / "late"))
    await restore_offline_copy(pool, tmp_path)
    await pool.open_site("a")
    await pool.run_command("reconcile")
    return late_credentials


async def send_refused_chain(pool: KeyPool, late_credentials: Credentials) -> None:
    expected = (await fetch_key_status(pool.administrator)).chain
    async with PoolClient(late_credentials, ClientOptions(retry_timeout_s=1)) as late_client:
        with pytest.raises(CoframeError, match="has not certified"):
            await late_client.get_round()
    assert (await fetch_key_status(pool.administrator)).chain == expected


@pytest.mark.parametrize(("rotation_count", "is_restarted"), [(1, False), (2, False), (2, True)])
async def test_key_set_that_a_member_sends_after_the_restore_replaces_no_data_key(
    pool, tmp_path, rotation_count, is_restarted
):
    late_credentials = await restore_without_rotations(pool, tmp_path, *["rotate-data-key"] * rotation_count)
    if is_restarted:
        await pool.sites.pop("a").__aexit__(None, None, None)
        await pool.cluster.stop()
        await pool.start_nodes()
    await send_refused_chain(pool, late_credentials)
    assert "holds a key set that the restore" in await pool.run_command("status", "--json")
    if is_restarted:
        with pytest.raises(CoframeError, match="read-only"):
            await pool.run_command("reconcile", "--wait-s", 0)
        await pool.open_site("a")
    await pool.run_command("reconcile")
    assert "holds a key set that the restore" not in await pool.run_command("status", "--json")
    await pool.cluster.stop()
    await pool.start_nodes()
    await pool.run_command("reconcile")
    async with PoolClient(late_credentials) as late_client:
        assert (await late_client.get_head()).message.number == 1
    assert (await pool.run_round(2))[0].revision == 2


@pytest.mark.parametrize("commands", [["rotate-data-key"] * 2, ["rotate-root-key"]], ids=["key_set", "root"])
async def test_key_set_that_a_member_sends_during_a_rollback_replaces_no_data_key(pool, tmp_path, commands):
    late_credentials = await restore_without_rotations(pool, tmp_path, *commands)
    await pool.sites.pop("a").__aexit__(None, None, None)
    await pool.cluster.stop()
    data_directory = pool.directory / "node-0/data"
    shutil.copytree(data_directory, tmp_path / "snapshot", ignore=shutil.ignore_patterns("*.sock*"))
    await pool.start_nodes()
    await pool.open_site("a")
    await pool.run_command("reconcile")
    await pool.sites.pop("a").__aexit__(None, None, None)
    await pool.cluster.stop()
    shutil.rmtree(data_directory)
    shutil.move(tmp_path / "snapshot", data_directory)
    await pool.start_nodes()
    with pytest.raises(CoframeError, match="read-only"):
        await pool.run_command("reconcile", "--wait-s", 1)  # The nodes adopt the administrator's log.
    await send_refused_chain(pool, late_credentials)
    await pool.open_site("a")
    options = ["--root-key", tmp_path / "late/root-key.json"] * ("rotate-data-key" in commands)  # With that chain.
    await pool.run_command("reconcile", *options)
    assert (await pool.run_round(2))[0].revision == 2


async def test_pool_without_witnesses_reads_its_log_after_it_has_adopted_a_later_root(tmp_path):
    async with KeyPool(tmp_path / "pool", 1, quorum=1, starts_witness=False) as pool:
        await pool.start_nodes()
        await pool.run_command("backup", tmp_path / "backup")
        shutil.copytree(pool.directory, tmp_path / "offline", ignore=shutil.ignore_patterns("data", "*.sock:0"))
        await pool.run_command("rotate-root-key")
        late_credentials, root_key_path = load_credentials(pool.admin_directory), pool.root_key_path
        await restore_offline_copy(pool, tmp_path)
        for command in ("reconcile", "rotate-data-key", "rotate-data-key"):  # More data keys than the later root has.
            await pool.run_command(command)
        async with PoolClient(late_credentials) as late_client:
            await late_client.request("PUT", TRUST_PATH, object, late_client.trust_root.chain)
        await pool.run_command("reconcile", "--root-key", root_key_path)
        await pool.run_command("backup", tmp_path / "later-backup")
        await pool.cluster.stop()
        arguments = tmp_path / "later-backup", pool.directory, "-o", tmp_path / "second", "--root-key", root_key_path
        await asyncio.to_thread(invoke_command, "pool", "restore", *arguments)
        pool.directory, pool.admin_directory = tmp_path / "second", tmp_path / "second/admin"
        await pool.start_nodes()
        await pool.run_command("reconcile", "--root-key", root_key_path)  # These nodes have only the log.


async def test_restarted_pool_ignores_the_key_set_of_a_trial_restore(pool):
    await pool.run_round(1)
    node_keys = list_node_keys(await pool.run_json_command("keys"))
    await pool.sites.pop("a").__aexit__(None, None, None)
    await pool.cluster.stop()
    sign_trial_key_sets(pool.root_key_path, 1)
    await pool.start_nodes()
    with pytest.raises(CoframeError, match="read-only"):
        await pool.run_command("reconcile", "--wait-s", 1)
    assert (await fetch_key_status(pool.administrator)).chain.key_set.message.list_known_keys() == set(node_keys)


@pytest.mark.parametrize("pool", [3], indirect=True)
async def test_recovering_pool_with_an_uncertified_node_ignores_the_key_set_of_a_trial_restore(pool):
    await pool.run_round(1)
    await pool.run_command("revoke-node-key", "--node", 2)
    expected = (await fetch_key_status(pool.administrator)).chain
    await pool.sites.pop("a").__aexit__(None, None, None)
    await pool.cluster.stop()
    sign_trial_key_sets(pool.root_key_path, 1)
    trial_key = RootKeyFile(pool.root_key_path).record.chain.key_set.message.get_node_keys(0).signing_key
    await pool.start_nodes()
    await request_node_keys(pool.administrator, [2])
    await wait_until(partial(has_key_offer, pool))
    with pytest.raises(CoframeError, match="read-only"):
        await pool.run_command("reconcile", "--wait-s", 1)
    assert (await fetch_key_status(pool.administrator)).chain == expected
    await pool.open_site("a")
    await pool.run_command("reconcile")
    status = await fetch_key_status(pool.administrator)
    assert not status.list_uncertified_nodes() and trial_key not in status.chain.key_set.message.list_known_keys()


async def has_key_offer(pool: KeyPool) -> bool:
    return bool((await fetch_key_status(pool.administrator)).offers)


async def test_restarted_pool_ignores_the_root_of_a_trial_restore(pool):
    await pool.run_round(1)
    expected = (await fetch_key_status(pool.administrator)).chain
    await pool.sites.pop("a").__aexit__(None, None, None)
    await pool.cluster.stop()
    sign_trial_key_sets(pool.root_key_path, 1)
    file, next_keys = RootKeyFile(pool.root_key_path), PrivateKeys.generate()
    chain = build_next_chain(file.record.chain, file.get_first_keys(), KeySetChange(), next_keys)
    file.save_record(replace(file.record, seeds=(next_keys.seed,), chain=chain))
    await pool.start_nodes()
    with pytest.raises(CoframeError, match="read-only"):
        await pool.run_command("reconcile", "--wait-s", 1)
    assert (await fetch_key_status(pool.administrator)).chain == expected


def test_merge_keeps_the_threshold_of_the_chain_with_more_regions():
    root_keys = PrivateKeys.generate()
    root, keys = build_first_root(root_keys), [PrivateKeys.generate().public_keys for _ in range(4)]
    origin = PoolOrigin(hash_message(root.message), "b" * 64, ())
    first = build_first_chain(origin, root, root_keys, KeySetChange({0: keys[0]}))
    grown = build_next_chain(first, root_keys, KeySetChange({1: keys[1], 2: keys[2]}))
    restored = build_next_chain(first, root_keys, KeySetChange({0: keys[3]}, is_recovering=True))
    merged = merge_chains(restored, grown, root_keys).key_set.message
    assert (merged.region_threshold, merged.get_node_keys(0)) == (2, keys[3])


async def test_root_that_a_member_sends_after_the_restore_replaces_no_data_key(pool, tmp_path):
    await send_refused_chain(pool, await restore_without_rotations(pool, tmp_path, "rotate-root-key"))
    assert (await pool.run_round(2))[0].revision == 2


@pytest.mark.parametrize("pool", [3], indirect=True)
async def test_key_set_that_a_member_sends_to_an_uncertified_node_replaces_no_data_key(pool, tmp_path):
    late_credentials = await restore_without_rotations(pool, tmp_path, *["rotate-data-key"] * 3)
    await pool.run_command("revoke-node-key", "--node", 2)
    expected = (await fetch_key_status(pool.administrator)).chain
    late_credentials = late_credentials.with_node_urls((pool.cluster.settings.get_api_url(2),))
    async with PoolClient(late_credentials, ClientOptions(retry_timeout_s=10)) as late_client:
        with pytest.raises(CoframeError, match="holds a key set that the restore"):
            await rotate_data_key(late_client, tmp_path / "late/root-key.json")
    assert (await fetch_key_status(pool.administrator)).chain == expected
    assert (await pool.run_round(2))[0].revision == 2


def test_merge_keeps_the_anchors_of_an_earlier_merge():
    root_keys, anchor_hash = PrivateKeys.generate(), "a" * 64
    root = build_first_root(root_keys)
    first = build_first_chain(
        PoolOrigin(hash_message(root.message), "b" * 64, ()), root, root_keys, KeySetChange({0: None})
    )
    restored, adopted, aborted = (
        build_next_chain(first, root_keys, KeySetChange(anchor_hash=item)) for item in (None, anchor_hash, None)
    )
    merged = merge_chains(merge_chains(restored, adopted, root_keys), aborted, root_keys)
    assert merged.key_set.message.anchor_hashes == (anchor_hash,)


async def test_root_rotation_of_a_trial_restore_keeps_the_original_root_key(pool, tmp_path):
    await pool.run_round(1)
    await pool.sites.pop("a").__aexit__(None, None, None)
    shared_path = pool.root_key_path
    original_chain = RootKeyFile(shared_path).record.chain
    await restore_offline_copy(pool, tmp_path, "--root-key", shared_path)
    await pool.run_command("reconcile", "--root-key", shared_path, "--wait-s", 0, "--abandon-sites", "--no-other-disks")
    await pool.run_command("rotate-root-key", "--root-key", shared_path)
    with pytest.raises(CoframeError, match=r"use .*root-key\.root-1\.json"):
        RootKeyFile(shared_path).find_keys(original_chain)
    copy_path = shared_path.with_name("root-key.root-1.json")
    assert RootKeyFile(copy_path).find_keys(original_chain).public_keys in original_chain.root.keys
    assert copy_path.stat().st_mode == shared_path.stat().st_mode


async def test_node_change_takes_a_rotated_api_authority_with_a_separate_root_key(pool, tmp_path):
    await pool.run_command("rotate-api-authority", pool.directory)
    expected = load_authorities(pool.directory).api.certificate
    shutil.copy(tmp_path / "offline/authority/api.pem", pool.directory / "authority")
    root_key_path = shutil.move(pool.root_key_path, tmp_path / "root-key.json")
    with pytest.raises(CoframeError, match="or provide the root key"):
        await pool.run_command("remove-node", pool.directory)
    with pytest.raises(CoframeError, match="the pool has only one node"):
        await pool.run_command("remove-node", pool.directory, "--root-key", root_key_path)
    assert load_authorities(pool.directory).api.certificate == expected

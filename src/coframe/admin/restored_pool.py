"""Builds the node directories of a restored pool. It opens no round until it is reconciled with its sites."""

import secrets
import shutil
from collections.abc import Collection
from contextlib import ExitStack
from pathlib import Path

from msgspec import UNSET
from msgspec.structs import replace

from coframe.admin.backup import Backup
from coframe.admin.pool_directory import (
    ADMIN_DIRECTORY_NAME,
    AUTHORITY_DIRECTORY_NAME,
    INCOMPLETE_MARKER_NAME,
    SIGNED_BACKUPS_FILE_NAME,
    check_empty_directory,
    claim_blob_directory,
    create_node_authority,
    load_authorities,
    read_target_settings,
    record_signed_backups,
    write_node_directory,
)
from coframe.admin.restored_blobs import BlobPlacement
from coframe.client.credentials import Credentials, load_credentials, save_credentials
from coframe.node.node_directory import NodeDirectory, get_node_directory
from coframe.node.settings import SETTINGS_FILE_NAME, save_node_set_hashes
from coframe.node.state import ledger
from coframe.node.state.initial_records import InitialRecords, write_initial_records
from coframe.node.state.reconciliation import BACKUP_RETENTION_KEY, RestoreState
from coframe.node.state.retention import EXPIRED_ROUND_KEY
from coframe.node.workers.supervisor import lock_node_directory
from coframe.protocol.checkpoints import Checkpoint, decrypt_checkpoint, merge_members, revoke_reader
from coframe.protocol.data_keys import DataKey
from coframe.protocol.encoding import Message, decode_message, encode_message
from coframe.protocol.errors import CoframeError
from coframe.protocol.members import KeyChange, Member, Role
from coframe.protocol.nodes import NODE_COUNTS
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.signatures import SigningKey
from coframe.replay.pool_history import ProgressCallback
from coframe.site.checkpoint_file import load_checkpoint, save_checkpoint
from coframe.storage.clock import get_unix_time_ms
from coframe.storage.files import (
    PRIVATE_FILE_MODE,
    create_directory,
    fsync_directory,
    write_files,
)

READ_ONLY_REASON = "it was restored from a backup; run `coframe pool reconcile`"
FIRST_SIGNING_FORMAT_VERSION = 4  # It needs release 0.4.0, the first that signs backups.


def _choose_administrator(
    members: Collection[Member], credentials: Credentials, opened_round: int
) -> tuple[Credentials, Member]:
    """Return the credentials for the restored ``admin/``, and their member record.

    A key that is not an administrator's among ``members`` could not reconcile the pool. It may have been rotated after
    the backup or revoked before it, so it is replaced with a new key and not enrolled.
    """
    for member in members:
        if (member.public_key, member.role, member.is_revoked) == (
            credentials.key.public_key,
            Role.ADMINISTRATOR,
            False,
        ):
            return credentials, member
    # The new key must outrank the ``KeyCertificate`` of every earlier key of this member.
    times_ms = [member.get_key_change().time_ms + 1 for member in members if member.name == credentials.name]
    key, key_change = SigningKey.generate(), KeyChange(max([get_unix_time_ms(), *times_ms]), opened_round)
    administrator = Member(credentials.name, Role.ADMINISTRATOR, key.public_key, key_change=key_change)
    return Credentials(credentials.identity, credentials.name, key), administrator


def _recover_members(backup: Backup, checkpoint: Checkpoint | None) -> Collection[Member]:
    members = {member.name: member for member in backup.manifest.members}
    is_newer = checkpoint is not None and checkpoint.opened_round >= backup.manifest.opened_round
    return merge_members(members, checkpoint.members if checkpoint and is_newer else ()).values()


def _has_signing_format(backup: Backup) -> bool:
    """Return whether a signed revision in ``backup`` has a format version that no release without signatures runs.

    The writer of a backup can truncate its history, but not replace revision 0, which names the first configuration.
    """
    revisions = [signed.message for signed in backup.manifest.history.revisions]
    first_config = decode_message(backup.read_blob(revisions[0].config), PoolConfig)
    return max(first_config.version, revisions[-1].version) >= FIRST_SIGNING_FORMAT_VERSION


def build_initial_records(
    backup: Backup, recovered: Collection[Member], administrator: Member, expired_round: int
) -> InitialRecords:
    manifest, report = backup.manifest, backup.read_last_report()
    members = {member.name: member for member in (*map(revoke_reader, recovered), administrator)}.values()
    others = sorted({item.name for item in recovered if item.is_active_administrator} - {administrator.name})
    revisions = [signed.message for signed in manifest.history.revisions]
    results = [signed.message for signed in manifest.history.results]
    head, record, result = revisions[-1], report.record if report else None, results[-1] if results else None
    messages: dict[str, Message] = {
        ledger.STATE_KEY: ledger.RoundState("ended", head, record, result=result),
        ledger.SETTINGS_KEY: manifest.settings,
        ledger.RESTORE_KEY: RestoreState(
            secrets.token_hex(32),
            manifest.opened_round,
            head,
            backup.get_base_revision(),
            backup_settings=manifest.settings,
            other_administrators=tuple(others),
        ),
        **{ledger.format_numbered_key(ledger.REVISION_PREFIX, item.number): item for item in revisions},
        **{ledger.format_numbered_key(ledger.RESULT_PREFIX, item.round_number): item for item in results},
        **{ledger.MEMBER_PREFIX + member.name: member for member in members},
    }
    records = {key: encode_message(message).decode() for key, message in messages.items()}
    records |= {ledger.MEMBER_KEY_PREFIX + item.public_key: item.name for item in members if item.public_key}
    if expired_round:
        records[EXPIRED_ROUND_KEY] = str(expired_round)
    if manifest.retention_round_count:
        records[BACKUP_RETENTION_KEY] = str(manifest.retention_round_count)
    return InitialRecords(records | {ledger.READ_ONLY_KEY: READ_ONLY_REASON})


def _list_incomplete_output(output_directory: Path, pool_directory: Path, pool: str) -> list[Path]:
    """Return the directories that an interrupted restore of ``pool`` has written. Raises for any other content."""
    marker_path = output_directory / INCOMPLETE_MARKER_NAME
    nodes = [NodeDirectory(get_node_directory(output_directory, index)) for index in range(max(NODE_COUNTS))]
    paths = [output_directory / ADMIN_DIRECTORY_NAME, output_directory / AUTHORITY_DIRECTORY_NAME]
    paths = [path for path in (*paths, *(node.path for node in nodes)) if path.exists()]
    if (
        not marker_path.exists()
        or marker_path.read_text() not in ((pool,) if paths else (pool, ""))
        or output_directory.samefile(pool_directory)
        or any((node.path / SETTINGS_FILE_NAME).exists() and not node.initial_records_path.exists() for node in nodes)
    ):
        check_empty_directory(output_directory)
    return paths


def _start_output(output_directory: Path, incomplete_paths: Collection[Path], pool: str) -> None:
    with ExitStack() as stack:
        for path in incomplete_paths:
            stack.enter_context(lock_node_directory(NodeDirectory(path)))
        for path in incomplete_paths:
            (path / SETTINGS_FILE_NAME).unlink(missing_ok=True)  # First, so that no partly deleted node can start.
            shutil.rmtree(path)
    for path in output_directory.glob(".api-ca.pem.*.tmp"):
        path.unlink()
    create_directory(output_directory)
    if not incomplete_paths:  # Not atomically: a temporary file alone would look like foreign content.
        write_files(output_directory, {INCOMPLETE_MARKER_NAME: pool.encode()}, PRIVATE_FILE_MODE)


def restore_pool(
    backup: Backup,
    pool_directory: Path,
    output_directory: Path,
    on_progress: ProgressCallback | None = None,
    allows_unsigned: bool = False,
    *,
    node_count: int | None = None,
) -> BlobPlacement:
    """Write a new pool directory from ``backup`` and from the keys and settings in ``pool_directory``.

    A first start needs every node, so ``node_count`` can omit those of the last growth, which may never have run.
    """
    incomplete_paths = _list_incomplete_output(output_directory, pool_directory, backup.manifest.history.pool)
    first_node = NodeDirectory(get_node_directory(pool_directory, 0))
    record, pool = first_node.load_pool_record(), backup.manifest.history.pool
    if record.identity.pool_id != pool:
        raise CoframeError(f"the backup is of pool {pool}, but {pool_directory} is of {record.identity.pool_id}")
    backup.manifest.verify_signature()
    has_marker = (pool_directory / ADMIN_DIRECTORY_NAME / SIGNED_BACKUPS_FILE_NAME).exists()
    expects_signature = has_marker or _has_signing_format(backup)
    if backup.manifest.signature is UNSET and expects_signature and not allows_unsigned:
        raise CoframeError(
            f"this pool signs its backups, but {backup.directory} has no signature, so its members and settings may "
            "have been changed; if a release before 0.4.0 wrote it, pass --allow-unsigned"
        )
    all_settings = read_target_settings(pool_directory, node_count)
    data_key = DataKey(0, bytes.fromhex(first_node.load_secrets().signing_key))
    encrypted = load_checkpoint(pool_directory / ADMIN_DIRECTORY_NAME)
    members = _recover_members(backup, decrypt_checkpoint(data_key, encrypted) if encrypted else None)
    credentials, administrator = _choose_administrator(
        members, load_credentials(pool_directory / ADMIN_DIRECTORY_NAME), backup.manifest.opened_round
    )
    placement = BlobPlacement(backup, all_settings)
    expired_round = max(backup.manifest.expired_round or 0, placement.expired_round)
    initial_records = build_initial_records(backup, members, administrator, expired_round)
    # A new authority and token keep a surviving node of the old cluster out of the new one.
    authorities = load_authorities(pool_directory)._replace(node=create_node_authority())
    node_secrets = replace(first_node.load_secrets(), peer_token=secrets.token_hex(32))

    _start_output(output_directory, incomplete_paths, pool)
    directories = [NodeDirectory(get_node_directory(output_directory, item.node_index)) for item in all_settings]
    for directory in directories:
        write_initial_records(directory, initial_records)
        save_node_set_hashes(directory.path)  # A surviving machine's nodes.json then fails its check.
    placement.copy_blobs([directory.blobs_directory for directory in directories], on_progress)
    # Last, so that no node of an interrupted restore can start.
    authorities.save(output_directory)
    node_urls = tuple(settings.get_api_url(settings.node_index) for settings in all_settings)
    save_credentials(output_directory / ADMIN_DIRECTORY_NAME, credentials.with_node_urls(node_urls))
    if expects_signature or backup.manifest.signature is not UNSET:
        record_signed_backups(output_directory / ADMIN_DIRECTORY_NAME)
    if encrypted is not None:
        save_checkpoint(output_directory / ADMIN_DIRECTORY_NAME, encrypted)
    for directory, settings in zip(directories, all_settings, strict=True):
        write_node_directory(directory, settings, record, node_secrets, authorities)
        claim_blob_directory(directory, settings.node_index)
    (output_directory / INCOMPLETE_MARKER_NAME).unlink()
    fsync_directory(output_directory)
    return placement

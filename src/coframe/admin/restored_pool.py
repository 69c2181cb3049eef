"""Builds the node directories of a restored pool. Like any pool that starts, it resumes once its sites answer."""

import dataclasses
import os
import secrets
import shutil
from collections.abc import Collection
from contextlib import ExitStack, suppress
from pathlib import Path

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.admin.backup import Backup
from coframe.admin.founding import bind_credentials, may_found_pool
from coframe.admin.pool_directory import (
    ADMIN_DIRECTORY_NAME,
    AUTHORITY_DIRECTORY_NAME,
    INCOMPLETE_MARKER_NAME,
    check_empty_directory,
    claim_blob_directory,
    create_node_authority,
    load_current_authorities,
    read_target_settings,
    write_node_directory,
)
from coframe.admin.restored_blobs import BlobPlacement
from coframe.admin.root_key import RootKeyFile, get_root_key_path, read_root_key
from coframe.client.credentials import Credentials, confirm_root, load_credentials, save_credentials
from coframe.client.log_file import LogFile
from coframe.client.original_directory import CLAIM_FILE_NAME, is_original, release_claim, write_claim
from coframe.node.keys.key_files import save_trust_chain
from coframe.node.node_directory import NodeDirectory, get_node_directory
from coframe.node.node_set_hashes import mark_node_set_absent
from coframe.node.recovery.event_records import build_event_record, build_gap_record
from coframe.node.recovery.inputs import BACKUP_RETENTION_KEY, LOST_REPORTS_KEY, HeldChange, build_held_record
from coframe.node.recovery.restore import build_restore_records
from coframe.node.settings import SETTINGS_FILE_NAME
from coframe.node.state import ledger
from coframe.node.state.initial_records import InitialRecords, write_initial_records
from coframe.node.state.reader_records import build_reader_records
from coframe.node.state.retention import EXPIRED_ROUND_KEY
from coframe.node.workers.supervisor import lock_node_directory
from coframe.protocol.administration import MEMBERS_PATH
from coframe.protocol.authorization import SignedRequest
from coframe.protocol.encoding import Message, encode_message
from coframe.protocol.errors import CoframeError, RefusalError
from coframe.protocol.events import describe_member_change
from coframe.protocol.members import Member, PoolIdentity, Role
from coframe.protocol.nodes import NODE_COUNTS
from coframe.protocol.pool_log import LogSegment, WitnessLog
from coframe.protocol.signatures import SigningKey
from coframe.protocol.trust import TrustRoot
from coframe.replay.history_checks import locate_errors
from coframe.replay.pool_history import ProgressCallback
from coframe.storage.files import (
    PRIVATE_DIRECTORY_MODE,
    PRIVATE_FILE_MODE,
    create_directory,
    fsync_directory,
    write_files,
)
from coframe.storage.record_file import write_record


def _choose_administrator(members: Collection[Member], credentials: Credentials) -> tuple[Credentials, Member]:
    """Return the credentials for the restored ``admin/``, and their member record.

    A key that is not an administrator's among ``members`` may have been rotated after the backup or revoked before it,
    so it is replaced with a new key and not enrolled.
    """
    for member in members:
        if member.is_active_administrator and member.public_key == credentials.key.public_key:
            return credentials, member
    key = SigningKey.generate()
    return dataclasses.replace(credentials, key=key), Member(credentials.name, Role.ADMINISTRATOR, key.public_key)


def _sign_enrollment(
    administrator: Member, root_key: RootKeyFile | None, trust_root: TrustRoot
) -> SignedRequest | UnsetType:
    """Without the root key, a pool of several regions needs `pool adopt` before a new administrator counts."""
    if root_key is not None and trust_root.chain is not None:
        with suppress(CoframeError):  # The file may precede a rotation of the root.
            key = root_key.find_keys(trust_root.chain).signing_key
            return SignedRequest.sign(key, trust_root.pool_id, "PUT", MEMBERS_PATH, encode_message([administrator]))
    return UNSET


def _choose_log(backup: Backup, stored: WitnessLog, trust_root: TrustRoot) -> LogSegment | None:
    """Return the later of the backup's log and the administrator's. The sites may supply a still later one.

    The backup's key set may precede a rise of the threshold, so ``trust_root`` decides whether its log counts.
    """
    logs = [stored.head and LogSegment(stored.head, stored.entries)]
    if backup.manifest.log is not UNSET:
        with suppress(RefusalError):
            trust_root.verify_stored_message(backup.manifest.log.head, trust_root.region_threshold)
            logs.insert(0, backup.manifest.log)
    return max(
        (log for log in logs if isinstance(log, LogSegment)), key=lambda log: log.head.message.position, default=None
    )


def _load_pool_credentials(backup: Backup, admin_directory: Path) -> Credentials:
    """A copy of the credentials from before the founding takes the pool's ID from the backup."""
    credentials, history = load_credentials(admin_directory), backup.manifest.history
    if may_found_pool(credentials) and history.trust and history.trust.origin is not None:
        credentials = bind_credentials(credentials, history.trust)
    if (actual := credentials.identity.pool_id) != history.pool:
        raise CoframeError(f"the backup is of pool {history.pool}, but {admin_directory} is of {actual}")
    return credentials


def _choose_trust_root(backup: Backup, credentials: Credentials, root_key: RootKeyFile | None) -> TrustRoot:
    """Return the newest chain. Whoever can write a backup can replace its chain, so that must continue the others."""
    trust_root = credentials.trust_root
    if root_key is not None and trust_root.chain is None and root_key.record.chain is not None:
        trust_root = TrustRoot.from_confirmed_chain(trust_root.pool_id, root_key.record.chain)
    with locate_errors(str(backup.directory)):
        for chain in (root_key.record.chain if root_key else None, backup.manifest.history.trust or None):
            trust_root = trust_root.adopt_chain(chain)
        for signed in backup.manifest.history.revisions[-1:]:
            trust_root.verify_stored_message(signed)
    return trust_root


def build_initial_records(
    backup: Backup,
    log: LogSegment | None,
    administrator: Member,
    expired_round: int,
    enrollment: SignedRequest | UnsetType = UNSET,
    has_original_log: bool = True,
) -> InitialRecords:
    """``enrollment`` is the root's request to enroll ``administrator``. A copy's log does not answer for it."""
    manifest, report = backup.manifest, backup.read_last_report()
    # Readers see every delta, and without a log nothing shows which of them were revoked after the backup.
    known = (
        replace(item, is_revoked=True) if log is None and item.role is not Role.SITE else item
        for item in manifest.members
    )
    members = {member.name: member for member in (*known, administrator)}.values()
    revisions = [signed.message for signed in manifest.history.revisions]
    results = [signed.message for signed in manifest.history.results]
    head, record, result = revisions[-1], report.record if report else None, results[-1] if results else None
    messages: dict[str, Message] = {
        ledger.STATE_KEY: ledger.RoundState("ended", head, record, result=result).with_signatures(
            [manifest.history.revisions[-1], *manifest.history.results[-1:]]
        ),
        ledger.SETTINGS_KEY: manifest.settings,
        **{ledger.format_numbered_key(ledger.REVISION_PREFIX, item.number): item for item in revisions},
        **{ledger.format_numbered_key(ledger.RESULT_PREFIX, item.round_number): item for item in results},
        **{ledger.MEMBER_PREFIX + member.name: member for member in members},
    }
    records = {key: encode_message(value).decode() for key, value in (backup.read_events() | messages).items()}
    records |= {ledger.MEMBER_KEY_PREFIX + item.public_key: item.name for item in members if item.public_key}
    if expired_round:
        records[EXPIRED_ROUND_KEY] = str(expired_round)
    if manifest.lost_report_rounds:
        records[LOST_REPORTS_KEY] = encode_message(manifest.lost_report_rounds).decode()
    if manifest.retention_round_count:
        records[BACKUP_RETENTION_KEY] = str(manifest.retention_round_count)
    other_names = {item.name for item in members if item.role is Role.ADMINISTRATOR} - {administrator.name}
    restoring_key = administrator.public_key if has_original_log else None
    recovery_records = build_restore_records(log, head.number, restoring_key, other_names)
    if log is not None and manifest.log is not UNSET:
        snapshot_index = max(entry.index for entry in log.entries if entry.is_snapshot)
        recovery_records |= build_gap_record(manifest.log.head.message.index, snapshot_index)
    if administrator not in manifest.members:
        change = next((item for item in manifest.members if item.name == administrator.name), None), administrator
        held = build_event_record(log.head.message.index if log else 0, describe_member_change(*change))
        held |= build_reader_records([change], record.round_number if record else 0)
        texts = {key: value.decode() for key, value in held.items()}
        recovery_records |= build_held_record(
            HeldChange(None, administrator=administrator, records=texts, request=enrollment)
        )
    return InitialRecords(records | {key: value.decode() for key, value in recovery_records.items()})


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


def _return_claim(restored_directory: Path, admin_directory: Path, identity: PoolIdentity) -> None:
    """Move the claim of an interrupted restore's output back to the source, unless the source lacks its log."""
    if (restored_directory / CLAIM_FILE_NAME).exists() and release_claim(restored_directory, identity):
        logs = [LogFile(path, Role.ADMINISTRATOR).read_log() for path in (restored_directory, admin_directory)]
        if logs[0] == logs[1] and os.access(admin_directory, os.W_OK):
            write_claim(admin_directory, identity.pool_id)


def _start_output(
    output_directory: Path, incomplete_paths: Collection[Path], admin_directory: Path, identity: PoolIdentity
) -> None:
    with ExitStack() as stack:
        for path in incomplete_paths:
            stack.enter_context(lock_node_directory(NodeDirectory(path)))
        _return_claim(output_directory / ADMIN_DIRECTORY_NAME, admin_directory, identity)
        for path in incomplete_paths:
            (path / SETTINGS_FILE_NAME).unlink(missing_ok=True)  # First, so that no partly deleted node can start.
            shutil.rmtree(path)
    for path in output_directory.glob(".api-ca.pem.*.tmp"):
        path.unlink()
    create_directory(output_directory)
    if not incomplete_paths:  # Not atomically: a temporary file alone would look like foreign content.
        write_files(output_directory, {INCOMPLETE_MARKER_NAME: identity.pool_id.encode()}, PRIVATE_FILE_MODE)


def restore_pool(
    backup: Backup,
    pool_directory: Path,
    output_directory: Path,
    on_progress: ProgressCallback | None = None,
    allows_unsigned: bool = False,
    *,
    node_count: int | None = None,
    root_key_path: Path | None = None,
) -> BlobPlacement:
    """Write a new pool directory from ``backup`` and from the keys and settings in ``pool_directory``.

    A first start needs every node, so ``node_count`` can omit those of the last growth, which may never have run.
    A root key at ``root_key_path`` is only read, and is not copied to the output.
    """
    incomplete_paths = _list_incomplete_output(output_directory, pool_directory, backup.manifest.history.pool)
    first_node = NodeDirectory(get_node_directory(pool_directory, 0))
    record, pool = first_node.load_pool_record(), backup.manifest.history.pool
    admin_directory = pool_directory / ADMIN_DIRECTORY_NAME
    credentials = _load_pool_credentials(backup, admin_directory)
    if root_key_path is not None and not root_key_path.is_file():
        raise CoframeError(f"the root key {root_key_path} is missing; correct or omit --root-key")
    root_key = read_root_key(root_key_path or get_root_key_path(admin_directory))
    trust_root = _choose_trust_root(backup, credentials, root_key)
    backup.manifest.verify_signature(trust_root)
    if backup.manifest.signature is UNSET and not allows_unsigned:
        raise CoframeError(
            f"{backup.directory} has no signature, so its members and settings may have been changed; "
            "if a release before 0.4.0 wrote it, pass --allow-unsigned"
        )
    all_settings = read_target_settings(pool_directory, node_count)
    source_log_file = LogFile(admin_directory, Role.ADMINISTRATOR)
    # The output replaces the source as the original, which a read-only source cannot record.
    has_original_log = is_original(admin_directory, credentials.identity) and os.access(admin_directory, os.W_OK)
    credentials, administrator = _choose_administrator(backup.manifest.members, credentials)
    placement = BlobPlacement(backup, all_settings)
    expired_round = max(backup.manifest.expired_round or 0, placement.expired_round)
    log = _choose_log(backup, source_log_file.read_log(), trust_root)
    enrollment = _sign_enrollment(administrator, root_key, trust_root)
    if enrollment is UNSET and administrator not in backup.manifest.members and trust_root.region_threshold > 1:
        placement.warnings.append(
            "the pool's current root key has not signed the new administrator's key, so no round opens until "
            "`coframe pool adopt`; to avoid that, restore with --root-key"
        )
    initial_records = build_initial_records(backup, log, administrator, expired_round, enrollment, has_original_log)
    # A new authority and token keep a surviving node of the old cluster out of the new one.
    authorities = load_current_authorities(pool_directory, trust_root.chain, root_key_path)
    authorities = authorities._replace(node=create_node_authority())
    node_secrets = replace(first_node.load_secrets(), peer_token=secrets.token_hex(32))

    _start_output(output_directory, incomplete_paths, admin_directory, credentials.identity)
    directories = [NodeDirectory(get_node_directory(output_directory, item.node_index)) for item in all_settings]
    for directory in directories:
        write_initial_records(directory, initial_records)
        mark_node_set_absent(directory.path)  # A surviving machine's nodes.json then fails its check.
    placement.copy_blobs([directory.blobs_directory for directory in directories], on_progress)
    authorities.save(output_directory)
    restored_directory = output_directory / ADMIN_DIRECTORY_NAME
    create_directory(restored_directory, PRIVATE_DIRECTORY_MODE)
    write_claim(restored_directory, pool, is_original=False)  # Without a claim, it could count as an original.
    node_urls = tuple(settings.get_api_url(settings.node_index) for settings in all_settings)
    save_credentials(restored_directory, credentials.with_node_urls(node_urls))
    if trust_root.chain is not None:
        confirm_root(load_credentials(restored_directory), trust_root.chain, trust_root.chain.list_fingerprints()[-1])
    if root_key is not None and root_key_path is None:
        write_record(get_root_key_path(restored_directory), root_key.record)
    # The source gives up its claim before its log is read and before the output can answer, so an interruption
    # leaves at most one original. It may have acknowledged further entries while the blobs were copied.
    has_claim = release_claim(admin_directory, credentials.identity)
    stored_log = source_log_file.read_log()
    if (final_log := _choose_log(backup, stored_log, trust_root)) != log or has_claim != has_original_log:
        initial_records = build_initial_records(backup, final_log, administrator, expired_round, enrollment, has_claim)
        for directory in directories:
            write_initial_records(directory, initial_records)
    LogFile(restored_directory, Role.ADMINISTRATOR).update_log(stored_log, lambda log: log)
    write_claim(restored_directory, pool, has_claim)
    # Last, so that no node of an interrupted restore can start.
    for directory, settings in zip(directories, all_settings, strict=True):
        if trust_root.chain is not None:  # Each node generates a new key, which `pool reconcile` certifies.
            save_trust_chain(directory, trust_root.chain)
        write_node_directory(directory, settings, record, node_secrets, authorities)
        claim_blob_directory(directory, settings.node_index)
    (output_directory / INCOMPLETE_MARKER_NAME).unlink()
    fsync_directory(output_directory)
    return placement

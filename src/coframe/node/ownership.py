"""Keeps a node from changing a disk that belongs to another node or pool.

``data/``, ``data/blobs/`` and ``data/etcd/`` can each be a volume, so each has an ``owner.json``. The owner of a
directory without that file, such as one that an earlier release wrote, is inferred from its content. So is
the owner of one whose file is damaged.
"""

import asyncio
import mmap
import re
from collections.abc import Iterable
from contextlib import suppress
from datetime import timedelta
from itertools import chain, islice
from pathlib import Path
from typing import Literal, NoReturn

import structlog
from cryptography import x509

from coframe.node.etcd.write_ahead_log import DATABASE_PATH, convert_read_errors, read_member_id
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import NODE_SET_FILE_NAME, save_node_set_hashes
from coframe.protocol.blobs import BlobKind
from coframe.protocol.encoding import Count, Digest, Message, encode_message, hash_bytes
from coframe.protocol.errors import CoframeError, IntegrityError
from coframe.protocol.releases import UPGRADE_ADVICE
from coframe.storage.blobs.directory import PIECES_DIRECTORY_NAME, infer_node_indices
from coframe.storage.files import PRIVATE_DIRECTORY_MODE, create_directory, read_message_file, write_file_atomically

OWNER_FILE_NAME = "owner.json"
# Written in its place under a running node. The volume may only be detached, and maintenance must still notice that.
CREATOR_FILE_NAME = "creator.json"
RECORD_SAMPLE_COUNT = 8
OWNER_CHECK_INTERVAL_S = 0.5
AUTHORITY_CREATION_MARGIN = timedelta(seconds=5)  # `pool init` creates both authorities at once.
POOL_KEY_PATTERN = rb'"pool":"([0-9a-f]{64})"'  # In every round record, and so in every report.
MEMBER_KEY_PATTERN = rb"member_keys/(%s)"
MEMBER_NAME_PATTERN = rb'\{"id":%d,[^{}]*"name":"node-([0-9])"'  # In the bucket `members` of etcd's database.
RESTORE_OWNERS = "this pool before or after a `pool restore`", "the nodes of keys/secrets.json"

log = structlog.get_logger()


class DiskOwner(Message, frozen=True):
    pool: Digest
    token_hash: Digest  # Of the peer token, which a restore replaces.
    node_index: Count
    version: Literal[1] = 1


class ForeignDiskError(CoframeError):
    def __init__(self, path: Path, actual: str, expected: str) -> None:
        super().__init__(
            f"{path} belongs to {actual}, expected {expected}; nothing was changed. "
            "Attach this node's own volume, or an empty one"
        )


def _search_files(paths: Iterable[Path], pattern: bytes) -> set[str]:
    """Return the first match in each file. Opening a database with its own library would change its files."""
    values = set()
    for path in paths:
        if path.is_file() and path.stat().st_size:
            with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content:
                values |= {match[1].decode() for match in islice(re.finditer(pattern, content), 1)}
    return values


def _list_files_with_pool_key(directory: NodeDirectory, path: Path) -> Iterable[Path]:
    if path == directory.blobs_directory:
        record_paths = (path / PIECES_DIRECTORY_NAME / BlobKind.RECORD).glob("[1-9]*/*.k1")
        return islice(record_paths, RECORD_SAMPLE_COUNT)
    if path == directory.etcd_directory:
        return path.glob(f"*/{DATABASE_PATH}")
    return path.glob(f"{directory.database_path.name}*")


def _infer_member_indices(directory: NodeDirectory) -> set[int]:
    names = (
        _search_files([path / DATABASE_PATH], MEMBER_NAME_PATTERN % member_id)
        for path in (directory.etcd_previous_directory, directory.etcd_state_directory)
        if (member_id := read_member_id(path)) is not None
    )
    return set(map(int, chain.from_iterable(names)))


def _check_content(directory: NodeDirectory, path: Path, expected: DiskOwner) -> None:
    pool_keys = _search_files(_list_files_with_pool_key(directory, path), POOL_KEY_PATTERN)
    if pool_keys and expected.pool not in pool_keys:
        raise ForeignDiskError(path, f"pool {min(pool_keys)}", f"pool {expected.pool}")
    if not pool_keys and path != directory.blobs_directory:
        # Before the first round, only the first administrator's key tells the pool. Its index entry is never deleted.
        administrator_key = directory.load_pool_record().administrator.public_key or ""
        paths = list(_list_files_with_pool_key(directory, path))
        keys = _search_files(paths, MEMBER_KEY_PATTERN % b"[0-9a-f]{64}")
        if keys and not _search_files(paths, MEMBER_KEY_PATTERN % administrator_key.encode()):
            raise ForeignDiskError(path, f"the pool of member key {min(keys)}", f"pool {expected.pool}")
    if path == directory.blobs_directory:
        # Only a majority stores each report. Pools with the same seed share a genesis, so it is the weaker evidence.
        digests = {item.name[:64] for item in (path / PIECES_DIRECTORY_NAME / BlobKind.REVISION).glob("0/*.k1")}
        if not pool_keys and digests and directory.load_pool_record().genesis.weights.digest not in digests:
            raise ForeignDiskError(path, f"pool of genesis weights {min(digests)}", f"pool {expected.pool}")
        # The shards decide: an earlier release that ran on the wrong disk has left a member of the wrong name on it.
        indices = infer_node_indices(path) or _infer_member_indices(directory)
        if indices and expected.node_index not in indices:
            raise ForeignDiskError(directory.data_directory, f"node {min(indices)}", f"node {expected.node_index}")


def _read_owner(path: Path, file_name: str = OWNER_FILE_NAME) -> DiskOwner | None:
    """Return None if the file is absent or damaged."""
    try:
        with convert_read_errors(path / file_name):
            return read_message_file(path / file_name, DiskOwner)
    except FileNotFoundError:
        return None
    except IntegrityError as error:
        if UPGRADE_ADVICE in str(error):
            raise
        log.error("owner_file_damaged", error=str(error))
        return None


def _has_flipped_bit(directory: NodeDirectory, path: Path, expected: DiskOwner) -> bool:
    """Return whether the owner file of ``path`` is this node's, but for one bit. It may then name another owner."""
    contents, expected_content = {}, encode_message(expected)
    for volume in _list_volumes(directory):
        with suppress(OSError):
            contents[volume] = (volume / OWNER_FILE_NAME).read_bytes()
    content = contents.get(path, b"")
    difference = int.from_bytes(content) ^ int.from_bytes(expected_content)
    if difference.bit_count() != 1 or expected_content not in contents.values():
        return False
    if b'"node_index":%d,' % expected.node_index in content:
        return True
    # Another node's file can also differ in one bit, so only the content decides.
    indices = infer_node_indices(path) if path == directory.blobs_directory else _infer_member_indices(directory)
    return indices == {expected.node_index}


def _has_state(directory: NodeDirectory, path: Path) -> bool:
    if path == directory.blobs_directory:
        return any((path / PIECES_DIRECTORY_NAME).glob("*/*/*"))
    return any(_list_files_with_pool_key(directory, path))


def _check_owner(path: Path, actual: DiskOwner, expected: DiskOwner) -> None:
    if actual.pool != expected.pool:
        raise ForeignDiskError(path, f"pool {actual.pool}", f"pool {expected.pool}")
    if actual.token_hash != expected.token_hash:
        raise ForeignDiskError(path, *RESTORE_OWNERS)
    if actual.node_index != expected.node_index:
        raise ForeignDiskError(path, f"node {actual.node_index}", f"node {expected.node_index}")


def _build_owner(directory: NodeDirectory, node_index: int) -> DiskOwner:
    token_hash = hash_bytes(directory.load_secrets().peer_token.encode())
    return DiskOwner(directory.load_pool_record().identity.pool_id, token_hash, node_index)


def _list_volumes(directory: NodeDirectory) -> tuple[Path, ...]:
    return directory.data_directory, directory.etcd_directory, directory.blobs_directory


def _has_replaced_authority(directory: NodeDirectory) -> bool:
    """Return whether the node authority is newer than the pool, the only trace of an earlier release's restore."""
    if (api_authority := directory.load_pool_record().identity.ca_certificate) is None:
        return False
    with suppress(OSError, ValueError):  # The start of TLS reports a damaged file.
        api_expiry, node_expiry = (
            max(item.not_valid_after_utc for item in x509.load_pem_x509_certificates(content))
            for content in (api_authority.encode(), directory.node_ca_path.read_bytes())
        )
        return node_expiry - api_expiry > AUTHORITY_CREATION_MARGIN
    return False


def record_creator(directory: NodeDirectory, node_index: int, path: Path) -> None:
    """Create the volume ``path`` of a running restored node if it is gone, such that the next start accepts it."""
    has_file = any((path / name).exists() for name in (OWNER_FILE_NAME, CREATOR_FILE_NAME))
    if directory.restored_marker_path.exists() and not has_file:
        _check_content(directory, path, owner := _build_owner(directory, node_index))
        create_directory(path, PRIVATE_DIRECTORY_MODE)
        write_file_atomically(path / CREATOR_FILE_NAME, encode_message(owner))


def claim_data_directory(directory: NodeDirectory, node_index: int) -> None:
    """Create the data directories, and record their owner. Raises ``ForeignDiskError`` before any change."""
    owner = _build_owner(directory, node_index)
    unclaimed_paths = []
    for path in _list_volumes(directory):
        if _has_flipped_bit(directory, path, owner):
            log.error("owner_file_damaged", error=f"{path / OWNER_FILE_NAME} has one changed bit")
        elif (actual := _read_owner(path)) is not None:
            _check_owner(path, actual, owner)
            continue
        _check_content(directory, path, owner)
        # No record tells the pool before a restore from the pool after it, but only an earlier release wrote no owner.
        if (
            directory.restored_marker_path.exists()
            and not (path / OWNER_FILE_NAME).exists()
            and _read_owner(path, CREATOR_FILE_NAME) != owner
            and _has_state(directory, path)
        ):
            raise ForeignDiskError(path, *RESTORE_OWNERS)
        unclaimed_paths.append(path)
    for path in unclaimed_paths:
        create_directory(path, PRIVATE_DIRECTORY_MODE)
        write_file_atomically(path / OWNER_FILE_NAME, encode_message(owner))
        (path / CREATOR_FILE_NAME).unlink(missing_ok=True)
    if not directory.restored_marker_path.exists() and _has_replaced_authority(directory):
        with suppress(OSError):  # On a full disk the node still starts.
            write_file_atomically(directory.restored_marker_path, b"")
    if directory.initial_records_path.exists():
        write_file_atomically(directory.restored_marker_path, b"")
        if not (directory.path / NODE_SET_FILE_NAME).exists():
            save_node_set_hashes(directory.path)  # A surviving machine's file then fails its check.


async def maintain_owner_files(directory: NodeDirectory, node_index: int) -> NoReturn:
    """Claim each directory that a running restored node has created again, since its next start would refuse it."""

    def write_missing_files() -> None:
        for path in filter(Path.is_dir, _list_volumes(directory)):
            with suppress(OSError, CoframeError):
                record_creator(directory, node_index, path)

    while True:
        await asyncio.sleep(OWNER_CHECK_INTERVAL_S)
        with suppress(OSError):
            await asyncio.to_thread(write_missing_files)

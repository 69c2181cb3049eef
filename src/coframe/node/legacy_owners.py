"""Infers the owner of a volume that release 0.1.0 or 0.2.0 wrote, and that therefore has no owner file."""

import mmap
import re
from collections.abc import Iterable
from itertools import islice
from pathlib import Path

from coframe.node.etcd.write_ahead_log import DATABASE_PATH, read_member_id
from coframe.node.node_directory import NodeDirectory
from coframe.node.ownership import DiskOwner
from coframe.protocol.blobs import BlobKind
from coframe.storage.blobs.directory import PIECES_DIRECTORY_NAME, infer_node_indices

RECORD_SAMPLE_COUNT = 8
POOL_KEY_PATTERN = rb'"pool":"([0-9a-f]{64})"'  # In every round record, and so in every report.
MEMBER_KEY_PATTERN = rb"member_keys/(%s)"
MEMBER_NAME_PATTERN = rb'\{"id":%d,[^{}]*"name":"node-([0-9])"'  # In the bucket `members` of etcd's database.


def _search_files(paths: Iterable[Path], pattern: bytes) -> set[str]:
    """Return the first match in each file. Opening a database with its own library would change its files."""
    values = set()
    for path in paths:
        if path.is_file() and path.stat().st_size:
            with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content:
                values |= {match[1].decode() for match in islice(re.finditer(pattern, content), 1)}
    return values


def _infer_member_indices(directory: NodeDirectory) -> set[int]:
    return {
        int(index)
        for path in (directory.etcd_previous_directory, directory.etcd_state_directory)
        if (member_id := read_member_id(path)) is not None
        for index in _search_files([path / DATABASE_PATH], MEMBER_NAME_PATTERN % member_id)
    }


def _describe_foreign_metadata(directory: NodeDirectory, paths: list[Path], expected: DiskOwner) -> str | None:
    if pool_keys := _search_files(paths, POOL_KEY_PATTERN):
        return None if expected.pool in pool_keys else f"pool {min(pool_keys)}, expected pool {expected.pool}"
    # Before the first round, only the first administrator's key tells the pool. Its index entry is never deleted.
    administrator_key = directory.load_pool_record().administrator.public_key or ""
    keys = _search_files(paths, MEMBER_KEY_PATTERN % b"[0-9a-f]{64}")
    if keys and not _search_files(paths, MEMBER_KEY_PATTERN % administrator_key.encode()):
        return f"the pool of member key {min(keys)}, expected pool {expected.pool}"
    return None


def _describe_foreign_blobs(directory: NodeDirectory, expected: DiskOwner) -> str | None:
    pieces_path = directory.blobs_directory / PIECES_DIRECTORY_NAME
    report_paths = islice((pieces_path / BlobKind.RECORD).glob("[1-9]*/*.k1"), RECORD_SAMPLE_COUNT)
    if (pool_keys := _search_files(report_paths, POOL_KEY_PATTERN)) and expected.pool not in pool_keys:
        return f"pool {min(pool_keys)}, expected pool {expected.pool}"
    # Only a majority stores each report. Pools with the same seed share a genesis, so it is the weaker evidence.
    digests = {path.name[:64] for path in (pieces_path / BlobKind.REVISION).glob("0/*.k1")}
    if not pool_keys and digests and directory.load_pool_record().genesis.weights.digest not in digests:
        return f"the pool of genesis weights {min(digests)}, expected pool {expected.pool}"
    # The shards decide: an earlier release that ran on the wrong disk has left a member of the wrong name on it.
    indices = infer_node_indices(directory.blobs_directory) or _infer_member_indices(directory)
    if indices and expected.node_index not in indices:
        return f"node {min(indices)}, expected node {expected.node_index}"
    return None


def describe_inferred_difference(directory: NodeDirectory, volume: Path, expected: DiskOwner) -> str | None:
    """Return whose content ``volume`` has, as ``DiskOwner.describe_difference`` does. Changes no file."""
    if volume == directory.blobs_directory:
        return _describe_foreign_blobs(directory, expected)
    pattern = f"*/{DATABASE_PATH}" if volume == directory.etcd_directory else f"{directory.database_path.name}*"
    return _describe_foreign_metadata(directory, list(volume.glob(pattern)), expected)

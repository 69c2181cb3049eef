"""Decides from a node's files whether it may start, and what it must write first. A refusal changes no file."""

import sqlite3
from contextlib import closing, nullcontext, suppress
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from coframe.node.etcd.write_ahead_log import WAL_PATH
from coframe.node.legacy_owners import describe_inferred_difference
from coframe.node.node_directory import NodeDirectory
from coframe.node.node_set_hashes import check_node_set
from coframe.node.ownership import (
    OWNER_COPY_FILE_NAME,
    OWNER_FILE_NAME,
    DiskOwner,
    build_owner,
    read_owner,
    write_owner,
)
from coframe.node.pool_founding import create_nonce
from coframe.node.settings import (
    NODE_SET_FILE_NAME,
    NODE_SET_HASHES_FILE_NAME,
    read_node_set,
    save_node_set,
)
from coframe.protocol.blobs import BlobKind
from coframe.protocol.errors import CoframeError
from coframe.protocol.nodes import NodeSet
from coframe.storage.blobs.directory import PIECES_DIRECTORY_NAME
from coframe.storage.files import PRIVATE_FILE_MODE, fsync_directory, write_file_atomically
from coframe.storage.metadata.sqlite import delete_database

# The files of releases before 0.5.0. The last is in data/ and data/etcd/.
LEGACY_FIRST_START_NAME = "first-start"
LEGACY_RECORDS_NAME = "initial-records.json"
LEGACY_RESTORED_NAME = "restored"
LEGACY_SERVED_NAME = "served"
FOREIGN_VOLUME_REMEDY = "nothing was changed. Attach this node's own volume, or an empty one"


class StartRefusalError(CoframeError):
    pass


@dataclass(frozen=True)
class Volume:
    path: Path
    owner: DiskOwner | None
    owner_copy: DiskOwner | None
    has_content: bool  # Metadata, or the genesis weights.
    inferred_difference: str | None = None  # Of the content, if an earlier release has left no owner.


@dataclass(frozen=True)
class DiskState:
    directory: NodeDirectory
    expected_owner: DiskOwner
    volumes: tuple[Volume, ...]
    requires_owners: bool = True  # False until the first start of a directory whose release may have written none.
    has_metadata: bool = False  # An etcd log, or a database with records.
    has_initial_records: bool = False
    is_unused: bool = False  # It has the genesis blobs, and no file that a founding or a running pool leaves.
    is_node_set_intact: bool = True
    recovered_node_set: NodeSet | None = None
    has_unhashed_node_set: bool = False
    has_unused_database: bool = False  # The empty one that an earlier release's `pool init` or `pool restore` wrote.
    has_legacy_records: bool = False  # Those of an earlier release's restore.
    has_served_marker: bool = False  # Release 0.4.0 has served from this data since the last restore.


@dataclass(frozen=True)
class StartAction:
    refusal: str | None = None
    unclaimed_volumes: list[Path] = field(default_factory=list)
    awaits_founding: bool = False
    imports_legacy_records: bool = False
    discards_node_set: bool = False
    recovered_node_set: NodeSet | None = None


def _is_database_unused(directory: NodeDirectory) -> bool:
    """A database that any process has written has a write-ahead log or records."""
    path = directory.database_path
    if not (directory.path / LEGACY_FIRST_START_NAME).exists() or Path(f"{path}-wal").exists():
        return False
    with (
        suppress(sqlite3.Error),
        closing(sqlite3.connect(f"{path.absolute().as_uri()}?immutable=1&mode=ro", uri=True)) as connection,
    ):
        return connection.execute("SELECT 1 FROM records LIMIT 1").fetchone() is None
    return False


def _has_served_marker(directory: NodeDirectory, owner: DiskOwner) -> bool:
    for volume in (directory.data_directory, directory.etcd_directory):
        with suppress(OSError):
            if (volume / LEGACY_SERVED_NAME).read_bytes() == owner.token_hash.encode():
                return True
    return False


def _has_pool_files(directory: NodeDirectory) -> bool:
    paths = (directory.trust_chain_path, directory.path / NODE_SET_FILE_NAME, directory.path / LEGACY_RESTORED_NAME)
    return any(map(Path.exists, paths)) or any((directory.blobs_directory / PIECES_DIRECTORY_NAME).glob("*/[1-9]*"))


def collect_disk_state(directory: NodeDirectory, node_index: int) -> DiskState:
    """The caller holds the directory's lock."""
    owner, has_unused_database = build_owner(directory, node_index), _is_database_unused(directory)
    has_database = directory.database_path.exists() and not has_unused_database
    has_log = any(
        (path / WAL_PATH).exists() for path in (directory.etcd_state_directory, directory.etcd_previous_directory)
    )
    has_genesis = any((directory.blobs_directory / PIECES_DIRECTORY_NAME / BlobKind.REVISION).glob("0/*"))
    contents = {
        directory.data_directory: has_database,
        directory.etcd_directory: has_log,
        directory.blobs_directory: has_genesis,
    }
    is_intact, recovered_node_set = check_node_set(directory.path)
    requires_owners = (
        bool(directory.load_pool_record().requires_owners) or (directory.path / LEGACY_RESTORED_NAME).exists()
    )

    def inspect_volume(path: Path, has_content: bool) -> Volume:
        first, copy = read_owner(path / OWNER_FILE_NAME), read_owner(path / OWNER_COPY_FILE_NAME)
        is_inferred = not (requires_owners or first or copy)
        difference = describe_inferred_difference(directory, path, owner) if is_inferred else None
        return Volume(path, first, copy, has_content, difference)

    return DiskState(
        directory,
        owner,
        tuple(inspect_volume(path, has_content) for path, has_content in contents.items()),
        requires_owners,
        has_metadata=has_database or has_log,
        is_unused=has_genesis and not _has_pool_files(directory),
        has_initial_records=directory.initial_records_path.exists(),
        is_node_set_intact=is_intact,
        recovered_node_set=recovered_node_set,
        has_unhashed_node_set=bool(recovered_node_set) and not (directory.path / NODE_SET_HASHES_FILE_NAME).exists(),
        has_unused_database=has_unused_database,
        has_legacy_records=(directory.path / LEGACY_RECORDS_NAME).exists(),
        has_served_marker=_has_served_marker(directory, owner),
    )


def _find_foreign_volume(state: DiskState) -> str | None:
    for volume in state.volumes:
        owners = list(filter(None, (volume.owner, volume.owner_copy)))
        differences = [owner.describe_difference(state.expected_owner) for owner in owners]
        for difference in filter(None, (*differences, volume.inferred_difference)):
            return f"{volume.path} belongs to {difference}; {FOREIGN_VOLUME_REMEDY}"
        if not owners and volume.has_content and state.requires_owners:
            return (
                f"{volume.path} has data but no intact {OWNER_FILE_NAME}, so it may be from another pool or from "
                f"before a `pool restore`; {FOREIGN_VOLUME_REMEDY}. If it is this node's, copy that file from "
                "another of its volumes"
            )
    return None


def _find_ambiguous_restore(state: DiskState) -> str | None:
    """The state beside an earlier release's restore can be older or newer than its records."""
    is_claimed = any(volume.owner_copy for volume in state.volumes)
    if not state.has_legacy_records or state.has_served_marker or is_claimed:
        return None
    if not state.has_metadata and not state.has_unhashed_node_set:
        return None
    return (
        f"{state.directory.path} has a restore's {LEGACY_RECORDS_NAME}, and also metadata or a {NODE_SET_FILE_NAME}; "
        f"nothing was changed. If the pool has run since that restore, delete {LEGACY_RECORDS_NAME}. Otherwise install "
        "the restored node in an empty directory"
    )


def choose_start_action(state: DiskState) -> StartAction:
    if refusal := _find_foreign_volume(state) or _find_ambiguous_restore(state):
        return StartAction(refusal)
    # The metadata is always newer than the initial records, which are then from a directory that was installed again.
    is_restored = not state.has_metadata and (state.has_initial_records or state.has_legacy_records)
    if not state.is_node_set_intact and not is_restored and state.recovered_node_set is None:
        return StartAction(
            f"{state.directory.path / NODE_SET_FILE_NAME} is damaged; copy it from another node, and delete "
            f"{NODE_SET_HASHES_FILE_NAME} if that exists"
        )
    return StartAction(
        unclaimed_volumes=[volume.path for volume in state.volumes if None in (volume.owner, volume.owner_copy)],
        awaits_founding=state.is_unused and not state.has_metadata and not is_restored,
        imports_legacy_records=is_restored and state.has_legacy_records,
        # A surviving machine's file. The restored pool starts from the nodes in node.toml.
        discards_node_set=is_restored and not state.is_node_set_intact,
        recovered_node_set=None if is_restored and not state.is_node_set_intact else state.recovered_node_set,
    )


def _repair_node_set(directory: NodeDirectory, action: StartAction) -> None:
    path, node_set = directory.path / NODE_SET_FILE_NAME, action.recovered_node_set
    if action.discards_node_set:
        path.rename(path.with_name(f"{NODE_SET_FILE_NAME}.before-restore"))
        fsync_directory(directory.path)
    if node_set is None:
        (directory.path / NODE_SET_HASHES_FILE_NAME).unlink(missing_ok=True)
    else:
        # On a full disk the node still starts, if it reads the same node set.
        with suppress(OSError) if node_set == read_node_set(directory.path) else nullcontext():
            save_node_set(directory.path, node_set)


def apply_start_action(state: DiskState, action: StartAction) -> None:
    """After an interruption at any step, the next start chooses the remaining ones."""
    directory = state.directory
    if action.refusal is not None:
        raise StartRefusalError(action.refusal)
    _repair_node_set(directory, action)
    for volume in action.unclaimed_volumes:
        write_owner(volume, state.expected_owner)
    if not (record := directory.load_pool_record()).requires_owners:
        directory.save_pool_record(replace(record, requires_owners=True))
    if state.has_unused_database:
        delete_database(directory.database_path)
    if action.imports_legacy_records:
        content = (directory.path / LEGACY_RECORDS_NAME).read_bytes()
        write_file_atomically(directory.initial_records_path, content, PRIVATE_FILE_MODE)
    if action.awaits_founding:
        create_nonce(directory)
    for name in (LEGACY_RECORDS_NAME, LEGACY_FIRST_START_NAME, LEGACY_RESTORED_NAME):
        (directory.path / name).unlink(missing_ok=True)
    fsync_directory(directory.path)


def prepare_node_directory(directory: NodeDirectory, node_index: int) -> None:
    """Raises ``StartRefusalError`` before any change."""
    state = collect_disk_state(directory, node_index)
    apply_start_action(state, choose_start_action(state))

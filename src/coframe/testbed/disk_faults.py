"""Damages and inspects the data directories of local nodes."""

import os
import random
import shutil
from collections import defaultdict
from collections.abc import Collection, Sequence
from contextlib import suppress
from pathlib import Path

from coframe.node.node_directory import NodeDirectory
from coframe.protocol.blobs import BlobRef
from coframe.storage.blobs import StorageOptions
from coframe.storage.blobs.directory import PIECES_DIRECTORY_NAME, PieceDirectory
from coframe.storage.blobs.layout import count_tolerated_losses, get_fault_tolerance
from coframe.storage.blobs.status import read_maintenance_status
from coframe.testbed.resource_monitor import list_files

NEWEST_PIECE_COUNT = 4
RANDOM_PIECE_COUNT = 4


def copy_data_directory(node: NodeDirectory, destination: Path) -> None:
    """Copy the data of a stopped node. Pieces are immutable, so they are hard-linked."""

    def copy_file(source: str, target: str) -> None:
        with suppress(FileNotFoundError):
            if PIECES_DIRECTORY_NAME in Path(source).relative_to(node.data_directory).parts:
                os.link(source, target)
            else:
                shutil.copy2(source, target)

    shutil.copytree(node.data_directory, destination, copy_function=copy_file)


def corrupt_pieces(node: NodeDirectory, generator: random.Random) -> dict[Path, int]:
    """Invert one byte in the newest pieces and in random ones. Return the inode of each corrupt file."""
    files = sorted(list_files(node.blobs_directory / PIECES_DIRECTORY_NAME), key=lambda item: -item[1].st_mtime_ns)
    paths = [path for path, status in files if status.st_size]
    older_paths = paths[NEWEST_PIECE_COUNT:]
    inodes = {}
    for path in paths[:NEWEST_PIECE_COUNT] + generator.sample(older_paths, min(len(older_paths), RANDOM_PIECE_COUNT)):
        with suppress(FileNotFoundError):
            content = bytearray(path.read_bytes())
            content[generator.randrange(len(content))] ^= 0xFF
            # A new inode leaves the hard links of snapshots intact.
            temporary_path = node.path / "corrupt-piece"
            temporary_path.write_bytes(content)
            inodes[path] = temporary_path.stat().st_ino
            temporary_path.replace(path)
    return inodes


def list_remaining_files(inodes: dict[Path, int]) -> list[Path]:
    """Return the paths that still have the given inodes."""
    paths = []
    for path, inode in inodes.items():
        with suppress(FileNotFoundError):
            if path.stat().st_ino == inode:
                paths.append(path)
    return paths


def list_repairing_directories(nodes: Sequence[NodeDirectory], since_ms: int) -> list[Path]:
    """Return the blob directories that have not reported a complete repair since the Unix time ``since_ms``."""
    statuses = {node.blobs_directory: read_maintenance_status(node.blobs_directory) for node in nodes}
    return [
        directory
        for directory, status in statuses.items()
        if status is None or status.checked_at_ms <= since_ms or not status.is_repair_complete
    ]


def list_unrepaired_blobs(nodes: Sequence[NodeDirectory], blobs: Collection[BlobRef]) -> list[BlobRef]:
    """Return the blobs that the loss of some minority of ``nodes`` would destroy."""
    holdings: defaultdict[BlobRef, defaultdict[int, list[int]]] = defaultdict(lambda: defaultdict(list))
    for node_index, node in enumerate(nodes):
        if node.blobs_directory.exists():
            directory = PieceDirectory(node.blobs_directory, node_index, StorageOptions())
            for round_number in directory.list_rounds():
                for piece in directory.list_pieces(round_number):
                    holdings[piece.blob][node_index].append(piece.data_shard_count)
    return [blob for blob in blobs if count_tolerated_losses(holdings[blob]) < get_fault_tolerance(len(nodes))]

"""The files that name a volume's node. ``data/``, ``data/etcd/`` and ``data/blobs/`` can each be a volume."""

from contextlib import suppress
from pathlib import Path
from typing import Literal

from coframe.node.node_directory import NodeDirectory
from coframe.protocol.encoding import Count, Digest, Message, hash_bytes
from coframe.storage.files import PRIVATE_DIRECTORY_MODE, create_directory
from coframe.storage.record_file import CorruptFileError, create_plain_decoder, read_record, write_record

OWNER_FILE_NAME = "owner.json"
OWNER_COPY_FILE_NAME = "owner-copy.json"  # No release before 0.5.0 wrote it.


class DiskOwner(Message, frozen=True):
    pool: Digest  # The ID in pool.json.
    token_hash: Digest  # Of the peer token, which a restore replaces.
    node_index: Count
    version: Literal[1] = 1

    def describe_difference(self, expected: "DiskOwner") -> str | None:
        if self.pool != expected.pool:
            return f"pool {self.pool}, expected pool {expected.pool}"
        if self.token_hash != expected.token_hash:
            return "this pool before or after a `pool restore`, expected the nodes of keys/secrets.json"
        return None if self == expected else f"node {self.node_index}, expected node {expected.node_index}"


def build_owner(directory: NodeDirectory, node_index: int) -> DiskOwner:
    token_hash = hash_bytes(directory.load_secrets().peer_token.encode())
    return DiskOwner(directory.load_pool_record().identity.pool_id, token_hash, node_index)


def read_owner(path: Path) -> DiskOwner | None:
    """Return None if the file is absent or damaged."""
    with suppress(FileNotFoundError, CorruptFileError):
        return read_record(path, DiskOwner, decode_legacy=create_plain_decoder(DiskOwner))
    return None


def write_owner(volume: Path, owner: DiskOwner) -> None:
    create_directory(volume, PRIVATE_DIRECTORY_MODE)
    write_record(volume / OWNER_FILE_NAME, owner, copy_path=volume / OWNER_COPY_FILE_NAME)


def claim_recreated_volume(directory: NodeDirectory, node_index: int, volume: Path) -> None:
    """Call this before metadata is written to ``volume``, which may have been deleted since the node started."""
    if not (volume / OWNER_FILE_NAME).exists():
        write_owner(volume, build_owner(directory, node_index))

"""Lists the intact pieces on a node's disk, and decides whether they survive every minority."""

import itertools
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from blake3 import blake3
from xxhash import xxh3_64_intdigest

from .formats import Json

STRIPE_SIZE = 6 << 20
MAX_DATA_SHARD_COUNT = 4


def list_intact_pieces(node_directory: Path, node_index: int) -> list[str]:
    return [name for name, is_intact in verify_pieces(node_directory, node_index) if is_intact]


def verify_pieces(node_directory: Path, node_index: int) -> Iterator[tuple[str, bool]]:
    """Yield ``KIND/ROUND/DIGEST-SIZE.kK`` for each piece, and whether it matches its hash or its checksums."""
    root = node_directory / "data/blobs/pieces-v1"
    for path in root.glob("*/*/*"):
        stem, shard_count = path.name.split(".k")
        digest, size = stem.split("-")
        with suppress(FileNotFoundError):  # A running node deletes the pieces that it has recoded.
            is_intact = is_piece_intact(path.read_bytes(), digest, int(size), int(shard_count), node_index)
            yield str(path.relative_to(root)), is_intact


def is_piece_intact(data: bytes, digest: str, size: int, shard_count: int, node_index: int) -> bool:
    if shard_count == 1:
        return blake3(data).hexdigest() == digest
    offset, checksums = 0, b""
    for stripe_index, start in enumerate(range(0, max(size, 1), STRIPE_SIZE)):
        chunk_size = -(-min(STRIPE_SIZE, size - start) // (64 * shard_count)) * 64
        seed = xxh3_64_intdigest(f"{digest}/{shard_count}/{node_index}/{stripe_index}".encode())
        checksums += xxh3_64_intdigest(data[offset : offset + chunk_size], seed).to_bytes(8, "little")
        offset += chunk_size
    return data[offset:] == checksums


def is_recoverable_after_minority_loss(blob: Json, inventories: Sequence[set[str]]) -> bool:
    stem = f"{blob['kind']}/{blob['round_number']}/{blob['digest']}-{blob['size']}"
    return all(
        any(
            sum(f"{stem}.k{shard_count}" in inventory for inventory in remaining_nodes) >= shard_count
            for shard_count in range(1, MAX_DATA_SHARD_COUNT + 1)
        )
        for remaining_nodes in itertools.combinations(inventories, len(inventories) // 2 + 1)
    )

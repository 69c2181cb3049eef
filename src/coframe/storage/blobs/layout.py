"""How a blob is cut into pieces, and which sets of pieces satisfy the storage invariant.

Node ``i`` stores shard ``i`` of a systematic Reed-Solomon code. The code with one data shard is a full copy.
"""

from collections import Counter
from collections.abc import Collection, Mapping
from typing import Annotated

import msgspec
from xxhash import xxh3_64_intdigest

from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Bytes, Message

STRIPE_SIZE = 6 << 20  # Divides into 1, 2, 3 or 4 chunks of whole pages, as direct I/O requires.
CHUNK_ALIGNMENT = 64
FULL_COPY = 1
MAX_DATA_SHARD_COUNT = 4
MIN_CODED_SIZE = 32 << 10  # Below this, shards occupy more file system blocks and fsyncs than they save.

Holdings = Mapping[int, Collection[int]]
"""For each node index, the data shard counts of the pieces that the node holds of one blob."""


class Piece(Message, frozen=True):
    """What one node stores of ``blob``: one chunk of each stripe."""

    blob: BlobRef
    data_shard_count: Annotated[int, msgspec.Meta(ge=FULL_COPY, le=MAX_DATA_SHARD_COUNT)]

    @property
    def is_full_copy(self) -> bool:
        return self.data_shard_count == FULL_COPY

    @property
    def size(self) -> int:
        """The total size of the chunks."""
        last_index = count_stripes(self.blob) - 1
        return self.get_chunk_offset(last_index) + self.get_chunk_size(last_index)

    def get_chunk_offset(self, stripe_index: int) -> int:
        return stripe_index * (STRIPE_SIZE // self.data_shard_count)

    def get_chunk_size(self, stripe_index: int) -> int:
        stripe_size = get_stripe_size(self.blob, stripe_index)
        if self.is_full_copy:
            return stripe_size
        return -(-stripe_size // (self.data_shard_count * CHUNK_ALIGNMENT)) * CHUNK_ALIGNMENT

    def compute_checksum(self, node_index: int, stripe_index: int, chunk: Bytes) -> int:
        """The seed binds the chunk to its position, so that a misplaced chunk fails its check."""
        position = f"{self.blob.digest}/{self.data_shard_count}/{node_index}/{stripe_index}"
        return xxh3_64_intdigest(chunk, seed=xxh3_64_intdigest(position.encode()))


def count_stripes(blob: BlobRef) -> int:
    """An empty blob has one empty stripe."""
    return max(1, -(-blob.size // STRIPE_SIZE))


def get_stripe_size(blob: BlobRef, stripe_index: int) -> int:
    return min(STRIPE_SIZE, blob.size - stripe_index * STRIPE_SIZE)


def get_fault_tolerance(node_count: int) -> int:
    return (node_count - 1) // 2


def count_tolerated_losses(holdings: Holdings) -> int:
    """Return how many nodes, chosen by an adversary, can be lost with the blob still readable; -1 if it is not now.

    The blob is readable while any full copy, or ``k`` shards of the code with ``k`` data shards, remain. To destroy
    it takes every node with a full copy, and all but ``k - 1`` of the other holders of each code.
    """
    full_copy_count = sum(FULL_COPY in codes for codes in holdings.values())
    shard_counts = Counter(code for codes in holdings.values() if FULL_COPY not in codes for code in codes)
    return full_copy_count + max([-1, *(count - code for code, count in shard_counts.items())])

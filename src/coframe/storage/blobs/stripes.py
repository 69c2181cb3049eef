"""Buffers that hold one stripe, padded with zeros to whole chunks."""

import mmap

import numpy as np

from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.encoding import Bytes
from coframe.storage.blobs.layout import STRIPE_SIZE, Piece, get_stripe_size


def allocate_stripe(piece: Piece, stripe_index: int) -> tuple[memoryview, memoryview]:
    """Return the padded stripe, and the part of it that the caller must fill."""
    size = get_stripe_size(piece.blob, stripe_index)
    stripe = allocate_buffer(piece.get_chunk_size(stripe_index) * piece.data_shard_count)
    stripe[size:] = bytes(len(stripe) - size)
    return stripe, stripe[:size]


def get_stripe(data: Bytes, piece: Piece, stripe_index: int) -> memoryview:
    """Return a padded stripe of the blob whose content is ``data``, aligned for direct I/O. It may be a view."""
    source = np.frombuffer(data, np.uint8, get_stripe_size(piece.blob, stripe_index), stripe_index * STRIPE_SIZE)
    if (piece.is_full_copy or len(source) == STRIPE_SIZE) and source.ctypes.data % mmap.PAGESIZE == 0:
        return source.data
    stripe, content = allocate_stripe(piece, stripe_index)
    np.copyto(np.frombuffer(content, np.uint8), source)  # Unlike a slice assignment, this releases the GIL.
    return stripe

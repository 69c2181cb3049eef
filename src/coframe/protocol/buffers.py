"""Page-aligned buffers that are recycled when the last reference to them is dropped.

The first touch of new memory costs more than receiving and hashing it (``journal/data-path.md``). Recycling on the
last reference also makes cancellation safe: a thread or a transport that still uses a buffer keeps it from reuse.
"""

import contextlib
import mmap
import weakref
from collections import defaultdict, deque

import numpy as np

MIN_RECYCLED_SIZE = 1 << 18
MIN_SIZE_STEP = 768 << 10  # The chunk sizes of most codes are multiples of this.
MIN_MAPPING_SIZE = 6 << 20  # Smaller buffers share a mapping, so that they waste no part of a huge page.
MAX_IDLE_BYTES = 416 << 20  # Four payloads of the full preset, and small buffers.

_idle_blocks: defaultdict[int, deque[memoryview]] = defaultdict(deque)


def allocate_buffer(size: int) -> memoryview:
    """Return ``size`` writable bytes with arbitrary content. Thread-safe."""
    if size < MIN_RECYCLED_SIZE:
        return memoryview(bytearray(size))
    # Few size classes, so that blobs of similar size share blocks. Untouched pages occupy no memory.
    size_step = max(MIN_SIZE_STEP, 1 << (size.bit_length() - 4))
    capacity = -(-size // size_step) * size_step
    try:
        block = _idle_blocks[capacity].pop()
    except IndexError:
        block, *other_blocks = _map_blocks(capacity)
        _idle_blocks[capacity].extendleft(other_blocks)
    owner = np.frombuffer(block, np.uint8, size)
    weakref.finalize(owner, _recycle_block, block).atexit = False
    return owner.data


def _map_blocks(capacity: int) -> list[memoryview]:
    mapping = mmap.mmap(-1, max(capacity, MIN_MAPPING_SIZE), flags=mmap.MAP_PRIVATE)
    with contextlib.suppress(AttributeError, OSError):  # Huge pages are specific to Linux, and optional there.
        mapping.madvise(mmap.MADV_HUGEPAGE)
    return [memoryview(mapping)[start : start + capacity] for start in range(0, len(mapping) - capacity + 1, capacity)]


def _recycle_block(block: memoryview) -> None:
    idle_bytes = sum(capacity * len(blocks) for capacity, blocks in list(_idle_blocks.items()))
    if idle_bytes + len(block) <= MAX_IDLE_BYTES:
        _idle_blocks[len(block)].append(block)

"""Page-aligned buffers that are recycled when the last reference to them is dropped.

The first touch of new memory costs more than receiving and hashing it (``journal/data-path.md``). Recycling on the
last reference also makes cancellation safe: a thread or a transport that still uses a buffer keeps it from reuse.
"""

import contextlib
import mmap
import weakref
from collections import defaultdict, deque
from typing import NamedTuple

import numpy as np

MIN_RECYCLED_SIZE = 1 << 18
MIN_SIZE_STEP = 768 << 10  # The chunk sizes of most codes are multiples of this.
MIN_MAPPING_SIZE = 6 << 20  # Smaller buffers share a mapping, so that they waste no part of a huge page.
MAX_IDLE_BYTES = 416 << 20  # Four exact payloads of the full preset, and small buffers.
MAX_SMALL_SIZE = 16 << 20
# Before a small block is mapped, idle ones of other sizes are freed down to this. Payloads, answers and their chunks
# vary in size, so a process would otherwise keep the peak of every size.
MAX_UNUSABLE_BYTES = 24 << 20


class _Block(NamedTuple):
    mapping: mmap.mmap
    offset: int
    capacity: int


_idle_blocks: defaultdict[int, deque[_Block]] = defaultdict(deque)  # By capacity; the most recently used is last.


def allocate_buffer(size: int) -> memoryview:
    """Return ``size`` writable bytes with arbitrary content. Thread-safe."""
    if size < MIN_RECYCLED_SIZE:
        return memoryview(bytearray(size))
    # Few size classes, so that blobs of similar size share blocks. Untouched pages occupy no memory.
    size_step = max(MIN_SIZE_STEP, 1 << (size.bit_length() - 4))
    capacity = -(-size // size_step) * size_step
    block = _take_idle_block(capacity) or _map_block(capacity)
    owner = np.frombuffer(block.mapping, np.uint8, size, block.offset)
    weakref.finalize(owner, _recycle_block, block).atexit = False
    return owner.data


def _take_idle_block(capacity: int) -> _Block | None:
    max_capacity = max(capacity, min(2 * capacity, MAX_SMALL_SIZE))
    for candidate in sorted(_idle_blocks):
        if capacity <= candidate <= max_capacity:
            with contextlib.suppress(IndexError):
                return _idle_blocks[candidate].pop()
    return None


def _map_block(capacity: int) -> _Block:
    if capacity <= MAX_SMALL_SIZE:
        while sum((idle_bytes := _measure_idle_bytes(MAX_SMALL_SIZE)).values()) > MAX_UNUSABLE_BYTES:
            with contextlib.suppress(IndexError):
                _free_block(_idle_blocks[max(idle_bytes, key=idle_bytes.__getitem__)].popleft())
    mapping = mmap.mmap(-1, max(capacity, MIN_MAPPING_SIZE), flags=mmap.MAP_PRIVATE)
    with contextlib.suppress(AttributeError, OSError):  # Huge pages are specific to Linux, and optional there.
        mapping.madvise(mmap.MADV_HUGEPAGE)
    other_offsets = range(capacity, len(mapping) - capacity + 1, capacity)
    _idle_blocks[capacity].extendleft([_Block(mapping, offset, capacity) for offset in other_offsets])
    return _Block(mapping, 0, capacity)


def _recycle_block(block: _Block) -> None:
    if sum(_measure_idle_bytes(MAX_IDLE_BYTES).values()) + block.capacity <= MAX_IDLE_BYTES:
        _idle_blocks[block.capacity].append(block)
    else:
        _free_block(block)


def _free_block(block: _Block) -> None:
    """Other blocks may keep the mapping alive, so dropping the block would not be enough."""
    block.mapping.madvise(mmap.MADV_DONTNEED, block.offset, block.capacity)


def _measure_idle_bytes(max_capacity: int) -> dict[int, int]:
    return {
        capacity: capacity * len(blocks) for capacity, blocks in _idle_blocks.copy().items() if capacity <= max_capacity
    }

"""Page-aligned buffers that are recycled when the last reference to them is dropped.

The first touch of new memory costs more than receiving and hashing it (``journal/data-path.md``). Recycling on the
last reference also makes cancellation safe: a thread or a transport that still uses a buffer keeps it from reuse.

Buffers of all sizes share a few arenas, and each takes the lowest free range that fits. So a process keeps the peak of
its total, and not the peak of every size (``journal/node-memory.md``).
"""

import bisect
import contextlib
import ctypes
import mmap
import threading
import weakref
from collections import deque
from functools import cache

MIN_RECYCLED_SIZE = 1 << 16
MIN_SIZE_STEP = 1 << 14
# Untouched pages occupy no memory, but count against RLIMIT_DATA. So the arenas start small.
MIN_ARENA_SIZE = 64 << 20
MAX_ARENA_SIZE = 512 << 20  # Unless one buffer is larger.
MAX_IDLE_BYTES = 416 << 20  # Four exact payloads of the full preset, and small buffers.
# An evaluation of a large model needs more, so half of the bytes in use may stay idle too, while they raise no peak.
_IDLE_DIVISOR = 2


class _Arena:
    def __init__(self, size: int) -> None:
        self.mapping = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
        with contextlib.suppress(AttributeError, OSError):  # Huge pages are specific to Linux, and optional there.
            self.mapping.madvise(mmap.MADV_HUGEPAGE)
        self.used_bytes = 0
        self._touched_end = 0
        self._free_ranges = [(0, size)]  # Start and end, in ascending order. No two are adjacent.

    @property
    def idle_bytes(self) -> int:
        return self._touched_end - self.used_bytes

    def take_range(self, size: int) -> int | None:
        """Return the offset of the lowest free range of ``size`` bytes, if there is one."""
        for index, (start, end) in enumerate(self._free_ranges):
            if end - start >= size:
                self._free_ranges[index : index + 1] = [(start + size, end)] if end - start > size else []
                self.used_bytes += size
                self._touched_end = max(self._touched_end, start + size)
                return start
        return None

    def return_range(self, start: int, end: int) -> None:
        self.used_bytes -= end - start
        ranges = self._free_ranges
        index = bisect.bisect(ranges, (start, end))
        if index < len(ranges) and ranges[index][0] == end:
            _, end = ranges.pop(index)
        if index and ranges[index - 1][1] == start:
            index -= 1
            start, _ = ranges.pop(index)
        ranges.insert(index, (start, end))

    def free_last_pages(self, byte_count: int) -> int:
        """Give up to ``byte_count`` idle bytes after the last buffer back to the system, and return their number."""
        if not self._free_ranges or self._free_ranges[-1][1] < len(self.mapping):
            return 0
        start = max(self._free_ranges[-1][0], self._touched_end - byte_count)
        if freed_bytes := self._touched_end - start:
            self.mapping.madvise(mmap.MADV_DONTNEED, start, freed_bytes)
            self._touched_end = start
        return freed_bytes


class BufferPool:
    """Thread-safe."""

    def __init__(self, max_idle_bytes: int = MAX_IDLE_BYTES) -> None:
        self._max_idle_bytes = max_idle_bytes
        self._arenas: list[_Arena] = []
        self._lock = threading.Lock()
        # A finalizer can run in a thread that holds the lock, so it only queues its range.
        self._returned_ranges: deque[tuple[_Arena, int, int]] = deque()

    def allocate_buffer(self, size: int) -> memoryview:
        """Return ``size`` writable bytes with arbitrary content."""
        if size < MIN_RECYCLED_SIZE:
            return memoryview(bytearray(size))
        size_step = max(MIN_SIZE_STEP, 1 << (size.bit_length() - 7))  # Bounds the number of owner types.
        capacity = -(-size // size_step) * size_step
        with self._lock:
            self._merge_returned_ranges()
            idle_bytes = self._count_idle_bytes()
            arena, offset = self._take_range(capacity)
            self._free_idle_bytes(max(self._max_idle_bytes, idle_bytes - capacity))
        owner = _get_owner_type(capacity).from_buffer(arena.mapping, offset)
        weakref.finalize(owner, self._return_range, arena, offset, offset + capacity).atexit = False
        return memoryview(owner).cast("B")[:size]

    def _take_range(self, size: int) -> tuple[_Arena, int]:
        while True:
            for arena in self._arenas:
                if (offset := arena.take_range(size)) is not None:
                    return arena, offset
            mapped_bytes = sum(len(arena.mapping) for arena in self._arenas)
            self._arenas.append(_Arena(max(size, MIN_ARENA_SIZE, min(4 * mapped_bytes, MAX_ARENA_SIZE))))

    def _return_range(self, arena: _Arena, start: int, end: int) -> None:
        self._returned_ranges.append((arena, start, end))
        if self._lock.acquire(blocking=False):
            try:
                self._merge_returned_ranges()
            finally:
                self._lock.release()

    def _merge_returned_ranges(self) -> None:
        while self._returned_ranges:
            arena, start, end = self._returned_ranges.popleft()
            arena.return_range(start, end)
        used_bytes = sum(arena.used_bytes for arena in self._arenas)
        self._free_idle_bytes(max(self._max_idle_bytes, used_bytes // _IDLE_DIVISOR))

    def _count_idle_bytes(self) -> int:
        return sum(arena.idle_bytes for arena in self._arenas)

    def _free_idle_bytes(self, kept_bytes: int) -> None:
        excess_bytes = self._count_idle_bytes() - kept_bytes
        for arena in reversed(self._arenas):
            if excess_bytes > 0:
                excess_bytes -= arena.free_last_pages(excess_bytes)


@cache
def _get_owner_type(capacity: int) -> "type[ctypes.Array[ctypes.c_ubyte]]":
    """Every view of a buffer refers to its owner. A slice of a memoryview would refer only to the arena."""
    return ctypes.c_ubyte * capacity


allocate_buffer = BufferPool().allocate_buffer


class _PyBuffer(ctypes.Structure):
    """``Py_buffer`` of the stable ABI. NumPy would do, but it costs each process that imports it 11 MB."""

    _fields_ = (("address", ctypes.c_size_t), ("other_fields", ctypes.c_size_t * 15))


def get_buffer_address(buffer: memoryview) -> int:
    """Raises ``BufferError`` unless ``buffer`` is contiguous. The address is valid while ``buffer`` exists."""
    view = _PyBuffer()
    ctypes.pythonapi.PyObject_GetBuffer(ctypes.py_object(buffer), ctypes.byref(view), 0)
    address: int = view.address
    ctypes.pythonapi.PyBuffer_Release(ctypes.byref(view))
    return address


def copy_buffer(target: memoryview, source: memoryview) -> None:
    """Unlike a slice assignment, this releases the GIL."""
    if target.readonly or target.nbytes != source.nbytes:
        raise ValueError(f"target has {target.nbytes} bytes or is read-only, expected {source.nbytes} writable bytes")
    ctypes.memmove(get_buffer_address(target), get_buffer_address(source), source.nbytes)

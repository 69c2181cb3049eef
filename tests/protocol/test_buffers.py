import gc
import mmap
import random
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pytest

from coframe.protocol.buffers import MIN_RECYCLED_SIZE, BufferPool, copy_buffer, get_buffer_address

MIB = 1 << 20


def fill_buffer(pool, size, value):
    buffer = pool.allocate_buffer(size)
    np.frombuffer(buffer, np.uint8).fill(value)
    return buffer


def get_address(buffer):
    return np.frombuffer(buffer, np.uint8).ctypes.data


def get_rss_bytes():
    return psutil.Process().memory_info().rss


def test_buffers_of_every_size_reuse_the_same_memory():
    pool, initial_rss_bytes = BufferPool(), get_rss_bytes()
    for size in (MIB, 3 * MIB, 20 * MIB, 24 * MIB, 40 * MIB, 60 * MIB):
        buffers = [fill_buffer(pool, size, 1) for _ in range(60 * MIB // size)]
        del buffers
    assert get_rss_bytes() - initial_rss_bytes < 80 * MIB


def test_idle_memory_above_the_limit_is_freed_and_buffers_in_use_are_kept():
    pool, initial_rss_bytes = BufferPool(max_idle_bytes=8 * MIB), get_rss_bytes()
    kept, *buffers = [fill_buffer(pool, 5 * MIB, 7) for _ in range(20)]
    del buffers
    assert get_rss_bytes() - initial_rss_bytes < 30 * MIB
    assert kept == bytes([7]) * len(kept)


def test_a_large_working_set_keeps_more_idle_memory_without_raising_its_peak():
    pool = BufferPool(max_idle_bytes=MIB)
    kept = fill_buffer(pool, 128 * MIB, 1)
    fill_buffer(pool, 60 * MIB, 7)
    assert np.frombuffer(pool.allocate_buffer(60 * MIB), np.uint8).min() == 7  # A freed page would read as zeros.
    initial_rss_bytes = get_rss_bytes()
    unfitting = fill_buffer(pool, 513 * MIB, 1)  # No arena has room for it.
    assert get_rss_bytes() - initial_rss_bytes < len(unfitting) - 40 * MIB
    del kept


def test_any_view_keeps_its_buffer_from_reuse():
    pool = BufferPool()
    for create_view in (lambda data: data[5:9], memoryview.toreadonly, lambda data: np.frombuffer(data, "<i4")[3:]):
        buffer = pool.allocate_buffer(MIB)
        address, view = get_address(buffer), create_view(buffer)
        del buffer
        assert get_address(pool.allocate_buffer(MIB)) != address
        del view
        assert get_address(pool.allocate_buffer(MIB)) == address


def test_concurrent_buffers_are_aligned_and_never_overlap():
    pool = BufferPool(max_idle_bytes=4 * MIB)

    def replace_buffers(value):
        generator, buffers = random.Random(value), [memoryview(b"")] * 6
        for _ in range(200):
            index, size = generator.randrange(len(buffers)), generator.randrange(MIN_RECYCLED_SIZE, MIB)
            assert buffers[index].tobytes() == bytes([value]) * len(buffers[index])
            buffers[index] = fill_buffer(pool, size, value)
            assert (len(buffers[index]), get_address(buffers[index]) % mmap.PAGESIZE) == (size, 0)
            cycle = [fill_buffer(pool, size, 0)]
            cycle.append(cycle)  # The collector frees it, perhaps during an allocation.

    thresholds = gc.get_threshold()
    gc.set_threshold(5, 1, 10**6)
    try:
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(replace_buffers, range(1, 5)))
    finally:
        gc.set_threshold(*thresholds)


def test_address_and_copy_of_a_read_only_view():
    source, target = memoryview(bytes(range(200)))[50:], memoryview(bytearray(150))
    assert get_buffer_address(source) == get_address(source)
    copy_buffer(target, source)
    assert target == source
    for wrong_target in (target[1:], target.toreadonly()):
        with pytest.raises(ValueError, match="expected 150 writable bytes"):
            copy_buffer(wrong_target, source)
    with pytest.raises(BufferError):
        get_buffer_address(source[::2])

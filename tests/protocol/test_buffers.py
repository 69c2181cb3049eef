import psutil

from coframe.protocol.buffers import MIN_SIZE_STEP, allocate_buffer


def fill_buffer(size, value):
    buffer = allocate_buffer(size)
    buffer[:] = bytes([value]) * size
    return buffer


def test_idle_blocks_of_other_sizes_are_freed_and_blocks_in_use_are_kept():
    kept, initial_rss_bytes = [], psutil.Process().memory_info().rss
    for step_count in range(1, 9):
        size = step_count * MIN_SIZE_STEP
        kept += [fill_buffer(size, step_count) for _ in range((48 << 20) // size)][:1]
    assert psutil.Process().memory_info().rss - initial_rss_bytes < 200 << 20
    assert [set(buffer[::1000]) for buffer in kept] == [{value} for value in range(1, 9)]

"""A damaged cache file costs its entries, and nothing else."""

import numpy as np

from coframe.datasets import open_logs
from coframe.datasets.clips import ClipReader
from coframe.datasets.disk_cache import DiskCache
from coframe.datasets.steps import Step
from tests.logs.indexed_writers import write_v2_episode

PREFIX, KEY_SIZE = b"prefix", 8
KEYS = [PREFIX + bytes([0, index]) for index in range(4)]


def test_every_flipped_bit_of_the_index_gives_only_keys_of_the_right_size(tmp_path):
    cache = DiskCache(path := tmp_path / "cache.db", 1 << 20)
    for key in KEYS:
        cache.load_or_compute(key, b"", lambda: 1)
    assert cache.list_keys(PREFIX, KEY_SIZE) == KEYS
    content = path.read_bytes()
    start = content.rindex(KEYS[-1]) - 4  # The index follows the table, and its cells grow downward.
    for bit in range(8 * start, 8 * content.rindex(KEYS[0])):
        damaged = bytearray(content)
        damaged[bit // 8] ^= 1 << bit % 8
        (path := tmp_path / f"{bit}.db").write_bytes(damaged)
        assert {(type(key), len(key)) for key in DiskCache(path).list_keys(PREFIX, KEY_SIZE)} <= {(bytes, KEY_SIZE)}


def test_key_with_a_negative_first_frame_names_no_clip(tmp_path):
    write_v2_episode(tmp_path, 0, range(20))
    logs = open_logs(tmp_path)
    reader = ClipReader(logs, (8, 8), Step.from_stride(1, logs.frame_period_s), 1, 1)
    assert reader.find_clips(logs.episodes.ids[[0, 0]], np.array([0, -(2**63)])).tolist() == [0]

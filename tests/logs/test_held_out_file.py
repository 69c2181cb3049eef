"""Damage to the file of the held-out episodes."""

from contextlib import suppress

import numpy as np
import pytest
import safetensors.numpy

from coframe.datasets.held_out import HeldOutSplit
from coframe.protocol.errors import IntegrityError
from coframe.site.site_inputs import HELD_OUT_FILE_NAME
from tests.logs.test_changed_logs import list_held_out_names, write_episode_files


def test_damaged_bytes_are_refused_or_change_no_key(tmp_path):
    write_episode_files(tmp_path / "logs", range(10))
    assert list_held_out_names(tmp_path)
    content = (path := tmp_path / HELD_OUT_FILE_NAME).read_bytes()
    expected = HeldOutSplit(path).load_known_keys()
    for offset in range(0, len(content), 3):
        path.write_bytes(content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :])
        with suppress(IntegrityError):
            assert np.array_equal(HeldOutSplit(path).load_known_keys(), expected)
    path.write_bytes(content.replace(b'"checksum"', b'"checksul"'))
    with pytest.raises(IntegrityError, match="no checksum"):
        HeldOutSplit(path).load_known_keys()


def test_file_without_a_checksum_opens_unless_it_has_zeroed_keys(tmp_path):
    keys, path = np.arange(200, dtype=np.uint64), tmp_path / HELD_OUT_FILE_NAME
    safetensors.numpy.save_file({"training": keys[:100], "held_out": keys[100:]}, path)
    assert np.array_equal(HeldOutSplit(path).load_known_keys(), keys)
    path.write_bytes(path.read_bytes()[:-512] + bytes(512))
    with pytest.raises(IntegrityError, match="keys that are 0"):
        HeldOutSplit(path).load_known_keys()

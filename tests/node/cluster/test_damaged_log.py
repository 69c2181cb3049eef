import random
from collections import Counter

import google_crc32c
import pytest

from coframe.node.etcd.log_store import EpochFile, LogStore
from coframe.node.etcd.protobuf import encode_fields
from coframe.node.etcd.write_ahead_log import DATABASE_PATH, SNAPSHOT_PATH, WAL_PATH, encode_segment
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import NodeSettings, build_address
from coframe.protocol.errors import IntegrityError
from tests.node.cluster.test_guard import (
    build_entry,
    build_snapshot,
    build_state,
    encode_segments,
    read_log_position,
    write_segments,
)

NODE_SETTINGS = NodeSettings(node_index=0, nodes=(build_address("127.0.0.1", 7400),))
SEGMENT_PATHS = [WAL_PATH / f"{index:016x}-{0:016x}.wal" for index in range(3)]
SNAPSHOT_FILE_PATH = SNAPSHOT_PATH / f"{2:016x}-{6:016x}.snap"


def write_log(directory) -> None:
    """Write a snapshot at entry 6, and the entries 7 to 12 in three segments."""
    entries = [build_entry(2, index, 2000 * b"x") for index in range(7, 13)]
    first_records = [build_snapshot(2, 6), build_state(6), *entries[:2]]
    write_segments(directory, *encode_segments(first_records, entries[2:4], entries[4:]))
    (directory / SNAPSHOT_PATH).mkdir()
    (directory / SNAPSHOT_FILE_PATH).write_bytes(encode_fields(google_crc32c.value(b"snapshot"), b"snapshot"))
    (directory / DATABASE_PATH).touch()


@pytest.mark.parametrize(
    ("name", "damage"),
    [
        pytest.param(SEGMENT_PATHS[0], lambda data: data[:512] + bytes(512) + data[1024:], id="zero_sector"),
        pytest.param(SEGMENT_PATHS[1], lambda data: data[:3000], id="truncated_segment"),
        pytest.param(SEGMENT_PATHS[2], lambda data: bytes(512) + data[512:], id="zero_header"),
        pytest.param(SEGMENT_PATHS[0], None, id="missing_first_segment"),
        pytest.param(SEGMENT_PATHS[1], None, id="missing_middle_segment"),
        pytest.param(SNAPSHOT_FILE_PATH, lambda data: data[:-1] + b"?", id="corrupt_snapshot"),
        pytest.param(SNAPSHOT_FILE_PATH, None, id="missing_snapshot"),
        pytest.param(DATABASE_PATH, None, id="missing_database"),
    ],
)
@pytest.mark.parametrize("log_name", ["state", "previous"])
async def test_a_damaged_log_counts_as_a_lost_disk_until_the_next_member_starts(tmp_path, name, damage, log_name):
    directory = NodeDirectory(tmp_path)
    logs, path = LogStore(directory, NODE_SETTINGS), directory.etcd_directory / log_name / name
    write_log(directory.etcd_directory / log_name)
    assert (await logs.find_best_log()).position == (2, 12)
    path.write_bytes(damage(path.read_bytes())) if damage else path.unlink()
    assert await logs.find_best_log() is None
    logs.start_log(None, EpochFile(1))
    write_log(directory.etcd_state_directory)
    assert (await logs.find_best_log()).epoch == 1


def test_fuzzed_log_gives_a_position_or_an_integrity_error(tmp_path):
    generator = random.Random(1)
    segment = encode_segment(
        [build_entry(2, 7), build_snapshot(4, 90), build_state(90), build_entry(4, 91, bytes(600))]
    )
    outcomes = Counter()
    for _ in range(3000):
        data = bytearray(segment + bytes(1024))
        for _ in range(generator.randint(1, 4)):
            data[generator.randrange(130)] = generator.choice([0, 0x80, 0xFF, generator.randrange(256)])
        write_segments(tmp_path, data[: generator.choice([len(data), generator.randrange(130)])])
        try:
            outcomes[type(read_log_position(tmp_path)).__name__] += 1
        except IntegrityError:
            outcomes["IntegrityError"] += 1
    assert outcomes.keys() == {"LogPosition", "NoneType", "IntegrityError"}

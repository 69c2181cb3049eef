"""SQLite bags in WAL mode, whose recorder is another process."""

import sqlite3
import subprocess
import sys
from contextlib import closing

import pytest

from coframe.datasets import LogError, open_logs
from coframe.datasets.disk_cache import DiskCache
from coframe.datasets.ros import container, sqlite_container
from tests.logs.bag_writers import build_twist, list_images, write_humble_sqlite
from tests.logs.indexed_writers import FRAME_SIZE, decode_frame_ids, list_image_messages
from tests.logs.reading import read_episodes
from tests.logs.writers import create_frames

# Appends the last 10 of 30 frames to the write-ahead log, and closes the file at the end of its input.
RECORDER = """
import sqlite3, sys
database = sqlite3.connect(sys.argv[1])
rows = database.execute("SELECT * FROM messages WHERE id > 21").fetchall()
with database:
    database.execute("DELETE FROM messages WHERE id > 21")
database.execute("PRAGMA journal_mode = WAL")
with database:
    database.executemany("INSERT INTO messages VALUES (?, ?, ?, ?)", rows)
print(flush=True)
sys.stdin.read()
database.close()
"""
READER = """
import sqlite3, sys
database = sqlite3.connect(f"file:{sys.argv[1]}?mode=ro", uri=True)
database.execute("SELECT * FROM topics").fetchall()
print(flush=True)
sys.stdin.read()
"""


def start_script(script, path):
    process = subprocess.Popen([sys.executable, "-c", script, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert process.stdout.readline() == b"\n"
    return process


@pytest.fixture
def recorder(tmp_path):
    path = write_humble_sqlite(tmp_path, [*list_images(create_frames(0, 30)), build_twist(0, 1)])
    with start_script(RECORDER, path) as process:
        yield process


def test_recorder_checkpoints_when_it_closes_during_a_read(tmp_path, recorder, monkeypatch):
    def close_recorder(builder, *row, add_message=sqlite_container.BlockBuilder.add_message):
        if recorder.poll() is None:
            recorder.communicate()
        add_message(builder, *row)

    monkeypatch.setattr(sqlite_container.BlockBuilder, "add_message", close_recorder)
    open_logs(tmp_path)
    assert [path.name for path in tmp_path.iterdir()] == ["run_0.db3"]
    assert open_logs(tmp_path).episodes.frame_counts.tolist() == [30]


def test_open_bag_is_read_up_to_its_checkpoint(tmp_path, recorder):
    logs = open_logs(tmp_path)
    assert len(logs.read_frames(logs.episodes[0], 0, 20, (1, 1))[0]) == logs.episodes[0].frame_count == 20
    assert any("write-ahead log is not read" in note for note in logs.findings.notes)


def test_write_ahead_log_of_a_killed_recorder_is_read_whole_or_not_at_all(tmp_path, recorder):
    recorder.kill()
    recorder.wait()
    logs = open_logs(tmp_path)
    assert len(logs.read_frames(logs.episodes[0], 0, 30, (1, 1))[0]) == 30
    with start_script(READER, tmp_path / "run_0.db3"), pytest.raises(LogError, match="write-ahead log of another"):
        logs.read_frames(logs.episodes[0], 0, 30, (1, 1))


@pytest.mark.parametrize("files", ["all", "without_shm", "empty_wal", "stale_shm"])
def test_reading_a_killed_recorders_bag_changes_no_file(tmp_path, recorder, files):
    def describe_directory():
        return {
            path.name: (path.stat().st_ctime_ns, path.is_file() and path.read_bytes())
            for path in (tmp_path, *tmp_path.iterdir())
        }

    recorder.kill()
    recorder.wait()
    if files == "stale_shm":
        (tmp_path / "run_0.db3-shm").write_bytes(bytes(32768))
    elif files != "all":
        (tmp_path / "run_0.db3-shm").unlink()
    if files == "empty_wal":
        (tmp_path / "run_0.db3-wal").write_bytes(b"")
    description = describe_directory()
    [(frames, _)] = read_episodes(tmp_path)
    assert len(frames) == (20 if files == "empty_wal" else 30) and describe_directory() == description


def test_index_of_an_open_bag_ends_before_a_skipped_row(tmp_path):
    """A scan skips rows if a checkpoint moves them to a page that it has passed. A deletion gives the same result."""
    path = write_humble_sqlite(tmp_path, [*list_images(create_frames(0, 60)), build_twist(0, 1)])
    with closing(sqlite3.connect(path)) as database:
        database.executescript("DELETE FROM messages WHERE id BETWEEN 22 AND 41; PRAGMA journal_mode = WAL")
    assert open_logs(tmp_path).episodes.frame_counts.tolist() == [20, 20]
    with start_script(READER, path):
        assert open_logs(tmp_path).episodes.frame_counts.tolist() == [20]


def test_block_of_an_open_bag_with_a_skipped_row_is_not_read(tmp_path):
    path = write_humble_sqlite(tmp_path, list_images(create_frames(0, 30)))
    with closing(sqlite3.connect(path)) as database:
        database.executescript("DELETE FROM messages WHERE id = 10; PRAGMA journal_mode = WAL")
    with start_script(READER, path), pytest.raises(LogError, match="write-ahead log of another"):
        sqlite_container.SqliteContainer(path).read_block(1, 31, [1])


def test_block_that_a_checkpoint_makes_unreadable_is_omitted_only_until_the_next_scan(tmp_path, monkeypatch):
    def fail_first_block(self, start, *arguments, read_block=sqlite_container.SqliteContainer.read_block):
        if start == 1 and arguments[1] == [command_topic_id]:
            raise sqlite3.DatabaseError("database disk image is malformed")
        return read_block(self, start, *arguments)

    def read_frame_ids():
        [episode] = (logs := open_logs(path.parent, index_cache=cache)).episodes
        frames, actions = logs.read_frames(episode, 0, episode.frame_count, FRAME_SIZE)
        assert decode_frame_ids(frames).tolist() == actions[:, 0].tolist()
        return actions[:, 0].tolist()

    monkeypatch.setattr(container, "UNCHUNKED_BLOCK_SIZE", 10 * 3 * FRAME_SIZE[0] * FRAME_SIZE[1])
    path = write_humble_sqlite(tmp_path / "logs", list_image_messages(range(30), range(0, 6000, 200)))
    cache = DiskCache(tmp_path / "index.sqlite", 10**7)
    with closing(sqlite3.connect(path)) as database:
        [(command_topic_id,)] = database.execute("SELECT id FROM topics WHERE name = '/cmd_vel'")
        database.execute("PRAGMA journal_mode = WAL")
    with start_script(READER, path):
        with monkeypatch.context() as patches:
            patches.setattr(sqlite_container.SqliteContainer, "read_block", fail_first_block)
            assert read_frame_ids() == list(range(10, 30))
        assert read_frame_ids() == list(range(30))

"""rosbag2's SQLite storage."""

import sqlite3
import threading
import weakref
from collections.abc import Iterator, Sequence
from pathlib import Path

from coframe.site.logs.ros.container import BlockBuilder, Channel, ContainerIndex


class SqliteContainer:
    """A block is a range of row ids."""

    def __init__(self, path: Path) -> None:
        # An immutable database needs no writable directory, but ignores the write-ahead log of a killed recorder.
        mode = "mode=ro" if Path(f"{path}-wal").exists() else "mode=ro&immutable=1"
        self._database = sqlite3.connect(f"{path.absolute().as_uri()}?{mode}", uri=True, check_same_thread=False)
        weakref.finalize(self, self._database.close)
        self._lock = threading.Lock()
        # Without this, SQLite refuses every query on a file that is shorter than its header says.
        self._database.execute("PRAGMA writable_schema = ON")

    def read_block(self, start: int, stop: int, channel_ids: Sequence[int]) -> Iterator[tuple[int, int, bytes]]:
        query = (
            "SELECT topic_id, timestamp, data FROM messages "
            f"WHERE id >= ? AND id < ? AND topic_id IN ({','.join('?' * len(channel_ids))}) ORDER BY id"
        )
        with self._lock:
            return iter(self._database.execute(query, (start, stop, *channel_ids)).fetchall())

    def build_index(self) -> ContainerIndex:
        index, execute, definitions = ContainerIndex(), self._database.execute, {}
        if execute("SELECT 1 FROM sqlite_master WHERE name = 'message_definitions'").fetchone():  # Since ROS 2 Iron.
            rows = execute("SELECT topic_type, encoding, encoded_message_definition FROM message_definitions")
            definitions = {type_name: (encoding, text.encode()) for type_name, encoding, text in rows}
        for topic_id, topic, type_name, encoding in execute("SELECT id, name, type, serialization_format FROM topics"):
            index.channels[topic_id] = Channel(topic, type_name, encoding, *definitions.get(type_name, ("", b"")))
        builder, row_id = BlockBuilder(index), 0
        try:
            for row_id, topic_id, time, size in execute(
                "SELECT id, topic_id, timestamp, length(data) FROM messages ORDER BY id"
            ):
                builder.add_message(topic_id, time, row_id, row_id + 1, size)
        except sqlite3.DatabaseError as error:
            if error.sqlite_errorcode != sqlite3.SQLITE_CORRUPT:
                raise
            index.truncation = f"it has no intact row after message {row_id:,}"
        builder.end_block()
        return index

"""ROS 1 bags of format 2.0, with uncompressed, bz2 or lz4 chunks."""

import io
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path

from rosbags.rosbag1.reader import Header, Reader, ReaderError, RecordType, decompressors, read_bytes, read_uint32

from coframe.datasets.ros.container import Channel, ContainerIndex


class Ros1Container:
    """A block is the chunk at byte `start`. Reads avoid `Reader`, which parses the whole index each time it opens."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def read_block(self, start: int, stop: int, channel_ids: Sequence[int]) -> Iterator[tuple[int, int, bytes]]:
        with self._path.open("rb") as file:
            file.seek(start)
            decompress = decompressors[Header.read(file, RecordType.CHUNK).get_string("compression")]
            content = decompress(read_bytes(file, read_uint32(file)))
        chunk = io.BytesIO(content)
        while chunk.tell() < len(content):
            header, data = Header.read(chunk), read_bytes(chunk, read_uint32(chunk))
            if header.get_uint8("op") == RecordType.MSGDATA and header.get_uint32("conn") in channel_ids:
                yield header.get_uint32("conn"), header.get_time("time"), data

    def build_index(self) -> ContainerIndex:
        index = ContainerIndex()
        times_by_chunk: defaultdict[int, defaultdict[int, list[int]]] = defaultdict(lambda: defaultdict(list))
        try:
            with Reader(self._path) as reader:
                for connection in reader.connections:
                    index.channels[connection.id] = Channel(
                        connection.topic, connection.msgtype, "ros1", "ros1msg", connection.msgdef.data.encode()
                    )
                    for entry in sorted(reader.indexes[connection.id], key=lambda entry: entry.offset):
                        times_by_chunk[entry.chunk_pos][connection.id].append(entry.time)
                for start, chunk in sorted(reader.chunks.items()):
                    index.add_block(start, chunk.datapos + chunk.datasize, chunk.datasize, times_by_chunk[start])
        except ReaderError as error:
            raise ValueError(f"{error} If the recording was interrupted, `rosbag reindex` repairs it") from error
        return index

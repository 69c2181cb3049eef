"""MCAP files: indexed or not, chunked or not, complete or cut short."""

import io
import os
import struct
import weakref
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import starmap
from pathlib import Path

import numpy as np
from mcap import records
from mcap.data_stream import ReadDataStream
from mcap.opcode import Opcode
from mcap.reader import SeekingReader
from mcap.stream_reader import get_chunk_data_stream
from mcap.summary import Summary

from coframe.datasets.ros.container import BlockBuilder, Channel, ContainerIndex
from coframe.datasets.store import StoreFile

_MAGIC = b"\x89MCAP0\r\n"
_RECORD_PREFIX = struct.Struct("<BQ")  # Opcode and length.
_MESSAGE_PREFIX = struct.Struct("<H4xQ8x")  # Channel and log time.
_CHUNK_PREFIX = struct.Struct("<16xQ")  # The uncompressed size.
_MESSAGE_INDEX_PREFIX = struct.Struct("<HI")  # Channel, and the size of the pairs of log time and offset.


def _split_records(data: bytes) -> Iterator[tuple[int, memoryview]]:
    view, offset = memoryview(data), 0
    while offset < len(view):
        opcode, length = _RECORD_PREFIX.unpack_from(view, offset)
        offset += _RECORD_PREFIX.size + length
        if offset > len(view):
            raise ValueError(f"a record ends at byte {offset} of a block of {len(view)} bytes")
        yield opcode, view[offset - length : offset]


def _open_stream(content: memoryview) -> ReadDataStream:
    return ReadDataStream(io.BytesIO(content))


def _expand_chunks(data: bytes) -> Iterator[tuple[int, memoryview]]:
    for opcode, content in _split_records(data):
        if opcode == Opcode.CHUNK:
            stream, size = get_chunk_data_stream(records.Chunk.read(_open_stream(content)), validate_crc=True)
            yield from _split_records(stream.read(size))
        else:
            yield opcode, content


def _parse_message_indexes(data: bytes) -> dict[int, list[int]]:
    """Return the log times of one chunk by channel, in the order of its messages."""
    times = {}
    for _, content in _split_records(data):
        channel_id, size = _MESSAGE_INDEX_PREFIX.unpack_from(content)
        entries = np.frombuffer(content, "<i8", size // 8, _MESSAGE_INDEX_PREFIX.size).reshape(-1, 2)
        times[channel_id] = entries[np.argsort(entries[:, 1]), 0].tolist()
    return times


class McapContainer:
    """A block is a range of bytes that holds whole records."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("rb")
        weakref.finalize(self, self._file.close)
        self._size = path.stat().st_size
        if (magic := self._read_bytes(0, len(_MAGIC))) != _MAGIC:
            raise ValueError(f"the file starts with {magic!r}, expected {_MAGIC!r}")

    def _read_bytes(self, start: int, stop: int) -> bytes:
        if isinstance(self._file.raw, StoreFile):
            return self._file.raw.read_range(start, stop)
        return os.pread(self._file.fileno(), max(0, min(stop, self._size) - start), start)

    def read_block(self, start: int, stop: int, channel_ids: Sequence[int]) -> Iterator[tuple[int, int, bytes]]:
        for opcode, content in _expand_chunks(self._read_bytes(start, stop)):
            if opcode == Opcode.MESSAGE:
                channel_id, time = _MESSAGE_PREFIX.unpack_from(content)
                if channel_id in channel_ids:
                    yield channel_id, time, bytes(content[_MESSAGE_PREFIX.size :])

    def build_index(self) -> ContainerIndex:
        index, summary = ContainerIndex(), None
        if self._size > len(_MAGIC) and self._read_bytes(self._size - len(_MAGIC), self._size) == _MAGIC:
            self._file.seek(0)
            summary = SeekingReader(self._file).get_summary()
        if summary is None or not self._read_message_indexes(summary, index):
            index = ContainerIndex()
            summary = self._scan_records(index, uses_message_indexes=summary is None)
            has_schemas = all(item.schema_id in (0, *summary.schemas) for item in summary.channels.values())
            if not (has_schemas and index.times.keys() <= summary.channels.keys()):  # A skipped chunk defines them.
                summary = self._scan_records(index := ContainerIndex(), uses_message_indexes=False)
        for channel in summary.channels.values():
            schema = summary.schemas.get(channel.schema_id) or records.Schema(id=0, data=b"", encoding="", name="")
            index.channels[channel.id] = Channel(
                channel.topic, schema.name, channel.message_encoding, schema.encoding, schema.data
            )
        return index

    def _read_message_indexes(self, summary: Summary, index: ContainerIndex) -> bool:
        """Fill `index` without decompressing a chunk. Return whether the file's indexes cover all of its messages."""
        chunks = sorted(summary.chunk_indexes, key=lambda chunk: chunk.chunk_start_offset)
        if not all(chunk.message_index_offsets for chunk in chunks):
            return False
        stops = [chunk.chunk_start_offset + chunk.chunk_length for chunk in chunks]
        ranges = [(stop, stop + chunk.message_index_length) for chunk, stop in zip(chunks, stops, strict=True)]
        file = self._file.raw
        parts = file.read_ranges(ranges) if isinstance(file, StoreFile) else starmap(self._read_bytes, ranges)
        for chunk, stop, part in zip(chunks, stops, parts, strict=True):
            index.add_block(chunk.chunk_start_offset, stop, chunk.uncompressed_size, _parse_message_indexes(part))
        message_count = sum(map(len, index.times.values()))
        is_complete = summary.statistics is None or summary.statistics.message_count == message_count
        return message_count > 0 and is_complete and index.times.keys() <= summary.channels.keys()

    def _scan_records(self, index: ContainerIndex, uses_message_indexes: bool) -> Summary:
        """Fill `index` from the data section, up to the first record that is incomplete or corrupt."""
        summary, builder, start = Summary(), BlockBuilder(index), len(_MAGIC)
        try:
            while True:
                opcode, stop = self._locate_record(start)
                if opcode in (Opcode.DATA_END, Opcode.FOOTER):
                    break
                if opcode == 0 or stop > self._size:  # After a power loss, a file can end in zeros.
                    raise EOFError
                if opcode == Opcode.MESSAGE:
                    channel_id, time = self._read_content_prefix(start, stop, _MESSAGE_PREFIX)
                    builder.add_message(channel_id, time, start, stop, stop - start - _RECORD_PREFIX.size)
                elif opcode == Opcode.CHUNK:
                    indexed = self._index_chunk(start, stop, summary) if uses_message_indexes else None
                    times, size = indexed or self._scan_record(start, stop, summary)
                    builder.end_block()
                    index.add_block(start, stop, size, times)
                elif opcode in (Opcode.SCHEMA, Opcode.CHANNEL):
                    self._scan_record(start, stop, summary)
                start = stop
        except OSError:
            raise
        except Exception:  # The decompressors and the record parsers raise many types.
            index.truncation = f"it has no intact record at byte {start:,} of {self._size:,}"
        builder.end_block()
        return summary

    def _locate_record(self, start: int) -> tuple[int, int]:
        """Return the opcode and the end of the record at byte `start`. The opcode is 0 at the end of the file."""
        prefix = self._read_bytes(start, start + _RECORD_PREFIX.size)
        opcode, length = _RECORD_PREFIX.unpack(prefix) if len(prefix) == _RECORD_PREFIX.size else (0, 0)
        return opcode, start + _RECORD_PREFIX.size + length

    def _read_content_prefix(self, start: int, stop: int, prefix: struct.Struct) -> tuple[int, ...]:
        start += _RECORD_PREFIX.size
        return prefix.unpack(self._read_bytes(start, min(stop, start + prefix.size)))

    def _index_chunk(self, start: int, stop: int, summary: Summary) -> tuple[dict[int, list[int]], int] | None:
        """Like `_scan_record`, from the message indexes after the chunk. None if they may be incomplete.

        None also if a channel is unknown, because the chunk then defines it.
        """
        index_stop = stop
        while (record := self._locate_record(index_stop))[0] == Opcode.MESSAGE_INDEX:
            index_stop = record[1]
        if record[0] not in (Opcode.CHUNK, Opcode.DATA_END) or index_stop == stop:
            return None
        times = _parse_message_indexes(self._read_bytes(stop, index_stop))
        if not times.keys() <= summary.channels.keys():
            return None
        return times, self._read_content_prefix(start, stop, _CHUNK_PREFIX)[0]

    def _scan_record(self, start: int, stop: int, summary: Summary) -> tuple[dict[int, list[int]], int]:
        """Add the record's schemas and channels to `summary`. Return its log times by channel, and its size."""
        times, size = defaultdict(list), 0
        for opcode, content in _expand_chunks(self._read_bytes(start, stop)):
            size += len(content)
            if opcode == Opcode.MESSAGE:
                channel_id, time = _MESSAGE_PREFIX.unpack_from(content)
                times[channel_id].append(time)
            elif opcode == Opcode.SCHEMA:
                schema = records.Schema.read(_open_stream(content))
                summary.schemas[schema.id] = schema
            elif opcode == Opcode.CHANNEL:
                channel = records.Channel.read(_open_stream(content))
                summary.channels[channel.id] = channel
        return times, size

"""Segments, the byte ranges in which the nodes keep an upload until it is complete. All functions are pure."""

from collections.abc import Iterable, Sequence
from typing import TypeVar

from xxhash import xxh3_64_intdigest

from coframe.protocol.encoding import Bytes, Count, Message, PositiveCount

Source = TypeVar("Source")


class Segment(Message, frozen=True, order=True, array_like=True):
    """The checksum detects damage, and not forgery. Only the hash of the whole blob authenticates the bytes."""

    start: Count
    size: PositiveCount
    round_number: Count
    checksum: int

    @property
    def end(self) -> int:
        return self.start + self.size

    def has_content(self, data: Bytes) -> bool:
        return describe_segment(self.round_number, self.start, data) == self


def describe_segment(round_number: int, start: int, data: Bytes) -> Segment:
    return Segment(start, len(data), round_number, xxh3_64_intdigest(data, seed=start))


def list_gaps(segments: Iterable[Segment], start: int, end: int) -> list[tuple[int, int]]:
    """Return the start and end of each part of the range from ``start`` to ``end`` that no segment covers."""
    gaps = []
    for segment in sorted(segments):
        if start < min(segment.start, end):
            gaps.append((start, min(segment.start, end)))
        start = max(start, segment.end)
    return [*gaps, (start, end)] if start < end else gaps


def select_prefix(candidates: Sequence[tuple[Source, Segment]]) -> list[tuple[Source, Segment]]:
    """Return segments that cover the longest range from offset 0, in order. Earlier ``candidates`` are preferred."""
    waiting = sorted(range(len(candidates)), key=lambda index: candidates[index][1].start, reverse=True)
    prefix: list[tuple[Source, Segment]] = []
    started: list[int] = []
    while True:
        offset = get_prefix_size(prefix)
        while waiting and candidates[waiting[-1]][1].start <= offset:
            started.append(waiting.pop())
        if not (started := [index for index in started if candidates[index][1].end > offset]):
            return prefix
        prefix.append(candidates[min(started)])


def get_prefix_size(prefix: Sequence[tuple[Source, Segment]]) -> int:
    return prefix[-1][1].end if prefix else 0

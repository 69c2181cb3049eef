"""Joins the consecutive files of a split bag."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import chain, pairwise
from pathlib import Path

from coframe.datasets.discovery import BAG_MODULE, FoundRecording, import_reader
from coframe.datasets.disk_cache import DiskCache, load_or_read
from coframe.datasets.naming import split_words
from coframe.datasets.progress import ProgressLog
from coframe.datasets.reader import LogError
from coframe.datasets.workers import Workers

_EPISODE_WORDS = frozenset(("demo", "ep", "episode", "trial"))

_Span = tuple[int, int] | None


def _get_split_key(found: FoundRecording | None) -> tuple[Path, str] | None:
    """The files of a split bag are in one directory, and their names differ only in digits."""
    if found is None or found.module_name != BAG_MODULE:
        return None
    name = found.paths[0].name.removesuffix(".zstd")  # A killed recorder leaves its last file uncompressed.
    # An episode's number stays in the key, because a simulator can reset between two files without a pause.
    words = pairwise(["", *split_words(name)])
    return found.paths[0].parent, " ".join(word for before, word in words if word.isalpha() or before in _EPISODE_WORDS)


def _mark_split_candidates(recordings: Sequence[FoundRecording]) -> Iterator[tuple[FoundRecording, bool]]:
    keys = [None, *map(_get_split_key, recordings), None]
    for index, found in enumerate(recordings):
        yield found, keys[index + 1] is not None and keys[index + 1] in (keys[index], keys[index + 2])


def _read_time_span(cache: DiskCache | None, candidate: tuple[FoundRecording, bool]) -> _Span:
    found, can_be_split = candidate
    if can_be_split:
        read_time_span: Callable[[], _Span] = partial(
            import_reader("ros.bag", found.paths[0]).read_time_span, found.paths[0]
        )
        with suppress(LogError):  # Indexing the file reports it.
            return load_or_read(cache, found.paths[0], found.iterate_files(), read_time_span, "time span")
    return None


def _is_continuation(previous_span: _Span, span: _Span, gap_ns: int) -> bool:
    if previous_span is None or span is None:
        return False
    # Messages of different topics are written slightly out of order. Two robots' bags overlap far more.
    max_overlap = min(gap_ns, previous_span[1] - previous_span[0]) // 10
    return -max_overlap <= span[0] - previous_span[1] <= gap_ns


def join_split_bags(
    recordings: Sequence[FoundRecording], gap_ns: int, workers: Workers, cache: DiskCache | None
) -> list[FoundRecording]:
    """Join each file of a split bag to the previous one if it starts where that one ends."""
    joined, previous_span = list[FoundRecording](), None
    spans = workers.map_items(partial(_read_time_span, cache), _mark_split_candidates(recordings))
    progress = ProgressLog("finding split bags", total=len(recordings))
    for index, (found, span) in enumerate(zip(recordings, spans, strict=True)):
        if _is_continuation(previous_span, span, gap_ns) and _get_split_key(found) == _get_split_key(joined[-1]):
            joined[-1] = joined[-1]._replace(paths=joined[-1].paths + found.paths)
        else:
            joined.append(found)
        previous_span = span
        progress.report_count(index + 1)
    return joined


def extend_first_file(
    previous: FoundRecording | None,
    found: FoundRecording,
    following: Iterator[FoundRecording],
    gap_ns: int,
    cache: DiskCache | None,
) -> FoundRecording | None:
    """Return the whole bag that starts with the file `found`, or None if that file continues `previous`."""

    def is_joined(first: FoundRecording | None, second: FoundRecording) -> bool:
        if first is None or _get_split_key(first) != _get_split_key(second):
            return False
        return _is_continuation(_read_time_span(cache, (first, True)), _read_time_span(cache, (second, True)), gap_ns)

    if is_joined(previous, found):
        return None
    for first, second in pairwise(chain([found], following)):
        if not is_joined(first, second):
            break
        found = found._replace(paths=found.paths + second.paths)
    return found

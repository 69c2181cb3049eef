"""Finds the entries of a catalog that the patterns of `held_out` name. No recording is opened."""

import fnmatch
import glob
import os
import re
from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import lru_cache, partial
from pathlib import Path
from typing import NamedTuple

from coframe.datasets.catalog import Page
from coframe.datasets.directory_links import DirectoryLinks
from coframe.datasets.store import StorePath

_INDEX_PATTERN = re.compile(r"[\d*?\[\]!-]+", re.ASCII)
_EntryIndices = dict[int, list[int]]  # By the index of the page.


class NamedEntries(NamedTuple):
    """The entries that one pattern names."""

    whole: _EntryIndices  # The pattern matches their path, a directory above them, or their file name's stem.
    containers: _EntryIndices  # The pattern is RECORDING/NAME, and RECORDING matches their path.


def _translate_pattern(pattern: str) -> str:
    return f"(?:{re.escape(pattern)}|{fnmatch.translate(pattern)[:-2]})"  # Without the anchor at the end.


def _build_expressions(pattern: str, root: str) -> tuple[str, str]:
    """Return the regular expressions of the fields of `NamedEntries`, for absolute paths below `root`."""
    start, (recording, _, name) = f"^(?:{re.escape(root.rstrip('/'))}/)?", pattern.rstrip("/").rpartition("/")
    whole = f"{start}{_translate_pattern(pattern.rstrip('/'))}(?:/|$)"
    if not recording:
        stem = _translate_pattern(re.sub(r":\d+$", "", name))
        return rf"{whole}|^.*/(?=[^/]*$){stem}\.[^/]*$", "(?!)"
    return whole, f"{start}{_translate_pattern(recording)}$"


def resolve_links(source: Path, path: Path) -> Path:
    """Return `path` without symbolic links. The result is below `source` if the target is."""
    if isinstance(source, StorePath):
        return path
    real_path, real_source = Path(os.path.realpath(path)), os.path.realpath(source)
    return source / real_path.relative_to(real_source) if real_path.is_relative_to(real_source) else real_path


def list_pattern_forms(pattern: str, source: Path) -> list[str]:
    """Return `pattern`, and also its form without the links before its first wildcard, which a listing may skip."""
    literal = re.sub(r"/?[^/]*[*?\[].*", "", pattern := pattern.rstrip("/"))
    if not literal or isinstance(source, StorePath):
        return [pattern]
    if (target := resolve_links(source, source / literal)) == source / literal:
        return [pattern]
    return [pattern, glob.escape(str(target.absolute())) + pattern.removeprefix(literal)]


def _iterate_paths(source: Path, page: Page, links: DirectoryLinks) -> Iterator[tuple[int, str]]:
    """Yield each entry's index with its absolute path, its resolved path if a directory is a link, and its aliases."""

    @lru_cache(256)
    def has_link(directory: str) -> bool:
        return len(directory) > len(root) and (os.path.islink(directory) or has_link(directory.rpartition("/")[0]))

    list_aliases = lru_cache(256)(partial(links.list_aliases, source))
    root, is_local = str(source.absolute()), not isinstance(source, StorePath)
    for index, (name, is_data_set) in enumerate(zip(page.decode_names(), page.entries["is_data_set"], strict=True)):
        yield index, (path := f"{root}/{name}" if name else root)
        directory = path if is_data_set else path.rpartition("/")[0]
        if is_local and has_link(directory):
            yield index, str(resolve_links(source, source / name).absolute())
        for alias in list_aliases(directory):
            yield index, alias + path.removeprefix(directory)


def find_named_entries(
    pages: Sequence[tuple[Path, Page]], patterns: Sequence[str], links: DirectoryLinks
) -> dict[str, NamedEntries]:
    @lru_cache(1)
    def compile_expressions(root: Path) -> tuple[re.Pattern[str], list[list[re.Pattern[str]]]]:
        pairs = []
        for pattern in patterns:
            expressions = [_build_expressions(form, str(root)) for form in list_pattern_forms(pattern, root)]
            pairs.append([re.compile("|".join(alternatives)) for alternatives in zip(*expressions, strict=True)])
        return re.compile("|".join(item.pattern for pair in pairs for item in pair)), pairs

    named = {pattern: NamedEntries(defaultdict(list), defaultdict(list)) for pattern in patterns}
    for page_index, (source, page) in enumerate(pages if patterns else ()):
        is_recording = len(page.entries) == 1 and page.decode_names() == [""]
        root = source.absolute().parent if is_recording else source.absolute()
        any_pattern, pairs = compile_expressions(root)
        for index, path in (item for item in _iterate_paths(source, page, links) if any_pattern.match(item[1])):
            for entries, (whole, container) in zip(named.values(), pairs, strict=True):
                if (is_whole := whole.match(path)) or container.match(path):
                    indices = (entries.whole if is_whole else entries.containers)[page_index]
                    indices += [index] if indices[-1:] != [index] else []
    return named


def find_named_indices(pattern: str, episode_count: int) -> list[int]:
    """Return the indices of a data set's episodes whose names match `pattern`."""
    if not _INDEX_PATTERN.fullmatch(pattern):
        return []
    if pattern.isdigit():
        return [int(pattern)] if int(pattern) < episode_count else []
    return [*map(int, fnmatch.filter(map(str, range(episode_count)), pattern))]

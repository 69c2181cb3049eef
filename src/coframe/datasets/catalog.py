"""The listing of all logs, in compressed pages that are saved as they are listed. No recording is opened."""

import math
import os
import time
import zlib
from collections.abc import Iterator, Sequence
from copy import copy
from itertools import count
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.datasets.directory_links import DirectoryLinks, Link, find_named_links
from coframe.datasets.discovery import Findings, ListedEntry, iterate_entries
from coframe.datasets.disk_cache import DiskCache, derive_key
from coframe.datasets.progress import ProgressLog
from coframe.datasets.reader import LogError, require_store
from coframe.datasets.store import StorePath

PAGE_ENTRY_COUNT = 4096
# A page ends with a directory, so that it has all files of a split bag, unless it would exceed this.
_MAX_PAGE_ENTRY_COUNT = 16_384
_MAX_PAGE_DURATION_S = 2.0
_MIN_PAGE_EPISODE_COUNT = 2048  # Smaller logs have one page, which is never stored, and so never stale.
ENTRY_TYPE = np.dtype(
    [("episode_count", np.uint32), ("size", np.float32), ("time_s", np.uint32), ("is_data_set", bool)]
)


class Page(NamedTuple):
    started_at_ns: int  # Identifies the pass over the source.
    last_name: str
    encoded_names: bytes
    entries: NDArray[np.void]  # Of ENTRY_TYPE.
    findings: Findings
    is_last: bool

    def decode_names(self) -> list[str]:
        return os.fsdecode(zlib.decompress(self.encoded_names)).split("\0")[: len(self.entries)]


def _list_pages(source: Path, previous: Page | None) -> Iterator[Page]:
    def build_page(is_last: bool) -> Page:
        names = zlib.compress(os.fsencode("\0".join(entry.name for entry in entries)), 1)
        rows = np.array([entry[1:] for entry in entries], ENTRY_TYPE)
        return Page(started_at_ns, entries[-1].name if entries else "", names, rows, findings.pop_findings(), is_last)

    started_at_ns, findings = previous.started_at_ns if previous else time.time_ns(), Findings()
    entries, episode_count, end_time = list[ListedEntry](), 0, time.monotonic() + _MAX_PAGE_DURATION_S
    for entry in iterate_entries(source, findings, previous.last_name if previous else None):
        if episode_count >= _MIN_PAGE_EPISODE_COUNT and (
            len(entries) >= PAGE_ENTRY_COUNT or time.monotonic() > end_time
        ):
            is_boundary = entry.is_data_set or entry.name.rpartition("/")[0] != entries[-1].name.rpartition("/")[0]
            if is_boundary or len(entries) >= _MAX_PAGE_ENTRY_COUNT:
                yield build_page(is_last=False)
                entries, episode_count, end_time = [], 0, time.monotonic() + _MAX_PAGE_DURATION_S
        entries.append(entry)
        episode_count += entry.episode_count
    yield build_page(is_last=True)


class _SourceCatalog:
    """The pages of the latest complete pass over one source, and those of the pass in progress."""

    def __init__(self, source: Path, cache: DiskCache | None) -> None:
        self.source, self._cache = source, cache
        self.complete_pages, self.pending_pages = self._load_pages("complete"), self._load_pages("pending")
        if not (self.complete_pages and self.complete_pages[-1].is_last):
            self.complete_pages = []
        self.is_restored = bool(self.complete_pages)  # No pass of this process has ended.

    def _get_key(self, kind: str, index: int) -> bytes:
        return derive_key("catalog pages", str(self.source.absolute()), kind, index)

    def _load_pages(self, kind: str) -> list[Page]:
        """Return the stored pages that continue each other. Another process can have written later ones."""
        pages: list[Page] = []
        for index in count():
            version = derive_key(pages[-1][:2]) if pages else b""
            if self._cache is None or (page := self._cache.load_value(self._get_key(kind, index), version)) is None:
                break
            pages.append(page)
        return pages

    def _store_page(self, kind: str, pages: Sequence[Page], index: int) -> None:
        if self._cache is not None:
            version = derive_key(pages[index - 1][:2]) if index else b""
            self._cache.store_value(self._get_key(kind, index), version, pages[index])

    def continue_pass(self, end_time: float) -> None:
        """List at least one page, and return after the last one or at `end_time`."""
        pages = list(self.pending_pages)
        progress = ProgressLog("listing the logs", source=str(self.source))
        new_pages = _list_pages(self.source, pages[-1] if pages else None)
        while not (pages and pages[-1].is_last):
            with require_store():
                pages.append(next(new_pages))
            if not pages[-1].is_last:
                self._store_page("pending", pages, len(pages) - 1)
                self.pending_pages = list(pages)
                progress.report_count(sum(len(page.entries) for page in pages))
                if time.monotonic() >= end_time:
                    return
        if self._cache is not None:
            self._cache.delete_value(self._get_key("complete", 0))
            for index in range(len(pages) if len(pages) > 1 else 0):
                self._store_page("complete", pages, index)
            self._cache.delete_value(self._get_key("pending", 0))
        self.complete_pages, self.pending_pages, self.is_restored = pages, [], False


class Catalog:
    """One thread may list while others draw from `list_pages`."""

    def __init__(self, sources: Sequence[Path], cache: DiskCache | None = None, timeout_s: float = math.inf) -> None:
        """List each source that has no stored pages for up to `timeout_s` in all. Raises LogError if none exists."""
        self.sources = tuple(sources)
        self._catalogs = [_SourceCatalog(source, cache) for source in sources]
        self._named_links: dict[tuple[str, ...], list[Link]] = {}  # By the patterns of `held_out`.
        unlisted = [item for item in self._catalogs if not (item.complete_pages or item.pending_pages)]
        self._list_sources(unlisted, timeout_s / len(sources))

    def _list_sources(self, catalogs: Sequence[_SourceCatalog], timeout_s: float) -> None:
        with require_store():
            if not any(source.exists() for source in self.sources):
                raise LogError(f"{self.sources[0]} does not exist")
        for catalog in catalogs:
            catalog.continue_pass(time.monotonic() + timeout_s)

    def list_again(self) -> None:
        """Complete a pass over each source. Until then, the previous pass stays in use."""
        self._list_sources(self._catalogs, math.inf)

    def copy_for_rescan(self) -> "Catalog":
        """Return a catalog whose next pass does not change this one, unless this one still awaits its first pass."""
        if not self.is_complete:
            return self
        catalog = copy(self)
        catalog._catalogs = [copy(item) for item in self._catalogs]
        for item in catalog._catalogs:
            item.pending_pages = item._load_pages("pending")
        return catalog

    @property
    def is_complete(self) -> bool:
        return all(catalog.complete_pages for catalog in self._catalogs)

    @property
    def is_current(self) -> bool:
        """Whether this process has listed every source to its end."""
        return self.is_complete and not any(catalog.is_restored for catalog in self._catalogs)

    def list_pages(self) -> list[tuple[Path, Page]]:
        return [(item.source, page) for item in self._catalogs for page in item.complete_pages or item.pending_pages]

    def list_links(self) -> list[Link]:
        return [link for _, page in self.list_pages() for link in page.findings.links]

    def find_links(self, patterns: tuple[str, ...]) -> DirectoryLinks:
        """A partial or stored listing can lack links, so the directories that `patterns` name are searched once."""
        if not patterns:
            return DirectoryLinks()
        if self.is_current:
            return DirectoryLinks(self.sources, self.list_links())
        if patterns not in self._named_links:
            sources = (source for source in self.sources if not isinstance(source, StorePath) and source.is_dir())
            self._named_links[patterns] = [link for source in sources for link in find_named_links(source, patterns)]
        return DirectoryLinks(self.sources, self.list_links() + self._named_links[patterns])

    def derive_fingerprint(self) -> bytes:
        """Return a value that changes with the name, the size or the time of any entry."""
        return derive_key([zlib.crc32(page.entries.tobytes() + page.encoded_names) for _, page in self.list_pages()])

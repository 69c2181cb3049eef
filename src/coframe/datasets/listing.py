"""Draws the recordings of one batch from the catalog. Small logs are one batch. See journal/lazy-indexing.md."""

import fnmatch
import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from coframe.datasets.catalog import Catalog, Page
from coframe.datasets.directory_links import DirectoryLinks
from coframe.datasets.discovery import (
    BAG_MODULE,
    Findings,
    FoundRecording,
    find_module_name,
    import_reader,
    inspect_file,
)
from coframe.datasets.disk_cache import DiskCache, load_or_read
from coframe.datasets.named_entries import NamedEntries, find_named_entries, find_named_indices
from coframe.datasets.naming import build_sort_key
from coframe.datasets.options import LogOptions, SamplingWeights
from coframe.datasets.progress import ProgressLog
from coframe.datasets.reader import EpisodeSubset, LogError, require_store
from coframe.datasets.split_bags import extend_first_file, join_split_bags
from coframe.datasets.workers import Workers

BATCH_EPISODE_COUNT = 1024
_BATCH_SIZE = 8e9  # In bytes of files. The cost of indexing a bag grows with its size.
_MIN_BATCH_SHARE = 1 / 16  # Of BATCH_EPISODE_COUNT, however large the files are.
_NAMED_SHARE = 1 / 4  # Of a batch: what is added for the episodes that `held_out` names.
_RUN_LENGTH = 16  # Consecutive episodes of a data set share their files.
_ADJACENT_OFFSETS = np.outer((-1, 1), 2 ** np.arange(12)).ravel()  # A recorder's run of episodes can have any length.


@dataclass(frozen=True)
class Listing:
    sources: tuple[Path, ...]
    recordings: Sequence[FoundRecording]  # In the order of their names.
    findings: Findings
    has_all_listed: bool  # It has every episode of the catalog. Otherwise it is a random sample.
    is_listed: bool  # The catalog has every recording of the sources.
    sampled_patterns: frozenset[str] = frozenset()  # Those of `held_out` that name more episodes than were drawn.
    links: DirectoryLinks = field(default_factory=DirectoryLinks)  # Empty unless `held_out` is set.

    @property
    def is_complete(self) -> bool:
        return self.has_all_listed and self.is_listed

    def __str__(self) -> str:
        return ", ".join(map(str, self.sources))

    def find_source(self, path: Path) -> Path:
        return next(source for source in self.sources if path.is_relative_to(source))

    def get_recording_name(self, path: Path) -> str:
        """A name in the first source stays the same if that moves, or changes from a recording to its directory."""
        if (source := self.find_source(path)) != self.sources[0]:
            return str(path.absolute())
        return source.absolute().name if path == source else str(path.relative_to(source))


def _draw_subset(episode_count: int, drawn_count: int, generator: np.random.Generator) -> EpisodeSubset | None:
    """Return runs of episodes, in which each episode has the same probability. None stands for all episodes."""
    if drawn_count >= episode_count:
        return None
    run_length = min(drawn_count, _RUN_LENGTH)
    run_count = -(-episode_count // run_length)  # The last run can be shorter, so one more is drawn.
    runs = generator.choice(run_count, min(run_count, -(-drawn_count // run_length) + 1), replace=False)
    indices = (runs[:, None] * run_length + np.arange(run_length)).ravel()
    indices = indices[indices < episode_count][:drawn_count] + generator.integers(episode_count)
    return EpisodeSubset(episode_count, frozenset((indices % episode_count).tolist()))


def _sort_entries(names: Sequence[str], indices: Sequence[int]) -> list[int]:
    return sorted(indices, key=lambda index: [*map(build_sort_key, names[index].split("/"))])


def _sort_recordings(recordings: Iterable[FoundRecording]) -> list[FoundRecording]:
    return sorted(recordings, key=lambda found: [*map(build_sort_key, found.paths[0].parts)])


def _add_recordings(recordings: Sequence[FoundRecording], added: Sequence[FoundRecording]) -> list[FoundRecording]:
    """Return the union of the episodes. A recording that only `added` has gets the probability 1."""
    merged = {found.paths[0]: found for found in recordings}
    for found in added:
        known = merged.get(found.paths[0], found._replace(probability=1.0))
        first, second = known.subset, found.subset
        subset = first and second and first._replace(remainders=first.remainders | second.remainders)
        merged[found.paths[0]] = known._replace(subset=subset)
    return _sort_recordings(merged.values())


class _Sampler:
    def __init__(self, options: LogOptions, cache: DiskCache | None, generator: np.random.Generator) -> None:
        self._gap_ns, self._cache, self._generator = options.maximum_gap_ms * 10**6, cache, generator
        self.findings = Findings()

    def inspect_entry(self, source: Path, page: Page, name: str, index: int) -> Iterator[FoundRecording]:
        if page.entries["is_data_set"][index]:
            return iter([FoundRecording("lerobot", (source / name,))])
        return inspect_file(source / name, self.findings, self._cache)

    def draw_page(self, source: Path, page: Page, probabilities: NDArray[np.float64]) -> Iterator[FoundRecording]:
        """A split bag is drawn with its first file, so that its probability does not depend on its length."""

        def iterate_files(indices: Sequence[int]) -> Iterator[FoundRecording]:
            return (found for index in indices for found in inspect_file(source / names[index], Findings(), None))

        counts = self._generator.binomial(page.entries["episode_count"], probabilities)
        names, bags_by_directory = page.decode_names() if counts.any() else [], dict[str, list[int]]()
        for index in np.flatnonzero(counts).tolist():
            for found in self.inspect_entry(source, page, names[index], index):
                subset = _draw_subset(int(page.entries["episode_count"][index]), int(counts[index]), self._generator)
                drawn: FoundRecording | None = found._replace(subset=subset, probability=float(probabilities[index]))
                if drawn and found.module_name == BAG_MODULE:
                    if (directory := names[index].rpartition("/")[0]) not in bags_by_directory:
                        bags = [
                            position
                            for position, name in enumerate(names)
                            if name.rpartition("/")[0] == directory and find_module_name(name) == BAG_MODULE
                        ]
                        bags_by_directory[directory] = _sort_entries(names, bags)
                    position = (bags := bags_by_directory[directory]).index(index)
                    previous = next(iterate_files(bags[:position][::-1]), None)
                    following = iterate_files(bags[position + 1 :])
                    drawn = extend_first_file(previous, drawn, following, self._gap_ns, self._cache)
                yield from filter(None, [drawn])

    def _count_episodes(self, found: FoundRecording) -> int:
        """The listing does not show how many episodes an HDF5 file has."""
        if found.module_name == "hdf5":
            with suppress(LogError):  # Indexing the file reports it.
                count_episodes = partial(import_reader("hdf5", found.paths[0]).count_episodes, found.paths[0])
                return int(load_or_read(self._cache, found.paths[0], found.paths, count_episodes, "episode count"))
        return 1

    def thin_files(self, recordings: Sequence[FoundRecording], max_count: float) -> list[FoundRecording] | None:
        """Return about `max_count` of the episodes of HDF5 files, or None if they have fewer than twice as many."""
        progress, counts = ProgressLog("counting episodes", total=len(recordings)), []
        for found in recordings:
            counts.append(self._count_episodes(found))
            progress.report_count(len(counts))
        if sum(counts) <= 2 * max(max_count, len(recordings)):
            return None
        thinned, share = [], max_count / sum(counts)
        for found, episode_count in zip(recordings, counts, strict=True):
            if episode_count == 1:
                thinned.append(found)
            elif drawn_count := int(self._generator.binomial(episode_count, share)):
                subset = _draw_subset(episode_count, drawn_count, self._generator)
                thinned.append(found._replace(subset=subset, probability=found.probability * share))
        return thinned


class _NamedSampler(_Sampler):
    """Draws the episodes that `held_out` names: all of a pattern, or about `max_count` of them."""

    def __init__(
        self,
        options: LogOptions,
        cache: DiskCache | None,
        generator: np.random.Generator,
        pages: Sequence[tuple[Path, Page]],
        max_count: float,
    ) -> None:
        super().__init__(options, cache, generator)
        self._pages, self._patterns = pages, list(dict.fromkeys(map(str, options.held_out)))
        self._max_count = max(max_count / len(self._patterns), min(max_count, _RUN_LENGTH))
        self._episode_names: dict[Path, list[str]] = {}
        self.sampled_patterns: set[str] = set()

    def _draw_entries(self, indices_by_page: Mapping[int, Sequence[int]]) -> tuple[list[FoundRecording], bool]:
        """Also return whether the result is a sample."""
        items = [(*self._pages[page_index], indices) for page_index, indices in indices_by_page.items()]
        episode_count = sum(int(page.entries["episode_count"][indices].sum()) for _, page, indices in items)
        recordings = list[FoundRecording]()
        for source, page, indices in items:
            probabilities = np.zeros(len(page.entries))
            probabilities[indices] = min(1, self._max_count / max(episode_count, 1))
            recordings += self.draw_page(source, page, probabilities)
        return recordings, episode_count > self._max_count

    def _list_episode_names(self, path: Path) -> list[str]:
        if path not in self._episode_names:
            self._episode_names[path] = []
            with suppress(LogError):  # Indexing the file reports it.
                list_names = partial(import_reader("hdf5", path).list_episode_names, path)
                self._episode_names[path] = load_or_read(self._cache, path, [path], list_names, "episode names")
        return self._episode_names[path]

    def _draw_contained_episodes(
        self, pattern: str, entries: NamedEntries, drawn: Sequence[FoundRecording]
    ) -> list[FoundRecording]:
        """A name without a recording is looked up in all data sets, and in the HDF5 files of `drawn`."""
        recording, _, name = pattern.rstrip("/").rpartition("/")
        episodes, files = list[tuple[str, Path, int, int]](), dict[int, Sequence[int]]()
        for page_index, (source, page) in enumerate(self._pages):
            is_data_set = page.entries["is_data_set"]
            indices = entries.containers.get(page_index, []) if recording else np.flatnonzero(is_data_set).tolist()
            files[page_index] = [index for index in indices if not is_data_set[index]]
            names = page.decode_names() if indices else []
            for index in (index for index in indices if is_data_set[index]):
                count, path = int(page.entries["episode_count"][index]), source / names[index]
                episodes += [("lerobot", path, count, position) for position in find_named_indices(name, count)]
        drawn, is_sample = self._draw_entries(files) if recording else (drawn, False)
        for path in (found.paths[0] for found in drawn if found.module_name == "hdf5"):
            matches = {name, *fnmatch.filter(names := self._list_episode_names(path), name)}
            episodes += [("hdf5", path, len(names), index) for index, item in enumerate(names) if item in matches]
        if len(episodes) > self._max_count or (is_sample and episodes):
            self.sampled_patterns.add(pattern)
        chosen = (episodes[index] for index in self._generator.permutation(len(episodes))[: math.ceil(self._max_count)])
        return [
            FoundRecording(module_name, (path,), EpisodeSubset(count, frozenset([index])))
            for module_name, path, count, index in chosen
        ]

    def draw_episodes(self, drawn: Sequence[FoundRecording], links: DirectoryLinks) -> list[FoundRecording]:
        """`drawn` has the other recordings of the batch."""
        recordings = list[FoundRecording]()
        for pattern, entries in find_named_entries(self._pages, self._patterns, links).items():
            whole, is_sample = self._draw_entries(entries.whole)
            thinned = self.thin_files(whole, self._max_count)
            if is_sample or thinned is not None:
                self.sampled_patterns.add(pattern)
            recordings += whole if thinned is None else thinned
            recordings += self._draw_contained_episodes(pattern, entries, drawn)
        return recordings


def list_adjacent_recordings(
    catalog: Catalog, origins: Sequence[tuple[FoundRecording, int | None]], options: LogOptions, cache: DiskCache | None
) -> list[FoundRecording]:
    """Return the episodes at `_ADJACENT_OFFSETS` from each origin in its page, and a sample of large HDF5 files.

    An origin is a drawn recording, and the index of an episode if that recording is a data set.
    """
    sampler, recordings = _Sampler(options, cache, np.random.default_rng(0)), list[FoundRecording]()
    for source, page in catalog.list_pages():
        names, counts = page.decode_names(), page.entries["episode_count"].astype(np.int64)
        starts = np.append(0, np.cumsum(counts))
        for origin, episode_index in origins:
            if not (path := origin.paths[0]).is_relative_to(source):
                continue
            if (name := "" if path == source else str(path.relative_to(source))) not in names:
                continue
            offsets = np.append(_ADJACENT_OFFSETS, 0) if origin.subset else _ADJACENT_OFFSETS
            positions = starts[names.index(name)] + (episode_index or 0) + offsets
            for position in positions[(positions >= 0) & (positions < starts[-1])].tolist():
                index = int(np.searchsorted(starts, position, side="right")) - 1
                subset = EpisodeSubset(int(counts[index]), frozenset([position - int(starts[index])]))
                for found in sampler.inspect_entry(source, page, names[index], index):
                    recordings.append(found._replace(subset=subset) if found.module_name == "lerobot" else found)
    recordings = _add_recordings([], recordings)
    return sampler.thin_files(recordings, len(_ADJACENT_OFFSETS) * len(origins)) or recordings


def draw_listing(
    catalog: Catalog,
    options: LogOptions,
    generator: np.random.Generator,
    scale: float = math.inf,
    *,
    weights: SamplingWeights | None = None,
    cache: DiskCache | None = None,
    workers: Workers | None = None,
    finds_held_out: bool = False,
) -> Listing:
    """Return about `scale` * BATCH_EPISODE_COUNT random episodes, or all if the logs have no more.

    With `finds_held_out`, the episodes that the option `held_out` names are added, or a sample of them.
    Half of the draw is uniform, so that no weight leaves a batch too few episodes. `EpisodeBatch` corrects for that.
    """

    def compute_weights(source: Path, page: Page) -> NDArray[np.float64]:
        return (weights or SamplingWeights()).compute_weights(source, newest_time_s - page.entries["time_s"])

    is_listed, pages, sampler = catalog.is_complete, catalog.list_pages(), _Sampler(options, cache, generator)
    links = catalog.find_links(tuple(map(str, options.held_out)))
    episode_count = sum(int(page.entries["episode_count"].sum()) for _, page in pages)
    total_size = sum(float(page.entries["size"].sum()) for _, page in pages)
    affordable_count = max(_MIN_BATCH_SHARE * BATCH_EPISODE_COUNT, _BATCH_SIZE * episode_count / max(total_size, 1))
    drawn_count, recordings = scale * min(BATCH_EPISODE_COUNT, affordable_count), list[FoundRecording]()
    for _, page in pages:
        sampler.findings.add_findings(page.findings)
    with require_store():
        if has_all := episode_count <= drawn_count:
            for source, page in pages:
                names = page.decode_names()
                for index in range(len(names)):
                    recordings += sampler.inspect_entry(source, page, names[index], index)
        else:
            newest_time_s = float(max(page.entries["time_s"].max(initial=0) for _, page in pages))
            total_weight = sum(compute_weights(*item) @ item[1].entries["episode_count"] for item in pages)
            progress = ProgressLog("drawing recordings", total=len(pages))
            for page_index, (source, page) in enumerate(pages):
                shares = (compute_weights(source, page) / total_weight + 1 / episode_count) / 2
                recordings += sampler.draw_page(source, page, (drawn_count * shares).clip(max=1))
                progress.report_count(page_index + 1)
        recordings = _sort_recordings(recordings)
        if has_all:
            recordings = join_split_bags(recordings, options.maximum_gap_ms * 10**6, workers or Workers(), cache)
        thinned = None if math.isinf(scale) else sampler.thin_files(recordings, scale * BATCH_EPISODE_COUNT)
        drawn, sampled_patterns = recordings, frozenset[str]()
        if thinned is not None:
            recordings, has_all = thinned, False
        if finds_held_out and options.held_out and not has_all:
            named_sampler = _NamedSampler(options, cache, generator, pages, _NAMED_SHARE * drawn_count)
            recordings = _add_recordings(recordings, named_sampler.draw_episodes(drawn, links))
            sampled_patterns = frozenset(named_sampler.sampled_patterns)
    return Listing(catalog.sources, recordings, sampler.findings, has_all, is_listed, sampled_patterns, links)

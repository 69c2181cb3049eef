"""An opened set of logs: its episodes, with the same named columns for all of them."""

import re
from collections.abc import Callable, Iterator, Mapping, Sequence, Set
from dataclasses import dataclass, replace
from fnmatch import fnmatchcase
from functools import cache, partial
from itertools import chain, product, starmap
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.datasets.discovery import Findings
from coframe.datasets.disk_cache import DiskCache
from coframe.datasets.episode_table import EpisodeTable, IndexedEpisode
from coframe.datasets.listing import Listing
from coframe.datasets.named_entries import list_pattern_forms, resolve_links
from coframe.datasets.naming import find_counterparts
from coframe.datasets.options import LogOptions
from coframe.datasets.reader import Columns, Frame, LogError, Values, Vectors, require_store
from coframe.datasets.selection import InputGroup, InputSelection
from coframe.datasets.store import parse_source
from coframe.datasets.workers import Workers
from coframe.model.stem import resize_frames

_FRAMES_PER_CHECK = 1024


def _select_columns(values: Values, stored: tuple[str, ...], names: tuple[str, ...], scale: dict[str, float]) -> Values:
    indices: dict[str | None, int] = {name: index for index, name in enumerate(stored)}
    factors = [get_column_factor(name, scale) for name in names]
    return np.asarray(values[:, [indices[name] for name in find_counterparts(names, stored)]] * factors)


def get_column_factor(name: str, scale: Mapping[str, float]) -> float:
    """Return the factor of the last pattern in `scale` that matches the column `name`."""
    return next((scale[key] for key in reversed(list(scale)) if is_match(name, key)), 1.0)


def is_match(name: str, pattern: str) -> bool:
    return name == pattern or fnmatchcase(name, pattern)


class _VectorFormat(NamedTuple):
    """The part of `Logs` that a worker process needs."""

    action_names: tuple[str, ...]
    state_names: tuple[str, ...]
    options: LogOptions

    def read_vectors(self, episode: IndexedEpisode, frames: range) -> Vectors:
        source = episode.source
        times_s, actions, states = source.reader.read_vectors(episode.location, frames)
        actions = _select_columns(actions, source.action_names, self.action_names, self.options.action_scale)
        states = _select_columns(states, source.state_names, self.state_names, self.options.state_scale)
        for kind, values, names in (("action", actions, self.action_names), ("state", states, self.state_names)):
            for row, column in np.argwhere(~np.isfinite(values))[:1]:
                raise LogError(
                    f"{episode.path}: the {kind} {names[column]} is NaN or infinite at frame {frames[row]} "
                    f"of episode {episode.name}, expected a finite value"
                )
        for row in np.flatnonzero(~(np.diff(times_s) > 0))[:1]:
            raise LogError(
                f"{episode.path}: frames {frames[row]} and {frames[row + 1]} of episode {episode.name} have the "
                f"timestamps {times_s[row]} and {times_s[row + 1]}, expected ascending times"
            )
        return Vectors(times_s, actions, states)


def _check_episode(
    vector_format: _VectorFormat, camera_count: int, check_all_frames: bool, episode: IndexedEpisode
) -> str | None:
    """Return why the episode is unreadable, or None."""
    frames = range(episode.frame_count)
    if check_all_frames:
        ranges = [frames[start : start + _FRAMES_PER_CHECK] for start in frames[::_FRAMES_PER_CHECK]]
    else:
        ranges = [frames[:1], frames[-1:]][: len(frames)]
    with require_store():
        try:
            for checked_frames in ranges:
                vector_format.read_vectors(episode, checked_frames)
            for camera_index in range(camera_count):
                episode.source.reader.read_images(episode.location, camera_index, ranges, lambda _: None)
        except LogError as error:
            return str(error)
    return None


@dataclass(frozen=True)
class Logs:
    listing: Listing
    options: LogOptions
    format: str
    cameras: list[str]  # All cameras of the logs.
    alternative_cameras: Sequence[str]  # Those that are in one recording with the selected cameras.
    selected_cameras: tuple[str, ...]
    actions: Columns
    states: Columns
    episodes: EpisodeTable
    findings: Findings
    required_selection: InputSelection  # What `open_logs` was given.
    selection: InputSelection  # The keys of `episodes`.
    groups: Sequence[InputGroup]  # Also of the recordings that are left out.
    ambiguities: Sequence[str]  # Why recordings that are left out could be the intended ones, and the deciding option.
    has_column_choice: bool = False  # Some recording is left out, and lacks one of the columns.
    index_cache: DiskCache | None = None  # For indexing the same path with other options.
    incomplete_names: frozenset[tuple[str, str]] = frozenset()  # The (kind, name) of `Recording.incomplete_columns`.

    @property
    def path(self) -> Path:
        """The first source."""
        return self.listing.sources[0]

    @property
    def action_width(self) -> int:
        return len(self.actions.names)

    @property
    def episode_count(self) -> int:
        return len(self.episodes)

    @property
    def transition_count(self) -> int:
        """The number of pairs of consecutive frames within episodes."""
        return int((self.episodes.frame_counts - 1).clip(min=0).sum())

    @property
    def unreadable(self) -> list[str]:
        return self.findings.unreadable

    @property
    def missing_episode_count(self) -> int:
        return len(self.findings.missing)

    @property
    def dropped_frame_count(self) -> int:
        return self.findings.dropped_frames.total()

    @property
    def frame_period_s(self) -> float | None:
        """The upper median over the frames that have times, or None if none has."""
        has_times = ~np.isnan(self.episodes.frame_periods_s)
        periods, counts = self.episodes.frame_periods_s[has_times], self.episodes.frame_counts[has_times].clip(min=1)
        return -float(np.quantile(-periods, 0.5, weights=counts, method="inverted_cdf")) if len(periods) else None

    @property
    def _vector_format(self) -> _VectorFormat:
        return _VectorFormat(self.actions.names, self.states.names, self.options)

    def find_named_episodes(self, patterns: Sequence[str | int]) -> tuple[dict[str, list[int]], list[str]]:
        """Return the indices of the episodes that each of `patterns` names, and the patterns that name none.

        A pattern matches an episode's name, RECORDING/NAME, or the path of the recording or of a directory above it,
        as listed, without symbolic links, or through any link.
        """
        indices, match_patterns = {str(pattern): list[int]() for pattern in patterns}, self.create_matcher(patterns)
        for index, episode in enumerate(self.episodes if patterns else ()):
            episode_names = {episode.name, re.sub(r"(:\d+)?(@\d+)?$", "", episode.name)}  # Also that of a whole bag.
            for pattern in match_patterns(parse_source(episode.path), episode_names):
                indices[pattern].append(index)
        return indices, sorted(pattern for pattern, named_indices in indices.items() if not named_indices)

    def create_matcher(self, patterns: Sequence[str | int]) -> Callable[[Path, Set[str]], Iterator[str]]:
        """Return a function that yields those of `patterns` that name a recording's path, or one of its episodes."""

        def match_patterns(listed_path: Path, episode_names: Set[str]) -> Iterator[str]:
            source, names, target_names = self.listing.find_source(listed_path), set(episode_names), set[str]()
            aliases = self.listing.links.list_aliases(source, str(listed_path))
            aliases += [f"{item}/{listed_path.name}" for item in list_aliases(source, str(listed_path.parent))]
            alias_paths = (source / Path(alias).relative_to(source.absolute()) for alias in aliases)
            for path in {listed_path, resolve_links(source, listed_path), *alias_paths}:
                if not path.is_relative_to(source):  # Only a resolved pattern is compared with such a target.
                    target_names = {*map(str, (path, *path.parents, *(path / name for name in episode_names)))}
                    continue
                recording = Path(source.absolute().name if path == source else path.relative_to(source))
                paths = [recording, *recording.parents[:-1], *(recording / name for name in episode_names)]
                names |= {str(root / item) for item in paths for root in (Path(), source.absolute())}
            for pattern in dict.fromkeys(map(str, patterns)):
                forms = list_forms(pattern, source)
                if any(starmap(is_match, chain(product(names, forms), product(target_names, forms[1:])))):
                    yield pattern

        list_forms, list_aliases = cache(list_pattern_forms), cache(self.listing.links.list_aliases)
        return match_patterns

    def read_vectors(self, episode: IndexedEpisode, frames: range) -> Vectors:
        """Return finite values, scaled, in the order of `actions.names` and `states.names`."""
        return self._vector_format.read_vectors(episode, frames)

    def read_images(
        self,
        episode: IndexedEpisode,
        frames: range,
        frame_size: tuple[int, int],
        on_frame: Callable[[], object] | None = None,
    ) -> NDArray[np.uint8]:
        """Return [camera, frame, height, width, 3]. Each frame is resized as it is decoded."""
        images: list[Frame] = []

        def add_image(frame: Frame) -> None:
            if on_frame is not None:
                on_frame()
            images.append(resize_frames(frame, *frame_size))

        for camera_index in range(len(self.selected_cameras)):
            episode.source.reader.read_images(episode.location, camera_index, [frames], add_image)
        if len(images) != (expected_count := len(self.selected_cameras) * len(frames)):
            raise LogError(
                f"{episode.path}: frames {frames.start} to {frames.stop - 1} of episode {episode.name} "
                f"gave {len(images)} images, expected {expected_count}"
            )
        return np.stack(images).reshape(-1, len(frames), *frame_size, 3)

    def read_frames(
        self, episode: IndexedEpisode, start: int, stop: int, frame_size: tuple[int, int]
    ) -> tuple[NDArray[np.uint8], Values]:
        """Return frames `start` to `stop` - 1, with the cameras one above the other, and the action after each."""
        frames = range(start, stop)
        images = self.read_images(episode, frames, frame_size)
        return np.concatenate(list(images), axis=1), self.read_vectors(episode, frames).actions

    def exclude_unreadable(
        self, check_all_frames: bool, on_progress: Callable[[int, int], None], workers: Workers
    ) -> "Logs":
        """Decode the first and last frame of each episode, or all of them, and move failures to `unreadable`."""
        is_readable, unreadable = np.ones(self.episode_count, bool), list(self.unreadable)
        check_episode = partial(_check_episode, self._vector_format, len(self.selected_cameras), check_all_frames)
        for index, problem in enumerate(workers.map_items(check_episode, self.episodes)):
            if problem is not None:
                is_readable[index] = False
                unreadable.append(problem)
            on_progress(index + 1, self.episode_count)
        findings = replace(self.findings, unreadable=unreadable)
        return replace(self, episodes=self.episodes[is_readable], findings=findings)

"""Find the recordings below a path and index their episodes. Indexing decodes no frame."""

import importlib
import os
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from fnmatch import fnmatchcase
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from coframe.model.stem import resize_frames
from coframe.site.logs.reader import Actions, ChoiceError, LogEpisode, LogError, LogOptions, Recording

_READER_MODULES = {".hdf5": "hdf5", ".h5": "hdf5", ".mcap": "mcap_files"}
_FRAMES_PER_CHECK = 1024


@dataclass(frozen=True)
class Logs:
    """The index of a site's logs. `missing` and `unreadable` hold one message for each episode or file left out."""

    path: Path
    options: LogOptions
    format: str
    cameras: list[str]
    camera: str
    action: str
    action_width: int
    episodes: list[LogEpisode]
    missing: list[str]
    unreadable: list[str]

    @property
    def episode_count(self) -> int:
        return len(self.episodes)

    @property
    def transition_count(self) -> int:
        """The number of pairs of consecutive frames within episodes."""
        return sum(max(0, episode.frame_count - 1) for episode in self.episodes)

    @property
    def missing_episode_count(self) -> int:
        return len(self.missing)

    def read_frames(
        self,
        episode: LogEpisode,
        start: int,
        stop: int,
        frame_size: tuple[int, int],
        on_frame: Callable[[], object] | None = None,
    ) -> tuple[NDArray[np.uint8], Actions]:
        """Return frames `start` to `stop` - 1, resized as they are decoded, and the action taken at each."""
        frames: list[NDArray[np.uint8]] = []

        def handle_frame(frame: NDArray[np.uint8]) -> None:
            if on_frame is not None:
                on_frame()
            frames.append(resize_frames(frame, *frame_size))

        actions = episode.read(start, stop, handle_frame)
        location = f"{episode.path}: frames {start} to {stop - 1} of episode {episode.name}"
        if len(frames) != stop - start or actions.shape != (stop - start, self.action_width):
            raise LogError(
                f"{location} gave {len(frames)} frames and actions of shape {actions.shape}, "
                f"expected {(stop - start, self.action_width)}"
            )
        if not np.isfinite(actions).all():
            raise LogError(f"{location} have an action that is NaN or infinite, expected finite values")
        return np.stack(frames), actions

    def exclude_unreadable(self, check_all_frames: bool, on_progress: Callable[[int, int], None]) -> "Logs":
        """Decode the first and last frame of each episode, or all of them, and move failures to `unreadable`."""
        episodes, unreadable = [], list(self.unreadable)
        for index, episode in enumerate(self.episodes):
            count, length = episode.frame_count, _FRAMES_PER_CHECK if check_all_frames else 1
            try:
                for start in range(0, count, length if check_all_frames else max(1, count - 1)):
                    self.read_frames(episode, start, min(start + length, count), (1, 1))
                episodes.append(episode)
            except LogError as error:
                unreadable.append(str(error))
            on_progress(index + 1, self.episode_count)
        return replace(self, episodes=episodes, unreadable=unreadable)


def _find_recordings(path: Path, visited: set[Path], unreadable: list[str]) -> Iterator[tuple[str, Path]]:
    """Yield (reader module, path) in recording order, following each symbolic link to a directory once.

    Adds a message to `unreadable` for each directory that cannot be listed.
    """
    try:
        if not path.is_dir():
            if module := _READER_MODULES.get(path.suffix.lower()):
                yield module, path
        elif (resolved := path.resolve()) not in visited:
            visited.add(resolved)
            if os.path.isfile(path / "meta" / "info.json"):
                yield "lerobot", path
                return
            for child in sorted(path.iterdir(), key=lambda child: (len(child.name), child.name)):
                if not child.name.startswith(".") and child.name != "lost+found":
                    yield from _find_recordings(child, visited, unreadable)
    except OSError as error:
        unreadable.append(f"{path}: {error.strerror}")


def _index_recording(module_name: str, path: Path, options: LogOptions, allow_any_camera: bool) -> Recording:
    try:
        module = importlib.import_module(f"coframe.site.logs.{module_name}")
    except ModuleNotFoundError as error:
        advice = "run pip install '.[logs]' in the Coframe checkout"
        raise LogError(f"reading {path} needs the package {error.name}; {advice}") from error
    recording: Recording = module.index_recording(path, options, allow_any_camera)
    return recording


def _describe_keys(recording: Recording) -> str:
    return f"camera {recording.camera} and action {recording.action} of width {recording.action_width}"


def open_logs(path: Path, options: LogOptions | None = None, *, allow_any_camera: bool = False) -> Logs:
    """Index a LeRobot data set, an HDF5 or MCAP file, or a directory tree of those.

    Raises LogError if no episode is readable. With `allow_any_camera`, the first of several cameras is the default.
    """
    options = options or LogOptions()
    if not path.exists():
        raise LogError(f"{path} does not exist")
    recordings: dict[Path, Recording] = {}
    unreadable: list[str] = []
    episodes, missing, matched_patterns = [], [], set()

    def is_selected(name: str) -> bool:
        patterns = {pattern for pattern in options.episodes if fnmatchcase(name, str(pattern))}
        matched_patterns.update(patterns)
        return bool(patterns) or not options.episodes

    for module_name, recording_path in _find_recordings(path, set(), unreadable):
        try:
            recordings[recording_path] = _index_recording(module_name, recording_path, options, allow_any_camera)
        except ChoiceError:
            raise
        except LogError as error:
            unreadable.append(str(error))
    if not recordings:
        expected = "a LeRobot data set (meta/info.json), or .hdf5, .h5 or .mcap files"
        raise LogError(unreadable[0] if unreadable else f"{path} has no logs, expected {expected}")

    [(common_keys, _)] = Counter(map(_describe_keys, recordings.values())).most_common(1)
    for recording_path, recording in recordings.items():
        selected = [episode for episode in recording.episodes if is_selected(episode.name)]
        missing += [message for name, message in recording.missing if is_selected(name)]
        unreadable += [message for name, message in recording.unreadable if is_selected(name)]
        if _describe_keys(recording) == common_keys:
            episodes += selected
        elif selected:
            unreadable.append(f"{recording_path} has {_describe_keys(recording)}, expected {common_keys} as elsewhere")
    if unmatched := [str(pattern) for pattern in options.episodes if pattern not in matched_patterns]:
        names = [episode.name for recording in recordings.values() for episode in recording.episodes]
        raise LogError(f"{path} has no episode {', '.join(unmatched)}; its first episodes are: {', '.join(names[:20])}")
    if not episodes:
        raise LogError(f"{path} has no readable episode" + "".join(f": {item}" for item in (unreadable + missing)[:1]))
    common = next(recording for recording in recordings.values() if _describe_keys(recording) == common_keys)
    formats = ", ".join(sorted({recording.format for recording in recordings.values()}))
    cameras = list(dict.fromkeys(camera for recording in recordings.values() for camera in recording.cameras))
    return Logs(
        path,
        options,
        formats,
        cameras,
        common.camera,
        common.action,
        common.action_width,
        episodes,
        missing,
        unreadable,
    )

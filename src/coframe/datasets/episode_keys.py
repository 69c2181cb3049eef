"""Hashes that recognize an episode after its files were renamed, copied or renumbered."""

from collections.abc import Mapping, Set
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.datasets.disk_cache import DiskCache, derive_key
from coframe.datasets.episode_table import EpisodeTable, IndexedEpisode
from coframe.datasets.progress import ProgressLog
from coframe.datasets.reader import BagReader, Frame, LogError, TrimmingReader, Values, require_store
from coframe.protocol.encoding import derive_bytes

EpisodeKeys = NDArray[np.uint64]
NO_KEYS: EpisodeKeys = np.empty(0, np.uint64)

_HASHED_ROW_COUNT = 16
_PREFIX_ROW_COUNTS = (64, 256, 1024)  # A growing recording keeps its first rows.
_MIN_DISTINCT_ROW_COUNT = 48
_MIN_CHANGE_COUNT = 16  # Discrete actions have few distinct rows, but the frames at which they change identify them.
_EPISODES_PER_BATCH = 256  # Bounds the memory of the pending reads.


def _derive_key(domain: str, *parts: bytes) -> int:
    return int.from_bytes(derive_bytes(domain, *parts, length=8), "little")


def _encode_actions(actions: Values, precision: type[np.floating] = np.float32) -> bytes:
    """Round as a conversion to another format does, so that such a copy has its original's keys."""
    with np.errstate(over="ignore"):
        return actions.astype(precision).astype(np.float64).tobytes()


def combine_keys(domain: str, keys: EpisodeKeys, other: EpisodeKeys | bytes) -> EpisodeKeys:
    others = [other] * len(keys) if isinstance(other, bytes) else (key.tobytes() for key in other)
    combined = (_derive_key(domain, key.tobytes(), part) for key, part in zip(keys, others, strict=True))
    return np.fromiter(combined, np.uint64, len(keys))


def get_modification_time(episode: IndexedEpisode) -> float:
    with suppress(OSError, IndexError):
        return episode.source.reader.list_files(episode.location)[-1].stat().st_mtime_ns / 1e9
    return 0.0


def compute_version_keys(episodes: EpisodeTable) -> EpisodeKeys:
    """Hash each episode's id with the state of its files. No file is opened."""
    versions = (ascii(episode.source.reader.describe_version(episode.location)).encode() for episode in episodes)
    keys = (
        _derive_key("episode version", id_.tobytes(), text) for id_, text in zip(episodes.ids, versions, strict=True)
    )
    return np.fromiter(keys, np.uint64, len(episodes))


class ContentKeys(NamedTuple):
    prefix: int  # Of the actions up to where they have varied, and of the first and the last of those frames.
    actions: int  # Of those actions alone.
    rounded_actions: int  # The same in float16.
    start: int  # Of the first frame and 16 actions, which distinct episodes can share. Release 0.3.0 stored this.
    has_varied_start: bool
    has_varied_actions: bool
    short: int = 0  # Of the first frame and all actions, if `prefix` covers them all and so changes with growth.
    earlier_short: int = 0  # `short` of the longest known episode that this one continues.
    earlier_prefix: int = 0  # `prefix` of this episode at that length.


CONTENT_KEYS_TYPE = np.dtype([(name, np.uint64) for name in ContentKeys._fields])


def compute_frame_key(reader: BagReader, log_time: int) -> int:
    """Hash the first camera's frame at `log_time` with that time. Raises LogError if it is absent or unreadable."""
    return _derive_key("bag frame", str(log_time).encode(), reader.read_frame(log_time).tobytes())


def _read_actions(episode: IndexedEpisode, frames: range) -> Values:
    """Omit a bag's columns without a value, so that a column that starts later does not change earlier keys."""
    actions = episode.source.reader.read_vectors(episode.location, frames).actions
    return actions[:, ~np.isnan(actions).all(axis=0)] if isinstance(episode.source.reader, BagReader) else actions


def _read_untrimmed_start(episode: IndexedEpisode) -> tuple[Values, list[Frame]] | None:
    """Return the first actions and the first frame that release 0.3.0 hashed, if the episode now starts later."""
    if not isinstance(episode.source.reader, TrimmingReader):
        return None
    reader, location, trimmed_count = episode.source.reader.get_untrimmed_start(episode.location)
    if not trimmed_count:
        return None
    images: list[Frame] = []
    reader.read_images(location, 0, [range(1)], images.append)
    return reader.read_vectors(location, range(trimmed_count + episode.frame_count)[:_HASHED_ROW_COUNT]).actions, images


def _compute_content_key(
    episode: IndexedEpisode, episode_id: int, short_keys: Mapping[int, Set[int]]
) -> ContentKeys | LogError:
    reader, frames = episode.source.reader, range(episode.frame_count)
    images: list[Frame] = []
    if not frames:
        return ContentKeys(episode_id, episode_id, episode_id, episode_id, False, False)
    try:
        actions = _read_actions(episode, frames[:_HASHED_ROW_COUNT])
        reader.read_images(episode.location, 0, [frames[:1]], images.append)
        first_actions, first_images = _read_untrimmed_start(episode) or (actions, images)
    except LogError as error:
        return error
    start_key = _derive_key("episode content", first_actions.tobytes(), *(image.tobytes() for image in first_images))
    with suppress(LogError):  # Damage further on costs only its clips.
        for row_count in _PREFIX_ROW_COUNTS:
            actions = _read_actions(episode, frames[:row_count])
            if row_count >= len(frames) or len(np.unique(actions, axis=0)) >= _MIN_DISTINCT_ROW_COUNT:
                break
        reader.read_images(episode.location, 0, [frames[len(actions) - 1 : len(actions)]], images.append)
    prefix_key = _derive_key("episode prefix", actions.tobytes(), *(image.tobytes() for image in images))
    has_varied_start = len(np.unique(first_actions, axis=0)) == len(first_actions)
    has_varied_actions = int((actions[1:] != actions[:-1]).any(axis=1).sum()) >= _MIN_CHANGE_COUNT
    actions_key = _derive_key("episode actions", _encode_actions(actions))
    rounded_key = _derive_key("episode actions", _encode_actions(actions, np.float16))
    frame_digest = derive_bytes("first frame", *(image.tobytes() for image in images[:1]), length=8)
    short_key = _derive_key("short episode", frame_digest, actions.tobytes()) if len(actions) == len(frames) else 0
    keys = ContentKeys(prefix_key, actions_key, rounded_key, start_key, has_varied_start, has_varied_actions, short_key)
    for row_count in sorted((count for count in short_keys if count < len(actions)), reverse=True):
        earlier_actions, earlier_images = actions[:row_count].tobytes(), images[:1]
        if (earlier_key := _derive_key("short episode", frame_digest, earlier_actions)) in short_keys[row_count]:
            with suppress(LogError):
                reader.read_images(episode.location, 0, [frames[row_count - 1 : row_count]], earlier_images.append)
                prefix_key = _derive_key(
                    "episode prefix", earlier_actions, *(item.tobytes() for item in earlier_images)
                )
                return keys._replace(earlier_short=earlier_key, earlier_prefix=prefix_key)
    return keys


def compute_prefix_key(episode: EpisodeTable) -> int | LogError:
    """Return `ContentKeys.prefix` of the one `episode`, or why it is unreadable."""
    keys = _compute_content_key(episode[0], int(episode.ids[0]), short_keys={})
    return keys if isinstance(keys, LogError) else keys.prefix


def _compute_ending_key(episode: IndexedEpisode, content_key: int) -> int:
    frames = range(episode.frame_count)[-_HASHED_ROW_COUNT:]
    if len(frames) == _HASHED_ROW_COUNT:
        with suppress(LogError):
            actions = _read_actions(episode, frames)
            if len(np.unique(actions, axis=0)) == len(frames):  # Unrelated episodes can end with a robot at rest.
                return _derive_key("episode ending", _encode_actions(actions))
    return content_key


def compute_ending_keys(episodes: EpisodeTable, content_keys: EpisodeKeys) -> EpisodeKeys:
    """Hash each episode's last actions, which stay if its video is encoded again or its start is cut."""
    return np.fromiter(map(_compute_ending_key, episodes, content_keys.tolist()), np.uint64, len(episodes))


class KeyCache(NamedTuple):
    """Saves each episode's `ContentKeys` at once. The sides are stored only after all of a batch's keys are known."""

    cache: DiskCache
    inputs_key: bytes  # Of the options and the selected cameras and actions.


def compute_content_keys(
    episodes: EpisodeTable, thread_count: int, short_episodes: EpisodeKeys = NO_KEYS, key_cache: KeyCache | None = None
) -> tuple[NDArray[np.void], dict[int, str]]:
    """Return each episode's `ContentKeys`. Also return why an episode has none, by its index.

    Each row of `short_episodes` has the frame count and the `short` key of a known episode.
    """
    short_keys: dict[int, set[int]] = {}
    for frame_count, short_key in short_episodes.tolist():
        short_keys.setdefault(frame_count, set()).add(short_key)

    def compute_key(episode: IndexedEpisode, episode_id: int) -> ContentKeys | LogError:
        compute = partial(_compute_content_key, episode, episode_id, short_keys=short_keys)
        with require_store():
            if key_cache is None:
                return compute()
            files = episode.source.reader.describe_version(episode.location)
            version = derive_key(key_cache.inputs_key, short_version, files, episode.frame_count, episode.source[1:])
            key = derive_key("content keys", episode.path, episode_id)
            return key_cache.cache.load_or_compute(key, version, compute, lambda item: isinstance(item, ContentKeys))

    short_version = derive_key(short_episodes.tobytes())
    keys, problems = np.zeros(len(episodes), CONTENT_KEYS_TYPE), {}
    progress = ProgressLog("assigning episodes to training or evaluation", may_pause=False, total=len(episodes))
    with ThreadPoolExecutor(thread_count) as executor:
        for start in range(0, len(episodes), _EPISODES_PER_BATCH):
            batch = episodes[start : start + _EPISODES_PER_BATCH]
            for index, key in enumerate(executor.map(compute_key, batch, batch.ids.tolist()), start):
                progress.report_count(index)
                if isinstance(key, LogError):
                    problems[index] = str(key)
                else:
                    keys[index] = key
    return keys, problems

"""Hashes that recognize an episode after its files were renamed, copied or renumbered."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
from numpy.typing import NDArray

from coframe.protocol.encoding import derive_bytes
from coframe.site.logs.episode_table import EpisodeTable, IndexedEpisode
from coframe.site.logs.reader import Frame, LogError

EpisodeKeys = NDArray[np.uint64]

_HASHED_ROW_COUNT = 16  # A growing recording keeps its first rows.
_EPISODES_PER_BATCH = 256  # Bounds the memory of the pending reads.


def _derive_key(domain: str, *parts: bytes) -> int:
    return int.from_bytes(derive_bytes(domain, *parts, length=8), "little")


def compute_version_keys(episodes: EpisodeTable) -> EpisodeKeys:
    """Hash each episode's id with the state of its files. No file is opened."""
    versions = (ascii(episode.source.reader.describe_version(episode.location)).encode() for episode in episodes)
    keys = (
        _derive_key("episode version", id_.tobytes(), text) for id_, text in zip(episodes.ids, versions, strict=True)
    )
    return np.fromiter(keys, np.uint64, len(episodes))


def _compute_content_key(episode: IndexedEpisode, episode_id: int) -> int | LogError:
    reader, frames = episode.source.reader, range(min(episode.frame_count, _HASHED_ROW_COUNT))
    images: list[Frame] = []
    if not frames:
        return episode_id
    try:
        actions = reader.read_vectors(episode.location, frames).actions
        reader.read_images(episode.location, 0, [frames[:1]], images.append)
    except LogError as error:
        return error
    return _derive_key("episode content", actions.tobytes(), *(image.tobytes() for image in images))


def _compute_ending_key(episode: IndexedEpisode, content_key: int) -> int:
    frames = range(episode.frame_count)[-_HASHED_ROW_COUNT:]
    if len(frames) == _HASHED_ROW_COUNT:
        with suppress(LogError):
            actions = episode.source.reader.read_vectors(episode.location, frames).actions
            if len(np.unique(actions, axis=0)) == len(frames):  # Unrelated episodes can end with a robot at rest.
                return _derive_key("episode ending", actions.tobytes())
    return content_key


def compute_ending_keys(episodes: EpisodeTable, content_keys: EpisodeKeys) -> EpisodeKeys:
    """Hash each episode's last actions, which stay if its video is encoded again or its start is cut."""
    return np.fromiter(map(_compute_ending_key, episodes, content_keys.tolist()), np.uint64, len(episodes))


def compute_content_keys(episodes: EpisodeTable, thread_count: int) -> tuple[EpisodeKeys, dict[int, str]]:
    """Hash each episode's first frame and first actions. Also return why an episode has no key, by its index."""
    keys, problems = episodes.ids.copy(), {}
    with ThreadPoolExecutor(thread_count) as executor:
        for start in range(0, len(episodes), _EPISODES_PER_BATCH):
            batch = episodes[start : start + _EPISODES_PER_BATCH]
            for index, key in enumerate(executor.map(_compute_content_key, batch, batch.ids.tolist()), start):
                if isinstance(key, LogError):
                    problems[index] = str(key)
                else:
                    keys[index] = key
    return keys, problems

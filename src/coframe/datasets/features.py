"""The stem's features of clips, computed once and then read from a cache on disk."""

import struct
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from coframe.datasets.clips import ClipFeatures, ClipReader
from coframe.datasets.disk_cache import KEY_SIZE, DiskCache, derive_key
from coframe.datasets.episode_table import EpisodeTable
from coframe.model.stem import Stem
from coframe.protocol.encoding import hash_bytes

_CLIP_KEY = struct.Struct("<QQ")  # The episode's id, and the clip's first frame.


class FeatureReader:
    def __init__(
        self,
        reader: ClipReader,
        stem: Stem,
        cache: DiskCache | None,
        check_episode: Callable[[EpisodeTable], None] = lambda _: None,
    ) -> None:
        """`check_episode` raises LogError if the files no longer hold the one episode that it is given."""
        self.reader, self._stem, self._cache, self._check_episode = reader, stem, cache, check_episode
        logs, stem_hashes = reader.logs, [hash_bytes(tensor.tobytes()) for tensor in stem.to_tensors().values()]
        inputs = logs.options, logs.selected_cameras, logs.actions.names, logs.states.names
        self._key_prefix = derive_key(stem_hashes, inputs, reader.step, reader.transition_count)

    def read_features(self, clip_index: int, on_frame: Callable[[], object] | None = None) -> ClipFeatures:
        def compute_features() -> ClipFeatures:
            clip = self.reader.read_clip(clip_index, on_frame)
            self._check_episode(episodes[episode_index : episode_index + 1])  # The files can change during the read.
            return ClipFeatures.from_clip(clip, self._stem)

        episodes, (episode_index, start) = self.reader.logs.episodes, self.reader.locate_clip(clip_index)
        self._check_episode(episodes[episode_index : episode_index + 1])
        if self._cache is None:
            return compute_features()
        episode = episodes[episode_index]
        key = self._key_prefix + _CLIP_KEY.pack(int(episodes.ids[episode_index]), start)
        files = episode.source.reader.describe_version(episode.location)
        version = derive_key(files, episode.frame_count, episode.frame_period_s, episode.source[1:])
        return self._cache.load_or_compute(key, version, compute_features)

    def list_cached_clips(self) -> NDArray[np.int64]:
        """Return the indices of the clips that the cache holds, unless their files have changed since."""
        keys = self._cache.list_keys(self._key_prefix, KEY_SIZE + _CLIP_KEY.size) if self._cache else []
        episode_ids, starts = np.frombuffer(b"".join(key[KEY_SIZE:] for key in keys), "<u8").reshape(-1, 2).T
        return self.reader.find_clips(episode_ids, starts.astype(np.int64))

"""The stem's features of clips, computed once and then read from a cache on disk."""

import struct
from collections.abc import Callable, Iterator
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.datasets.clip_checks import describe_changed_frames, describe_slow_motion
from coframe.datasets.clips import ClipFeatures, ClipKey, ClipOrigin, ClipReader
from coframe.datasets.disk_cache import KEY_SIZE, DiskCache, derive_key, describe_files, describe_metadata
from coframe.datasets.episode_table import EpisodeTable
from coframe.datasets.reader import LogError, MetadataReader, require_store
from coframe.datasets.store import parse_source
from coframe.model.stem import Stem
from coframe.protocol.encoding import hash_bytes

_CLIP_KEY = struct.Struct("<QQ")
_MAX_CONSECUTIVE_STALE_COUNT = 256  # Bounds the work after all files were replaced.


class _CachedClip(NamedTuple):
    features: ClipFeatures
    episode_version: bytes
    action_keys: dict[str, tuple[str, ...]]  # By format family.


def create_origin_check() -> Callable[[ClipOrigin], bool]:
    """Return a function that tells whether a clip's files are unchanged. It examines each origin once."""

    @lru_cache(None)
    def is_unchanged(origin: ClipOrigin) -> bool:
        with require_store(is_single_threaded=True):  # Another thread's failed request can be for another source.
            if origin.metadata_version is not None and origin.metadata_version != get_metadata_version(origin.path):
                return False
            return describe_files(origin.files) == origin.files_version

    get_metadata_version = lru_cache(None)(describe_metadata)
    return is_unchanged


class FeatureReader:
    def __init__(
        self,
        reader: ClipReader,
        stem: Stem,
        cache: DiskCache | None,
        is_held_out: bool,
        check_episode: Callable[[EpisodeTable], None],
    ) -> None:
        """`check_episode` raises LogError if the files no longer hold the one episode that it is given."""
        self.reader, self._stem, self._cache, self._check_episode = reader, stem, cache, check_episode
        self.ambiguities: dict[int, str] = {}  # By clip index: why a clip that was read is left out.
        logs, stem_hashes = reader.logs, [hash_bytes(tensor.tobytes()) for tensor in stem.to_tensors().values()]
        inputs = logs.options, logs.selected_cameras, logs.actions.names, logs.states.names
        self._key_prefix = derive_key(
            ClipFeatures._fields, stem_hashes, inputs, reader.step, reader.transition_count, is_held_out
        )

    def _has_action_keys(self, clip: _CachedClip) -> bool:
        expected = self.reader.logs.selection.action_keys
        return all(expected.get(family, keys) == keys for family, keys in clip.action_keys.items())

    def read_features(self, clip_index: int, on_frame: Callable[[], object] | None = None) -> ClipFeatures:
        def create_origin(files_version: bytes | None = None) -> ClipOrigin:
            files = tuple((reader := episode.source.reader).list_files(episode.location))
            metadata_version = reader.metadata_version if isinstance(reader, MetadataReader) else None
            path = parse_source(episode.path).absolute()
            return ClipOrigin(path, files, files_version or describe_files(files), metadata_version)

        def compute_clip() -> _CachedClip:
            origin, clip = create_origin(), self.reader.read_clip(clip_index, on_frame)
            self._check_episode(table)  # The files can change during the read.
            features = ClipFeatures.from_clip(clip, self._stem)._replace(origin=origin)
            logs = self.reader.logs
            if cause := describe_changed_frames(logs, episode, clip, origin) or describe_slow_motion(
                logs, features, self._stem
            ):
                message = f"{episode.path}: the frames from {start} of episode {episode.name} {cause}"
                self.ambiguities[clip_index] = message
                raise LogError(message)
            computed_clips.append(_CachedClip(features, version, self.reader.logs.selection.action_keys))
            return computed_clips[0]

        def is_current(clip: _CachedClip) -> bool:
            return clip.episode_version == version and self._has_action_keys(clip)

        (episode_index, start), computed_clips = self.reader.locate_clip(clip_index), list[_CachedClip]()
        self._check_episode(table := self.reader.logs.episodes[episode_index : episode_index + 1])
        episode, key = table[0], self._key_prefix + _CLIP_KEY.pack(*self.reader.get_clip_key(clip_index))
        content_version = episode.source.reader.describe_version(episode.location)
        version = derive_key(content_version, episode.frame_count, episode.frame_period_s, episode.source[1:])
        if self._cache is None:
            return compute_clip().features
        clip = self._cache.load_or_compute(key, b"", compute_clip, is_current)
        if computed_clips or (origin := clip.features.origin) is None:
            return clip.features
        # Since the clip was cached, its source can have moved, and its metadata can have gained other episodes.
        features = clip.features._replace(origin=create_origin(origin.files_version))
        if not self.reader.logs.listing.is_complete:  # The next source starts with the newest entries.
            self._cache.store_value(key, b"", clip._replace(features=features))
        return features

    def _list_keys(self) -> list[bytes]:
        return self._cache.list_keys(self._key_prefix, KEY_SIZE + _CLIP_KEY.size) if self._cache else []

    def list_cached_clips(self) -> NDArray[np.int64]:
        """Return the indices of the clips that the cache holds, unless their files have changed since."""
        clip_keys = b"".join(key[KEY_SIZE:] for key in self._list_keys())
        episode_ids, starts = np.frombuffer(clip_keys, "<u8").reshape(-1, 2).T
        return self.reader.find_clips(episode_ids, starts.astype(np.int64))

    def iterate_earlier_clips(self) -> Iterator[tuple[ClipKey, ClipFeatures]]:
        """Yield the cached clips of any batch whose files are unchanged, newest first. They need no index."""

        def is_current(clip: _CachedClip) -> bool:
            if (origin := clip.features.origin) is None or not any(map(origin.path.is_relative_to, sources)):
                return False
            return self._has_action_keys(clip) and not is_named(origin.path) and is_unchanged(origin)

        @lru_cache(None)
        def is_named(path: Path) -> bool:
            """A new link can make a recording held out without changing its files."""
            if not logs.listing.links:
                return False
            source = next(source for source in logs.listing.sources if path.is_relative_to(source.absolute()))
            return any(match_patterns(source / path.relative_to(source.absolute()), set()))

        logs, is_unchanged = self.reader.logs, create_origin_check()
        match_patterns = logs.create_matcher(logs.options.held_out)
        sources, stale_count = [source.absolute() for source in self.reader.logs.listing.sources], 0
        for key in reversed(self._list_keys()):
            if self._cache and (clip := self._cache.load_value(key, b"")) and is_current(clip):
                stale_count = 0
                yield _CLIP_KEY.unpack(key[KEY_SIZE:]), clip.features
            elif (stale_count := stale_count + 1) == _MAX_CONSECUTIVE_STALE_COUNT:
                return

"""The distinct transitions that a round samples from, in memory."""

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from coframe.datasets.clips import ClipFeatures, ClipKey
from coframe.model.data import Transitions, sample_indices


def _hash_transitions(clip: ClipFeatures) -> list[int]:
    starts, ends = clip.windows.T
    rows = np.hstack([clip.frame_features[starts], clip.frame_features[ends], clip.action_features[starts]])
    return [xxh3_64_intdigest(row.tobytes()) for row in rows]


def _select_transitions(clip: ClipFeatures, rows: list[int]) -> ClipFeatures:
    frames, windows = np.unique(clip.windows[rows], return_inverse=True)
    features = clip.frame_features[frames], clip.action_features[frames], clip.actions[frames]
    thumbnails = None if clip.thumbnails is None else clip.thumbnails[frames]
    return ClipFeatures(clip.frame_ids[frames], *features, windows.reshape(-1, 2), thumbnails, clip.origin)


def _get_size(clip: ClipFeatures) -> int:
    thumbnail_size = 0 if clip.thumbnails is None else clip.thumbnails.nbytes
    return clip.frame_features.nbytes + clip.action_features.nbytes + thumbnail_size


class TransitionBuffer:
    """Holds equal transitions once, so that copies of a recording do not count as more data. Not thread-safe.

    It evicts the oldest clips while it exceeds `max_size`, but never so many that `min_count` transitions are not left.
    """

    def __init__(self, max_size: int) -> None:
        self._max_size, self.size, self.min_count = max_size, 0, 1
        self.clips: dict[ClipKey, ClipFeatures] = {}  # Oldest first.
        self._hashes: set[int] = set()
        self.duplicate_keys: set[ClipKey] = set()  # Of the clips whose transitions other clips in `clips` all have.

    def __len__(self) -> int:
        return len(self._hashes)

    def add_clip(self, key: ClipKey, clip: ClipFeatures) -> None:
        rows = {value: row for row, value in enumerate(_hash_transitions(clip)) if value not in self._hashes}
        if not rows:
            self.duplicate_keys.add(key)
            return
        self._hashes.update(rows)
        self.clips[key] = clip = _select_transitions(clip, list(rows.values()))
        self.size += _get_size(clip)
        while self.size > self._max_size:
            oldest_key, oldest = next(iter(self.clips.items()))
            if len(self) - len(oldest.windows) < self.min_count:
                break
            self.remove_clip(oldest_key)

    def remove_clip(self, key: ClipKey) -> None:
        if (clip := self.clips.pop(key, None)) is not None:
            self.duplicate_keys.clear()
            self._hashes.difference_update(_hash_transitions(clip))
            self.size -= _get_size(clip)

    def get_thumbnails(self) -> NDArray[np.int8] | None:
        """Return those of each transition's first frame, or None if there is one camera or no transition."""
        parts = [clip.thumbnails[clip.windows[:, 0]] for clip in self.clips.values() if clip.thumbnails is not None]
        return np.concatenate(parts) if parts else None

    def sample_transitions(self, count: int, generator: np.random.Generator) -> Transitions:
        clips = list(self.clips.values())
        offsets = np.cumsum([0] + [len(clip.windows) for clip in clips])
        indices = sample_indices(len(self), count, generator)
        order = np.argsort(indices)
        current, following = (np.empty((count, clips[0].frame_features.shape[1]), np.int16) for _ in range(2))
        actions = np.empty((count, clips[0].action_features.shape[1]), np.int16)
        transition_ids: NDArray[np.uint64] = np.empty(count, np.uint64)
        groups = np.split(order, np.searchsorted(indices[order], offsets[1:-1]))
        for clip, offset, rows in zip(clips, offsets, groups, strict=False):
            starts, ends = clip.windows[indices[rows] - offset].T
            current[rows], following[rows] = clip.frame_features[starts], clip.frame_features[ends]
            actions[rows] = clip.action_features[starts]
            transition_ids[rows] = clip.frame_ids[starts]
        return Transitions(current, following, actions, transition_ids)

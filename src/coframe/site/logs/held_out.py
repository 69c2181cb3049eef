"""Which episodes a site keeps out of training. An episode never changes sides. See journal/held-out-episodes.md."""

import fcntl
from pathlib import Path

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from coframe.protocol.errors import IntegrityError
from coframe.storage.files import PRIVATE_FILE_MODE, write_file_atomically

MIN_EPISODE_COUNT = 8
MIN_HELD_OUT_COUNT = 2
EPISODES_PER_HELD_OUT = 10
_MINIMUM_MARGIN = 1.1  # Some of the indexed transitions prove to be unreadable or repeated.

EpisodeIds = NDArray[np.uint64]


class HeldOutSplit:
    """The side of every episode that the site has seen, stored in `path`."""

    def __init__(self, path: Path, min_transition_count: int = 0) -> None:
        """Holding out an episode never takes the training side below `min_transition_count`."""
        self._path, self._min_transition_count = path, min_transition_count

    def assign_episodes(
        self, episode_ids: EpisodeIds, transition_counts: NDArray[np.int64], is_eligible: NDArray[np.bool_]
    ) -> NDArray[np.bool_]:
        """Durably assign the new episodes, of which only eligible ones can be held out. Return which are held out."""
        with self._path.with_suffix(".lock").open("a") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)  # The daemon and an operator's command may both find new episodes.
            training_ids, held_out_ids = self._load_ids()
            is_held_out = np.isin(episode_ids, held_out_ids)
            is_new = ~is_held_out & ~np.isin(episode_ids, training_ids)
            if is_new.any():
                self._hold_out_new(episode_ids, transition_counts, is_eligible, is_new, is_held_out)
                sides = {
                    "training": np.union1d(training_ids, episode_ids[~is_held_out]),
                    "held_out": np.union1d(held_out_ids, episode_ids[is_held_out]),
                }
                write_file_atomically(self._path, safetensors.numpy.save(sides), PRIVATE_FILE_MODE)
            return is_held_out

    def _hold_out_new(
        self,
        episode_ids: EpisodeIds,
        transition_counts: NDArray[np.int64],
        is_eligible: NDArray[np.bool_],
        is_new: NDArray[np.bool_],
        is_held_out: NDArray[np.bool_],
    ) -> None:
        """Extend `is_held_out` to its share. The ids are hashes, so the lowest are a reproducible random choice."""
        if (eligible_count := int(is_eligible.sum())) < MIN_EPISODE_COUNT:
            return
        missing_count = max(MIN_HELD_OUT_COUNT, eligible_count // EPISODES_PER_HELD_OUT) - int(is_held_out.sum())
        candidates = np.flatnonzero(is_new & is_eligible)
        chosen = candidates[np.argsort(episode_ids[candidates])][: max(0, missing_count)]
        if (training_count := transition_counts[~is_held_out].sum()) >= self._min_transition_count:
            surplus = training_count - _MINIMUM_MARGIN * self._min_transition_count
            chosen = chosen[np.cumsum(transition_counts[chosen]) <= surplus]
        is_held_out[chosen] = True

    def _load_ids(self) -> tuple[EpisodeIds, EpisodeIds]:
        if not self._path.exists():
            return np.empty(0, np.uint64), np.empty(0, np.uint64)
        try:
            sides = safetensors.numpy.load(self._path.read_bytes())
            return sides["training"], sides["held_out"]
        except (safetensors.SafetensorError, KeyError) as error:
            raise IntegrityError(
                f"{self._path} is unreadable: {error}; delete it to choose the held-out episodes again"
            ) from error

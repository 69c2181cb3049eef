"""Which episodes a site keeps out of training. An episode never changes sides. See journal/held-out-episodes.md."""

import fcntl
from pathlib import Path
from typing import NamedTuple

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from coframe.protocol.errors import IntegrityError
from coframe.site.logs.episode_keys import EpisodeKeys, compute_content_keys, compute_ending_keys, compute_version_keys
from coframe.site.logs.episode_table import EpisodeTable
from coframe.storage.files import PRIVATE_FILE_MODE, write_file_atomically

MIN_EPISODE_COUNT = 8
MIN_HELD_OUT_COUNT = 2
EPISODES_PER_HELD_OUT = 10
_MINIMUM_MARGIN = 1.1  # Some of the indexed transitions prove to be unreadable or repeated.


class Assignment(NamedTuple):
    is_held_out: NDArray[np.bool_]
    # Why an episode is on neither side, by its index. An unreadable one may be a copy of a held-out one, in progress.
    problems: dict[int, str]


class HeldOutSplit:
    """The side of every episode that the site has seen, stored in `path` under its version, its content and its id."""

    def __init__(self, path: Path, min_transition_count: int = 0, thread_count: int = 1) -> None:
        """Holding out an episode never takes the training side below `min_transition_count`."""
        self._path, self._min_transition_count, self._thread_count = path, min_transition_count, thread_count

    def assign_episodes(
        self, episodes: EpisodeTable, transition_counts: NDArray[np.int64], is_eligible: NDArray[np.bool_]
    ) -> Assignment:
        """Durably assign the new episodes, of which only eligible ones can be held out."""
        with self._path.with_suffix(".lock").open("a") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)  # The daemon and an operator's command may both find new episodes.
            training_keys, held_out_keys = self._load_keys()
            is_held_out, is_new = np.zeros(len(episodes), bool), np.ones(len(episodes), bool)

            def look_up_sides(keys: EpisodeKeys) -> None:
                is_training = np.isin(keys, training_keys)  # A reused name can be on both sides.
                is_held_out[is_new & ~is_training & np.isin(keys, held_out_keys)] = True
                is_new[is_training | is_held_out] = False

            look_up_sides(version_keys := compute_version_keys(episodes))
            if not is_new.any():
                return Assignment(is_held_out, {})
            content_keys, new_indices = version_keys.copy(), np.flatnonzero(is_new)
            content_keys[is_new], new_problems = compute_content_keys(episodes[is_new], self._thread_count)
            problems = {int(new_indices[index]): problem for index, problem in new_problems.items()}
            is_readable = ~np.isin(np.arange(len(episodes)), list(problems))
            is_new &= is_readable
            transition_counts, is_eligible = transition_counts * is_readable, is_eligible & is_readable
            ending_keys = content_keys.copy()
            ending_keys[is_new] = compute_ending_keys(episodes[is_new], content_keys[is_new])
            look_up_sides(content_keys)
            # Scripted episodes share their actions, so an ending never assigns an episode to the training side.
            is_held_out |= is_new & np.isin(ending_keys, np.setdiff1d(held_out_keys, training_keys))
            is_new &= ~is_held_out
            look_up_sides(episodes.ids)  # Other log options can change the content's key.
            self._hold_out_new(episodes.ids, content_keys, transition_counts, is_eligible, is_new, is_held_out)
            keys = np.stack([version_keys, content_keys, ending_keys, episodes.ids], axis=1)
            sides = {
                "training": np.union1d(training_keys, keys[~is_held_out & is_readable]),
                "held_out": np.union1d(held_out_keys, keys[is_held_out]),
            }
            write_file_atomically(self._path, safetensors.numpy.save(sides), PRIVATE_FILE_MODE)
            return Assignment(is_held_out, problems)

    def _hold_out_new(
        self,
        episode_ids: EpisodeKeys,
        content_keys: EpisodeKeys,
        transition_counts: NDArray[np.int64],
        is_eligible: NDArray[np.bool_],
        is_new: NDArray[np.bool_],
        is_held_out: NDArray[np.bool_],
    ) -> None:
        """Extend `is_held_out` to its share. The ids are hashes, so the lowest are a reproducible random choice."""
        if (eligible_count := int(is_eligible.sum())) < MIN_EPISODE_COUNT:
            return
        missing_count = max(MIN_HELD_OUT_COUNT, eligible_count // EPISODES_PER_HELD_OUT) - int(is_held_out.sum())
        _, first_indices, groups = np.unique(content_keys, return_index=True, return_inverse=True)  # Of copies.
        sizes = np.bincount(groups)[groups]
        candidates = first_indices[(is_new & is_eligible & (sizes <= missing_count))[first_indices]]
        candidates = candidates[np.argsort(episode_ids[candidates])]
        chosen = candidates[np.cumsum(sizes[candidates]) <= missing_count]
        if (training_count := transition_counts[~is_held_out].sum()) >= self._min_transition_count:
            surplus = training_count - _MINIMUM_MARGIN * self._min_transition_count
            chosen = chosen[np.cumsum(np.bincount(groups, transition_counts)[groups[chosen]]) <= surplus]
        is_held_out[is_new & np.isin(groups, groups[chosen])] = True

    def _load_keys(self) -> tuple[EpisodeKeys, EpisodeKeys]:
        if not self._path.exists():
            return np.empty(0, np.uint64), np.empty(0, np.uint64)
        try:
            sides = safetensors.numpy.load(self._path.read_bytes())
            return sides["training"], sides["held_out"]
        except (safetensors.SafetensorError, KeyError) as error:
            raise IntegrityError(
                f"{self._path} is unreadable: {error}; delete it to choose the held-out episodes again"
            ) from error

"""Stem features of logged episodes, and the sampling of training transitions from them."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Protocol

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from coframe.model.formats import Int16Array, Int32Array, Int64Array, ShapeError


@dataclass(frozen=True)
class Episodes:
    """Episodes of equal length T. Action t leads from frame t to frame t + 1."""

    frame_features: Int16Array  # [episode, T + 1, feature]
    action_features: Int16Array  # [episode, T, action feature]

    def __post_init__(self) -> None:
        frames, actions = self.frame_features.shape, self.action_features.shape
        if len(frames) != 3 or len(actions) != 3 or frames[:2] != (actions[0], actions[1] + 1):
            raise ShapeError(f"features have shapes {frames} and {actions}, expected (E, T + 1, F) and (E, T, A)")

    @property
    def episode_count(self) -> int:
        return len(self.action_features)

    @property
    def transition_count(self) -> int:
        return self.episode_count * int(self.action_features.shape[1])

    def select(self, indices: slice | NDArray[np.integer]) -> "Episodes":
        return Episodes(self.frame_features[indices], self.action_features[indices])


def compute_mean_frame(frames: Int16Array) -> Int16Array:
    """Return the mean of `frames` [..., feature], rounded half up."""
    rows = frames.reshape(-1, frames.shape[-1])
    return np.asarray((rows.sum(axis=0, dtype=np.int64) + len(rows) // 2) // len(rows), np.int16)


def interleave_episodes(parts: Sequence[Episodes]) -> Episodes:
    """Merge equally large `parts` so that every prefix of the result covers them evenly."""
    frames = np.stack([part.frame_features for part in parts], axis=1)
    actions = np.stack([part.action_features for part in parts], axis=1)
    return Episodes(frames.reshape(-1, *frames.shape[2:]), actions.reshape(-1, *actions.shape[2:]))


@dataclass(frozen=True)
class Transitions:
    """Training examples in the order of use. A transition id is stable for one logged transition."""

    current: Int16Array  # [example, feature]
    next: Int16Array  # [example, feature]
    actions: Int16Array  # [example, action feature]
    transition_ids: NDArray[np.uint64]

    def __len__(self) -> int:
        return len(self.transition_ids)


@dataclass(frozen=True)
class IndexedTransitions:
    """Training examples that hold a recurring transition once. Example i is row `order[i]` of each feature array."""

    current: Int16Array
    next: Int16Array
    actions: Int16Array
    order: Int32Array


TrainingExamples = Transitions | IndexedTransitions


class TransitionSource(Protocol):
    def sample_transitions(self, count: int, seed: bytes) -> Transitions:
        """Return `count` transitions, with repeats if the source has fewer."""


def create_generator(seed: bytes) -> np.random.Generator:
    return np.random.default_rng(int.from_bytes(blake3(seed).digest(), "little"))


def sample_indices(population: int, count: int, generator: np.random.Generator) -> Int64Array:
    """Return `count` indices below `population` in shuffled epochs, so that each recurs as rarely as possible."""
    if population == 0:
        raise ShapeError("transition count is 0, expected at least 1")
    epoch_count, remainder = divmod(count, population)
    epochs = [generator.permutation(population) for _ in range(epoch_count)]
    return np.concatenate([*epochs, generator.choice(population, remainder, replace=False)])


class EpisodeSource:
    """A `TransitionSource` over episodes in memory."""

    def __init__(self, episodes: Episodes) -> None:
        self.episodes = episodes

    def sample_transitions(self, count: int, seed: bytes) -> Transitions:
        frames, actions = self.episodes.frame_features, self.episodes.action_features
        indices = sample_indices(self.episodes.transition_count, count, create_generator(seed))
        episode, time = np.divmod(indices, actions.shape[1])
        return Transitions(
            frames[episode, time], frames[episode, time + 1], actions[episode, time], indices.astype(np.uint64)
        )

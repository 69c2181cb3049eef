"""One batch of indexed episodes: matched with the pool, and divided into training and held-out ones."""

from dataclasses import dataclass, replace
from functools import cached_property, partial

import msgspec
import numpy as np
from numpy.typing import NDArray

from coframe.aggregation.validation import HORIZON
from coframe.datasets.assumptions import group_ambiguities
from coframe.datasets.changed_copies import BatchEpisode, find_changed_copies
from coframe.datasets.clips import ClipReader, count_windows
from coframe.datasets.disk_cache import READER_VERSION, DiskCache, derive_key
from coframe.datasets.episode_keys import NO_KEYS, EpisodeKeys, KeyCache, compute_version_keys, get_modification_time
from coframe.datasets.episode_table import EpisodeTable
from coframe.datasets.episode_units import UnitAmbiguityFile
from coframe.datasets.features import FeatureReader
from coframe.datasets.held_out import BatchScope, HeldOutSplit
from coframe.datasets.logs import Logs
from coframe.datasets.matching import MismatchError, match_logs
from coframe.datasets.naming import format_names
from coframe.datasets.options import SamplingWeights
from coframe.datasets.reader import LogError, Values, require_store
from coframe.datasets.steps import Step
from coframe.datasets.store import parse_source
from coframe.model.stem import Stem


@dataclass(frozen=True)
class BatchSettings:
    stem: Stem
    feature_cache: DiskCache | None
    split: HeldOutSplit | None
    weights: SamplingWeights
    thread_count: int
    ambiguity_file: UnitAmbiguityFile | None


def _describe_reading(logs: Logs) -> bytes:
    """Return a value that changes with whatever decides an episode's first camera and its actions as stored."""
    names = ("camera", "action", "action_field", "state", "maximum_gap_ms", "command_timeout_ms", "swap_red_blue")
    values = [getattr(logs.options, name) for name in names]
    return msgspec.json.encode([READER_VERSION, *values, logs.options.camera_rename, logs.options.assume])


class EpisodeBatch:
    def __init__(self, logs: Logs, settings: BatchSettings, evaluation_batch: "EpisodeBatch | None" = None) -> None:
        """Raises MismatchError if the logs do not have the stem's inputs.

        A later batch takes from `evaluation_batch` the step, and the held-out episodes whose copies it leaves out.
        """
        self._settings, self._split = settings, settings.split
        self.step: Step
        step = evaluation_batch.step if evaluation_batch else None
        scope = BatchScope.TRAINING if evaluation_batch else BatchScope.EVALUATION
        self._scope, split = BatchScope.ALL if logs.listing.is_complete else scope, settings.split
        with require_store():
            used_ids = split.load_known_keys(self._scope) if split else NO_KEYS
            logs, self.step, self.adjustments = match_logs(logs, settings.stem, used_ids, step, settings.ambiguity_file)
            episodes = logs.episodes if split is None else split.divide_joined_episodes(logs.episodes)
        self.logs = replace(logs, episodes=episodes)
        self.is_held_out, self.is_assigned = np.zeros(len(episodes), bool), np.ones(len(episodes), bool)
        self._version_keys = self._content_keys = NO_KEYS
        self.has_changed_episodes = False  # Some episodes are skipped until the logs are indexed again.
        if split is not None:
            self._assign_sides(split)
            self._exclude_changed_copies(split, evaluation_batch or self, np.isin(episodes.ids, used_ids))
        self.training = self.create_reader(1, is_held_out=False)

    def _assign_sides(self, split: HeldOutSplit) -> None:
        logs, episodes, reading_key = self.logs, self.logs.episodes, _describe_reading(self.logs)
        transition_counts, window_counts = (count_windows(episodes, self.step, steps) for steps in (1, HORIZON))
        is_eligible = (window_counts > 0) & (not logs.options.held_out)
        key_cache = KeyCache(logs.index_cache, derive_key(logs.options, logs.selection)) if logs.index_cache else None
        self.is_held_out, problems, self._version_keys, is_ambiguous, copy_keys, unconfirmed = split.assign_episodes(
            episodes, transition_counts, is_eligible, reading_key, self._scope, key_cache, logs.options.assume
        )
        self._content_keys = copy_keys[0]
        self.is_assigned, exclusions = ~is_ambiguous, self._hold_out_named_episodes(split, copy_keys)
        self.is_assigned[[*problems, *unconfirmed]] = False
        for group in group_ambiguities(unconfirmed.values(), logs.options.assume):
            exclusions.append("; ".join(group.format_lines()))
        if unconfirmed and not (self.is_assigned & ~self.is_held_out).any():
            raise LogError(f"{logs.path} has no episode to train on: {'; '.join(exclusions)}")
        if is_ambiguous.any():
            first = episodes[int(is_ambiguous.argmax())]
            exclusions.append(
                f"{is_ambiguous.sum():,} episodes are neither trained on nor held out, because they have the name "
                f"of an episode of one side and the actions of the other; one is {first.name} of {first.path}"
            )
        if problems:
            message = f"{len(problems):,} new episodes cannot be read: {next(iter(problems.values()))}"
            if len(problems) == len(episodes):
                raise LogError(f"{logs.path} has no readable episode; {message}")
            exclusions.append(f"{message}; they are left out until the next rescan")
        logs.findings.exclusions += exclusions
        self.adjustments += exclusions

    def _list_episodes(self, is_held_out: bool) -> list[BatchEpisode]:
        indices = np.flatnonzero(self.is_assigned & (self.is_held_out == is_held_out))
        return [BatchEpisode(self.logs, index) for index in indices.tolist()]

    def _exclude_changed_copies(
        self, split: HeldOutSplit, evaluation_batch: "EpisodeBatch", is_known: NDArray[np.bool_]
    ) -> None:
        """Revisions are scored only on the held-out episodes of `evaluation_batch`.

        An automatic split never scores an original whose copy it trains on: because `min_transition_count` requires
        the copies, or because the copy `is_known` from an earlier scan and the original is new.
        """

        def report_exclusion(message: str) -> None:
            self.logs.findings.exclusions.append(message)
            self.adjustments.append(message)

        def exclude_unscored_originals() -> None:
            is_unscored[self.is_held_out & np.isin(self._content_keys, split.load_unscored_keys())] = True
            self.is_assigned[is_unscored] = self.is_held_out[is_unscored] = False

        is_unscored, is_automatic = np.zeros_like(self.is_held_out), not self.logs.options.held_out
        if is_automatic:
            exclude_unscored_originals()
        candidates, originals = (
            self._list_episodes(is_held_out=False),
            evaluation_batch._list_episodes(is_held_out=True),
        )
        with require_store():
            pairs = list(find_changed_copies(candidates, originals))
        if pairs and is_automatic and self._scope == BatchScope.ALL:
            copy_indices, original_indices = np.array([[item.episode_index for item in pair] for pair in pairs]).T
            is_remaining = self.is_assigned & ~self.is_held_out
            is_remaining[copy_indices] = False
            remaining_count = int(count_windows(self.logs.episodes, self.step, 1)[is_remaining].sum())
            if split.has_minimum_margin(remaining_count):
                original_indices = original_indices[is_known[copy_indices] & ~is_known[original_indices]]
            split.add_unscored_keys(self._content_keys[original_indices])
            exclude_unscored_originals()
            pairs = [pair for pair in pairs if not is_unscored[pair[1].episode_index]]
        if is_unscored.any():
            first = self.logs.episodes[int(is_unscored.argmax())]
            report_exclusion(
                f"{is_unscored.sum():,} held-out episodes are not scored, because the site trains on episodes with "
                f"nearly their actions and frames, which came first or which min_transition_count required; one is "
                f"{first.name} of {first.path}"
            )
        if indices := sorted({copy.episode_index for copy, _ in pairs}):
            self.is_assigned[indices] = False
            first, original = (item.episode for item in pairs[0])
            report_exclusion(
                f"{len(indices):,} episodes are not trained on, because they have nearly the actions and the frames of "
                f"a held-out one; {first.name} of {first.path} resembles {original.name} of {original.path}"
            )

    def _hold_out_named_episodes(self, split: HeldOutSplit, copy_keys: EpisodeKeys) -> list[str]:
        """Return the exclusions. Raises MismatchError if named episodes can be among the others, unrecognized."""
        listing, is_training_batch = self.logs.listing, self._scope == BatchScope.TRAINING
        named_indices, unmatched = self.logs.find_named_episodes(self.logs.options.held_out)
        sampled_patterns = listing.sampled_patterns if listing.is_listed else named_indices.keys()
        is_named, untraceable_patterns = split.hold_out_named_episodes(
            named_indices, copy_keys, None if is_training_batch else sampled_patterns
        )
        self.is_held_out |= is_named
        if not is_training_batch and (patterns := sorted(set(untraceable_patterns) - listing.sampled_patterns)):
            raise MismatchError(
                f"`held_out` has {format_names(patterns)}, which names no episode of {listing} any more. The site has "
                "read only a sample of those episodes, so it would train on the others if they were renamed. Set "
                "`held_out` under [logs] to their new path, or remove the pattern if they were deleted, and run "
                "`coframe site apply`"
            )
        if unmatched and self._scope == BatchScope.EVALUATION:
            return [f"`held_out` has {format_names(unmatched)}, which names no episode of the sample"]
        return []

    def summarize_left_out(self) -> list[str]:
        messages = list(self.training.ambiguities.values())
        lines = [f"{len(messages):,} clips are left out as ambiguous: {message}" for message in messages[:1]]
        return self.logs.findings.summarize_left_out() + lines

    def estimate_transition_count(self) -> int:
        """Return the training transitions of all logs. It is exact if the batch is complete."""
        episodes = self.training.reader.logs.episodes
        return round(float((count_windows(episodes, self.step, 1) / episodes.probabilities).sum()))

    def list_training_keys(self) -> list[str]:
        keys = self._version_keys[self.is_assigned & ~self.is_held_out] if self._split else NO_KEYS
        return [f"{key:016x}" for key in np.sort(keys).tolist()]

    @cached_property
    def training_weights(self) -> Values | None:
        """Each training episode's weight, over its probability of being in the batch. None if all are equal."""
        logs, weights = self.training.reader.logs, self._settings.weights
        values = 1 / logs.episodes.probabilities
        if weights != SamplingWeights():
            with require_store():
                times_s = np.array([get_modification_time(episode) for episode in logs.episodes])
            sources = (logs.listing.find_source(parse_source(episode.path)) for episode in logs.episodes)
            values *= [*map(weights.compute_weights, sources, times_s.max() - times_s)]
        return values if values.min() < values.max() else None

    def create_reader(self, transition_count: int, is_held_out: bool) -> FeatureReader:
        logs = replace(self.logs, episodes=self.logs.episodes[self.is_assigned & (self.is_held_out == is_held_out)])
        stem, cache = self._settings.stem, self._settings.feature_cache
        reader = ClipReader(logs, stem.frame_size, self.step, transition_count, self._settings.thread_count)
        return FeatureReader(reader, stem, cache, is_held_out, partial(self._check_episode, is_held_out))

    def _check_episode(self, is_held_out: bool, episode: EpisodeTable) -> None:
        """A recorder can append to a file, but after a renumbering or an edit the index describes other episodes."""
        if self._split is None or compute_version_keys(episode)[0] in self._version_keys:
            return
        # The stored sides do not tell a named episode from a training one, so only a rescan can assign a changed file.
        if self.logs.options.held_out or not self._split.has_known_content(episode, is_held_out):
            self.has_changed_episodes = True
            raise LogError(f"{episode[0].path}: episode {episode[0].name} has changed since the logs were indexed")

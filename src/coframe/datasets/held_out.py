"""Which episodes a site keeps out of training. A stored side never changes. See journal/held-out-episodes.md."""

import math
import os
from collections.abc import Callable, Mapping, Sequence, Set
from enum import Enum, auto
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
import safetensors
from numpy.typing import NDArray

from coframe.datasets.assumptions import Ambiguity
from coframe.datasets.bag_anchors import (
    KEY,
    NO_ANCHORS,
    Anchors,
    compute_anchors,
    find_anchors,
    find_contained_anchors,
    find_side_changes,
    merge_anchors,
)
from coframe.datasets.episode_keys import (
    CONTENT_KEYS_TYPE,
    NO_KEYS,
    EpisodeKeys,
    KeyCache,
    combine_keys,
    compute_content_keys,
    compute_ending_keys,
    compute_prefix_key,
    compute_version_keys,
    get_modification_time,
)
from coframe.datasets.episode_table import EpisodeTable, IndexedEpisode, derive_first_part_id
from coframe.datasets.held_out_file import load_tensors, save_tensors
from coframe.datasets.reader import LogError, is_transient_error, require_store
from coframe.protocol.encoding import derive_bytes
from coframe.protocol.errors import IntegrityError
from coframe.storage.files import lock_file

MIN_EPISODE_COUNT = 8
MIN_HELD_OUT_COUNT = 2
EPISODES_PER_HELD_OUT = 10
_KEY_VERSION = 2
_MAX_ENCODING_COUNT = 3  # More episodes with an equal key and different frames share an idle start or a script.
_ACTION_KEY_COUNT = 3  # Of an episode's last actions, of its first ones, and of those in float16.
_SAMPLED_PATTERN_KEY = 0  # In a row of `named`: the pattern names further episodes, whose keys are not stored.
_MINIMUM_MARGIN = 1.1  # Some of the indexed transitions prove to be unreadable or repeated.


class BatchScope(Enum):
    """What a batch is of the logs, which decides the sides that are stored. The file must not grow with large logs."""

    ALL = auto()  # Every side is stored.
    EVALUATION = auto()  # The sample that revisions are scored on. Its held-out episodes are stored.
    TRAINING = auto()  # Any other sample. Like that, it stores the episodes that are trained on despite their hash.


class Assignment(NamedTuple):
    is_held_out: NDArray[np.bool_]
    # Why an episode is on neither side, by its index. An unreadable one may be a copy of a held-out one, in progress.
    problems: dict[int, str]
    version_keys: EpisodeKeys  # Of the files as they were when the sides were looked up.
    is_ambiguous: NDArray[np.bool_]  # On neither side, because it can be a copy of an episode of either.
    copy_keys: EpisodeKeys  # [key, episode]: the content key, and then the keys of the actions.
    unconfirmed: dict[int, Ambiguity]  # By index: on neither side until an assumption is accepted.


class _StoredKeys(NamedTuple):
    training: EpisodeKeys
    held_out: EpisodeKeys
    contents: EpisodeKeys  # A row for each version that was read: its key, its content key and the keys of its actions.
    is_legacy: bool  # Release 0.3.0 stored the file.
    anchors: Anchors = NO_ANCHORS  # Sorted. Their keys are in `training` or `held_out`.
    short_episodes: EpisodeKeys = np.empty((0, 2), np.uint64)  # See `compute_content_keys`.
    ambiguous: EpisodeKeys = np.empty(0, np.uint64)  # The content keys of the episodes that are on neither side.
    is_hashed: bool = False  # The site has trained on episodes that are not stored, so a hash decides each new side.
    named: EpisodeKeys = np.empty((0, 2), np.uint64)  # The hash of a pattern of `held_out`, and a key of its episodes.
    legacy_time_s: float = 0.0  # When release 0.3.0 last wrote the file, if `is_legacy`.
    unconfirmed_ids: EpisodeKeys = NO_KEYS  # Names that release 0.3.0 stored, and that can now be other episodes'.
    unscored: EpisodeKeys = NO_KEYS  # The content keys of held-out episodes whose near copies are trained on.


class _Copies(NamedTuple):
    """For each episode, a key that it shares with its copies."""

    equal_keys: EpisodeKeys  # Of copies with equal transitions.
    group_keys: EpisodeKeys  # Also of copies that were encoded again.


def _assign_bag_parts(
    episodes: EpisodeTable,
    is_unrecognized: NDArray[np.bool_],
    has_side: NDArray[np.bool_],
    is_new: NDArray[np.bool_],
    is_held_out: NDArray[np.bool_],
) -> None:
    """Release 0.3.0 split some bags at other frames. An unrecognized part can belong to any episode of its bag."""
    paths = np.array([episode.path if ":" in episode.name else "" for episode in episodes])
    is_part = is_unrecognized & (paths != "")
    is_held_out |= is_part & np.isin(paths, paths[is_held_out])
    is_new &= ~(is_part & np.isin(paths, paths[has_side]))


def _look_up_contents(version_keys: EpisodeKeys, contents: EpisodeKeys) -> EpisodeKeys:
    """Return [key, episode]: the content key and the action keys in `contents`, or else the episode's version key."""
    keys, is_stored = np.tile(version_keys, (1 + _ACTION_KEY_COUNT, 1)), np.isin(version_keys, contents[:, 0])
    stored_versions, first_rows = np.unique(contents[:, 0], return_index=True)
    keys[:, is_stored] = contents[first_rows[np.searchsorted(stored_versions, version_keys[is_stored])], 1:].T
    return keys


def _replace_scripted_keys(action_keys: EpisodeKeys, content_keys: EpisodeKeys) -> EpisodeKeys:
    """Return `action_keys`, but the content key where over `_MAX_ENCODING_COUNT` distinct episodes share one."""
    keys, counts = np.unique(np.unique(np.stack([action_keys, content_keys], 1), axis=0)[:, 0], return_counts=True)
    return np.where(np.isin(action_keys, keys[counts > _MAX_ENCODING_COUNT]), content_keys, action_keys)


def _merge_groups(key_rows: Sequence[EpisodeKeys]) -> EpisodeKeys:
    """Return one key for all episodes that are connected through equal keys in any of `key_rows`."""
    merged_keys, groupings = key_rows[0], [np.unique(keys, return_inverse=True)[1] for keys in key_rows]
    while True:
        previous_keys = merged_keys
        for groups in groupings:
            min_keys = np.full_like(merged_keys, np.iinfo(np.uint64).max)
            np.minimum.at(min_keys, groups, merged_keys)
            merged_keys = min_keys[groups]
        if np.array_equal(merged_keys, previous_keys):
            return merged_keys


def _hash_pattern(pattern: str) -> np.uint64:
    digest = derive_bytes("held-out pattern", os.fsencode(pattern.rstrip("/")), length=8)
    return np.uint64(int.from_bytes(digest, "little"))


def _collect_anchors(
    list_anchors: Callable[[IndexedEpisode], Anchors], episodes: EpisodeTable, is_selected: NDArray[np.bool_]
) -> tuple[Anchors, NDArray[np.intp]]:
    """Return the anchors of the selected episodes, and the episode index of each."""
    anchors = [list_anchors(episode) for episode in episodes[is_selected]]
    return np.concatenate([NO_ANCHORS, *anchors]), np.flatnonzero(is_selected).repeat(list(map(len, anchors)))


def _find_first_owners(episodes: EpisodeTable, anchors: Anchors, owners: NDArray[np.intp]) -> NDArray[np.intp]:
    """Return `owners`, but one episode index for all episodes of a bag that share an anchor."""
    first_owners: dict[tuple[str, int], int] = {}
    pairs = zip(owners.tolist(), anchors[:, KEY].tolist(), strict=True)
    return np.array([first_owners.setdefault((episodes[owner].path, key), owner) for owner, key in pairs], np.intp)


def _find_contradicted_names(
    action_keys: Sequence[EpisodeKeys], has_side: Sequence[NDArray[np.bool_]], has_name: Sequence[NDArray[np.bool_]]
) -> NDArray[np.bool_]:
    """Return which episodes have the name of one side only, and the actions of the other only.

    `has_side` and `has_name` each have one mask for each of the two sides.
    """
    has_actions = [np.any([np.isin(keys, keys[mask]) for keys in action_keys], axis=0) for mask in has_side]
    return np.asarray((has_name[0] != has_name[1]) & np.not_equal(has_actions, has_name).all(axis=0))


def _find_reused_names(
    episodes: EpisodeTable, stored: _StoredKeys, is_unrecognized: NDArray[np.bool_]
) -> NDArray[np.bool_]:
    """Return which unrecognized episodes can have another's name. Each content key of release 0.3.0 covers pixels.

    Those are the ones whose files were written after that release's last scan, if they have names of both sides.
    """
    is_changed = np.zeros(len(episodes), bool)
    if stored.is_legacy:
        is_named = is_unrecognized & np.isin(episodes.ids, np.concatenate([stored.training, stored.held_out]))
        is_changed[is_named] = [get_modification_time(item) > stored.legacy_time_s for item in episodes[is_named]]
        changed_ids = np.append(episodes.ids[is_changed], stored.unconfirmed_ids)
        is_changed &= all(np.isin(changed_ids, keys).any() for keys in (stored.training, stored.held_out))
    return is_changed | (is_unrecognized & np.isin(episodes.ids, stored.unconfirmed_ids))


class HeldOutSplit:
    """The side of every episode that the site has seen, stored in `path` under its version, its content and its id."""

    def __init__(
        self, path: Path, min_transition_count: int = 0, thread_count: int = 1, last_run_time_s: float = math.inf
    ) -> None:
        """Holding out an episode never takes the training side below `min_transition_count`.

        `last_run_time_s` bounds the time of a file of release 0.3.0, which a copy of the directory resets.
        """
        self._last_run_time_s = last_run_time_s
        self._path, self._min_transition_count, self._thread_count = path, min_transition_count, thread_count

    def has_minimum_margin(self, transition_count: int) -> bool:
        return transition_count >= _MINIMUM_MARGIN * self._min_transition_count

    def load_known_keys(self, scope: BatchScope = BatchScope.ALL) -> EpisodeKeys:
        """Return the stored keys, which include each episode's id. For a sample, those of the training side."""
        training_keys, held_out_keys, *_ = self._load_keys()
        return np.concatenate([training_keys, held_out_keys]) if scope == BatchScope.ALL else training_keys

    def divide_joined_episodes(self, episodes: EpisodeTable) -> EpisodeTable:
        """Divide each episode of a bag that joins earlier episodes of both sides, so that each part keeps its side."""
        stored = self._load_keys()
        is_training, is_held_out = (
            np.isin(stored.anchors[:, KEY], keys) for keys in (stored.training, stored.held_out)
        )
        if not is_held_out.any():
            return episodes
        anchors, held_out_keys = stored.anchors[is_training != is_held_out], stored.anchors[is_held_out, KEY]
        is_changed = ~np.isin(compute_version_keys(episodes), np.concatenate([stored.training, stored.held_out]))
        indices = np.flatnonzero(is_changed).tolist()
        return episodes.divide_episodes(
            {
                index: starts
                for index in indices
                if (starts := find_side_changes(episodes[index], anchors, held_out_keys))
            }
        )

    def assign_episodes(
        self,
        episodes: EpisodeTable,
        transition_counts: NDArray[np.int64],
        is_eligible: NDArray[np.bool_],
        reading_key: bytes = b"",
        scope: BatchScope = BatchScope.ALL,
        key_cache: KeyCache | None = None,
        assumptions: Sequence[str] = (),
    ) -> Assignment:
        """Durably assign the new episodes, of which only eligible ones can be held out.

        `reading_key` identifies the options and the reader, on which the keys of an episode's content depend.
        """
        # The daemon and a command may both find new episodes.
        with lock_file(self._path.with_suffix(".lock")), require_store() as check_requests:
            training_keys, held_out_keys, contents, is_legacy, *_ = stored = self._load_keys()
            stored_keys, ids = np.concatenate([training_keys, held_out_keys]), episodes.ids
            is_held_out, is_new = np.zeros(len(episodes), bool), np.ones(len(episodes), bool)

            def assign_sides(is_training: NDArray[np.bool_] | bool, is_kept_out: NDArray[np.bool_]) -> None:
                is_held_out[is_new & is_kept_out] = True
                is_new[is_training | is_held_out] = False

            def look_up_sides(keys: EpisodeKeys, is_valid: NDArray[np.bool_] | bool = True) -> None:
                is_training = is_valid & np.isin(keys, training_keys)  # A reused name can be on both sides.
                assign_sides(is_training, is_valid & ~is_training & np.isin(keys, held_out_keys))

            def require_assumption(assumption: str, is_affected: NDArray[np.bool_], evidence: str) -> None:
                for index in np.flatnonzero(is_affected).tolist() if assumption not in assumptions else ():
                    episode = episodes[index]
                    message = f"{episode.path}: episode {episode.name} can be a held-out one, because {evidence}"
                    unconfirmed[index] = Ambiguity(episode.name, message, episode.frame_count, (assumption,))
                    is_new[index] = is_read[index] = is_assigned[index] = False

            def hold_out_copies(keys: EpisodeKeys) -> None:
                """Compare with the episodes that have a side, because the file of release 0.3.0 has no such keys."""
                known_keys = np.concatenate([training_keys, keys[is_assigned & ~is_new & ~is_held_out]])
                assign_sides(False, np.isin(keys, keys[is_held_out]) & ~np.isin(keys, known_keys))

            unconfirmed: dict[int, Ambiguity] = {}
            look_up_sides(version_keys := compute_version_keys(episodes))
            read_version_keys = combine_keys("version as read", version_keys, reading_key)
            is_unread = is_new | ~np.isin(read_version_keys, stored_keys)
            if not is_unread.any():
                copy_keys = _look_up_contents(read_version_keys, contents)
                return Assignment(is_held_out, {}, version_keys, np.zeros(len(episodes), bool), copy_keys, unconfirmed)
            content, unread_indices = np.zeros(len(episodes), CONTENT_KEYS_TYPE), np.flatnonzero(is_unread)
            content[is_unread], failures = compute_content_keys(
                episodes[is_unread], self._thread_count, stored.short_episodes, key_cache
            )
            is_read = is_unread & ~np.isin(np.arange(len(episodes)), unread_indices[list(failures)])
            causes = ((int(unread_indices[index]), cause) for index, cause in failures.items())
            problems, is_assigned = {index: cause for index, cause in causes if is_new[index]}, is_read | ~is_new
            is_new &= is_read
            content_keys = np.where(is_read, content["prefix"], version_keys)
            ending_keys = content_keys.copy()
            ending_keys[is_read] = compute_ending_keys(episodes[is_read], content_keys[is_read])
            is_ambiguous = is_new & np.isin(content_keys, stored.ambiguous)
            for mask in (is_new, is_read, is_assigned):
                mask[is_ambiguous] = False
            look_up_sides(content_keys)
            # An episode that contains an earlier one has its side. Distinct episodes can all contain an idle one, so
            # a match removes the earlier episode's row, and over `_MAX_ENCODING_COUNT` matches decide nothing.
            is_continued = np.isin(stored.short_episodes[:, 1], content["earlier_short"][is_new])
            matches, owners = _collect_anchors(partial(find_anchors, anchors=stored.anchors), episodes, is_new)
            matched_keys = _replace_scripted_keys(
                matches[:, KEY], content_keys[_find_first_owners(episodes, matches, owners)]
            )
            has_training_part, has_held_out_part = (
                np.isin(np.arange(len(episodes)), owners[np.isin(matched_keys, keys)])
                for keys in (training_keys, held_out_keys)
            )
            assign_sides(has_training_part & ~has_held_out_part, has_held_out_part & ~has_training_part)
            look_up_sides(_replace_scripted_keys(content["earlier_prefix"], content_keys), content["earlier_short"] > 0)
            # Distinct episodes can share an idle start, so that key of release 0.3.0 decides only at its first match.
            matched_starts = combine_keys("matched start", content["start"], b"")
            look_up_sides(content["start"], ~np.isin(matched_starts, stored_keys) | (content["has_varied_start"] > 0))
            matched_starts = np.where(np.isin(content["start"], stored_keys), matched_starts, content_keys)
            # Equal actions mean the same side: a copy that was encoded again looks like another run of a script.
            first_keys = content["actions"], content["rounded_actions"]
            action_keys = (
                ending_keys,
                *(np.where(content["has_varied_actions"], keys, content_keys) for keys in first_keys),
            )
            for keys in action_keys:
                assign_sides(False, np.isin(keys, np.setdiff1d(held_out_keys, training_keys)))
            has_training_actions = np.isin(action_keys, np.setdiff1d(training_keys, held_out_keys)).any(axis=0)
            # Under its old name, an episode is also recognized after it has grown, or was cut or encoded again.
            parts = content["start"], content["actions"], ending_keys
            named_keys = [combine_keys("named content", ids, keys) for keys in parts]
            for keys in named_keys:
                look_up_sides(keys)
            if is_legacy:  # A renumbered copy has the same keys as another run of a script that was encoded again.
                is_ambiguous |= is_new & _find_contradicted_names(
                    [_replace_scripted_keys(keys, content_keys) for keys in action_keys],
                    (is_assigned & ~is_new & ~is_held_out, is_held_out),
                    (np.isin(ids, training_keys), np.isin(ids, held_out_keys)),
                )
                for mask in (is_new, is_read, is_assigned):
                    mask[is_ambiguous] = False
            for keys in action_keys:  # A renumbered copy of a held-out episode can have a training episode's name.
                hold_out_copies(_replace_scripted_keys(keys, content_keys))
            has_reused_name = _find_reused_names(episodes, stored, is_new)
            require_assumption(
                "episodes_keep_their_names", has_reused_name, "names of both sides have other content than before"
            )
            # The name alone decides only if its content was last read in another way, or if it is held out.
            read_ids, is_unrecognized = combine_keys("id as read", ids, reading_key), is_new.copy()
            is_read_anew, is_training_id = ~np.isin(read_ids, stored_keys), np.isin(ids, training_keys)
            is_decisive_id = is_read_anew | ~(is_training_id | has_training_actions)
            assign_sides(is_read_anew & is_training_id, np.isin(ids, held_out_keys) & is_decisive_id)
            if is_legacy:
                _assign_bag_parts(episodes, is_unrecognized, is_assigned & ~is_new, is_new, is_held_out)
            # A bag that is read in another way can have further parts, and its first part can be left out.
            first_ids = ids.copy()
            first_ids[is_new] = np.fromiter(map(derive_first_part_id, episodes[is_new]), np.uint64)
            is_new_part = (first_ids != ids) & ~np.isin(combine_keys("id as read", first_ids, reading_key), stored_keys)
            assign_sides(*(is_new_part & np.isin(first_ids, keys) for keys in (training_keys, held_out_keys)))
            assign_sides(False, np.isin(content_keys, content_keys[is_held_out]))
            for keys in action_keys:
                hold_out_copies(keys)
            has_held_out_start = is_new & np.isin(content["start"], np.setdiff1d(held_out_keys, training_keys))
            require_assumption("equal_starts_are_new", has_held_out_start, "it has the first frame and actions of one")
            is_training = is_assigned & ~is_new & ~is_held_out
            transition_counts, is_eligible = transition_counts * is_assigned, is_eligible & is_assigned
            # A site below its minimum trains no round, and may need these episodes later, so their side is not stored.
            is_hashed = stored.is_hashed or scope != BatchScope.ALL
            is_provisional = not is_hashed and bool(transition_counts[~is_held_out].sum() < self._min_transition_count)
            counts = None if is_provisional else transition_counts
            read_contents = np.stack([read_version_keys, content_keys, *action_keys], 1)[is_read]
            contents = np.concatenate([read_contents, contents[~np.isin(contents[:, 0], read_contents[:, 0])]])
            content_keys, *shared_keys = copy_keys = _look_up_contents(read_version_keys, contents)
            copies = _Copies(content_keys, _merge_groups([content_keys, *shared_keys]))
            # An episode with the actions of a training episode, also of a deleted one, can be its copy.
            training_actions = contents[np.isin(contents[:, 1], training_keys), 2:]
            is_training_copy = is_training | np.isin(shared_keys, training_actions).any(axis=0)
            is_candidate = is_new & ~np.isin(copies.group_keys, copies.group_keys[is_training_copy])
            has_held_out_hash = is_new & is_eligible & (action_keys[2] % np.uint64(EPISODES_PER_HELD_OUT) == 0)
            if is_hashed:
                is_unscripted = _replace_scripted_keys(copies.group_keys, ~content_keys) == copies.group_keys
                is_held_out |= has_held_out_hash & is_candidate & is_unscripted
            else:
                self._hold_out_new(ids, copies, counts, is_eligible, is_candidate, is_held_out)
            # Only this batch shows why these are trained on, so another would hold them out unless they are stored.
            is_exception = has_held_out_hash & ~is_held_out & ~is_training_copy
            if scope == BatchScope.TRAINING and not is_exception.any():
                return Assignment(is_held_out, problems, version_keys, is_ambiguous, copy_keys, unconfirmed)
            keys = np.stack(
                [
                    version_keys,
                    read_version_keys,
                    content_keys,
                    matched_starts,
                    *action_keys,
                    *named_keys,
                    ids,
                    read_ids,
                ],
                1,
            )
            is_stored = is_read & ~(is_held_out & is_new & is_provisional)
            if scope != BatchScope.ALL:
                is_stored &= is_exception | (is_held_out & (scope == BatchScope.EVALUATION))
                contents = contents[~np.isin(contents[:, 0], read_version_keys[is_read & ~is_stored])]
                matches, owners = matches[is_stored[owners]], owners[is_stored[owners]]
                is_continued[:] = False
            anchors, anchor_owners = _collect_anchors(compute_anchors, episodes, is_stored)
            training_keys = np.append(training_keys, anchors[~is_held_out[anchor_owners], KEY])
            held_out_keys = np.append(held_out_keys, anchors[is_held_out[anchor_owners], KEY])
            replaced_keys = matches[find_contained_anchors(episodes[owners], matches), KEY]
            kept_anchors = stored.anchors[~np.isin(stored.anchors[:, KEY], replaced_keys)]
            short_episodes = np.stack([episodes.frame_counts.astype(np.uint64), content["short"]], 1)
            short_episodes = short_episodes[is_stored & (content["short"] > 0)]
            sides = {
                "training": np.union1d(training_keys, keys[is_stored & ~is_held_out]),
                "held_out": np.union1d(held_out_keys, keys[is_stored & is_held_out]),
                "bag_anchors": merge_anchors(np.concatenate([kept_anchors, anchors])),
                "short_episodes": np.unique(np.vstack([stored.short_episodes[~is_continued], short_episodes]), axis=0),
                "ambiguous": np.union1d(stored.ambiguous, content["prefix"][is_ambiguous]),
                "contents": contents,
                "is_hashed": np.array([is_hashed]),
                "named": stored.named,
                "unscored": stored.unscored,
                "legacy_time_s": np.array([stored.legacy_time_s]),
                "unconfirmed_ids": np.union1d(
                    np.setdiff1d(stored.unconfirmed_ids, ids[is_stored]), ids[has_reused_name & ~is_read]
                ),
            }
            if not is_legacy or scope == BatchScope.ALL:  # Other batches still need the rules for release 0.3.0.
                sides["key_version"] = np.array([_KEY_VERSION])
            check_requests()
            save_tensors(self._path, sides)
            return Assignment(is_held_out, problems, version_keys, is_ambiguous, copy_keys, unconfirmed)

    def hold_out_named_episodes(
        self, named_indices: Mapping[str, Sequence[int]], copy_keys: EpisodeKeys, sampled_patterns: Set[str] | None
    ) -> tuple[NDArray[np.bool_], list[str]]:
        """Return which episodes the patterns name or have named, with their copies but not other runs of their scripts.

        `named_indices` has the episodes of each pattern of `held_out`, and `sampled_patterns` name further ones. The
        keys are stored for as long as their pattern is set, unless `sampled_patterns` is None. Also return the
        patterns that name no episode now, and have named episodes whose keys are not stored.
        """
        key_rows = np.stack([copy_keys[0], *(_replace_scripted_keys(keys, copy_keys[0]) for keys in copy_keys[1:])])
        groups = _merge_groups(list(key_rows)) if named_indices else NO_KEYS
        is_named, untraceable_patterns = np.zeros(copy_keys.shape[1], bool), []
        with lock_file(self._path.with_suffix(".lock")):
            rows = [(stored := self._load_keys().named)[:0]]
            for pattern, indices in named_indices.items():
                keys = stored[stored[:, 0] == (pattern_hash := _hash_pattern(pattern)), 1]
                is_known = np.asarray(np.isin(key_rows, keys).any(axis=0))
                is_known[list(indices)] = True
                is_named |= (is_copy := np.isin(groups, groups[is_known]))
                if indices:
                    keys = keys[keys != _SAMPLED_PATTERN_KEY]
                    if sampled_patterns and pattern in sampled_patterns:
                        keys = np.append(keys, np.uint64(_SAMPLED_PATTERN_KEY))
                elif _SAMPLED_PATTERN_KEY in keys:
                    untraceable_patterns.append(pattern)
                keys = np.union1d(keys, key_rows[:, is_copy])
                rows.append(np.stack([np.full_like(keys, pattern_hash), keys], 1))
            named = np.unique(np.vstack(rows), axis=0)
            if sampled_patterns is not None and self._path.exists() and not np.array_equal(named, stored):
                self._replace_tensor("named", named)
        return is_named, untraceable_patterns

    def load_unscored_keys(self) -> EpisodeKeys:
        return self._load_keys().unscored

    def add_unscored_keys(self, content_keys: EpisodeKeys) -> None:
        """Call it after `assign_episodes`, which creates the file."""
        with lock_file(self._path.with_suffix(".lock")):
            if not np.isin(content_keys, stored := self.load_unscored_keys()).all():
                self._replace_tensor("unscored", np.union1d(stored, content_keys))

    def _replace_tensor(self, name: str, values: EpisodeKeys) -> None:
        """The write changes the file's time, which stands for `legacy_time_s` in a file of release 0.3.0."""
        legacy_time = {"legacy_time_s": np.array([self._load_keys().legacy_time_s])}
        save_tensors(self._path, load_tensors(self._path) | legacy_time | {name: values})

    def has_known_content(self, episode: EpisodeTable, is_held_out: bool) -> bool:
        """Whether the files of the one `episode` now hold an episode of that side. Raises a transient LogError."""
        if isinstance(key := compute_prefix_key(episode), LogError):
            if is_transient_error(key):  # A rescan would leave the file out until the next periodic one.
                raise key
            return False
        training_keys, held_out_keys, *_ = self._load_keys()
        return np.uint64(key) in (held_out_keys if is_held_out else training_keys)

    def _hold_out_new(
        self,
        episode_ids: EpisodeKeys,
        copies: _Copies,
        transition_counts: NDArray[np.int64] | None,
        is_eligible: NDArray[np.bool_],
        is_candidate: NDArray[np.bool_],
        is_held_out: NDArray[np.bool_],
    ) -> None:
        """Extend `is_held_out` to its share. The ids are hashes, so the lowest are a reproducible random choice.

        With `transition_counts`, the training side keeps its margin above `min_transition_count`.
        """
        if (eligible_count := int(is_eligible.sum())) < MIN_EPISODE_COUNT:
            return
        missing_count = max(MIN_HELD_OUT_COUNT, eligible_count // EPISODES_PER_HELD_OUT) - int(is_held_out.sum())
        _, first_indices, groups = np.unique(copies.group_keys, return_index=True, return_inverse=True)
        sizes = np.bincount(groups)[groups]
        candidates = first_indices[(is_candidate & is_eligible & (sizes <= missing_count))[first_indices]]
        candidates = candidates[np.argsort(episode_ids[candidates])]
        chosen = candidates[np.cumsum(sizes[candidates]) <= missing_count]
        if transition_counts is not None:
            _, distinct_indices, originals = np.unique(copies.equal_keys, return_index=True, return_inverse=True)
            distinct_counts = np.zeros(len(distinct_indices), np.int64)  # The minimum counts equal transitions once.
            np.maximum.at(distinct_counts, originals, transition_counts * ~is_held_out)
            group_counts = np.bincount(groups[distinct_indices], distinct_counts)
            surplus = group_counts.sum() - _MINIMUM_MARGIN * self._min_transition_count
            chosen = chosen[np.cumsum(group_counts[groups[chosen]]) <= surplus]
        is_held_out[is_candidate & np.isin(groups, groups[chosen])] = True

    def _load_keys(self) -> _StoredKeys:
        no_contents = np.empty((0, 2 + _ACTION_KEY_COUNT), np.uint64)
        if not self._path.exists():
            return _StoredKeys(np.empty(0, np.uint64), np.empty(0, np.uint64), no_contents, False)
        try:
            sides = load_tensors(self._path)
            contents = sides.get("contents", no_contents)  # Release 0.4.0 stored no key of the rounded actions.
            contents = np.pad(contents, [(0, 0), (0, no_contents.shape[1] - contents.shape[1])], "edge")
            keys = _StoredKeys(sides["training"], sides["held_out"], contents, "key_version" not in sides)
            return keys._replace(
                anchors=sides.get("bag_anchors", keys.anchors),
                short_episodes=sides.get("short_episodes", keys.short_episodes),
                ambiguous=sides.get("ambiguous", keys.ambiguous),
                named=sides.get("named", keys.named),
                unscored=sides.get("unscored", keys.unscored),
                legacy_time_s=float(
                    sides.get("legacy_time_s", [min(self._path.stat().st_mtime, self._last_run_time_s)])[0]
                ),
                unconfirmed_ids=sides.get("unconfirmed_ids", keys.unconfirmed_ids),
                is_hashed=bool(np.any(sides.get("is_hashed", False))),
            )
        except (safetensors.SafetensorError, KeyError, ValueError) as error:
            raise IntegrityError(
                f"{self._path} is unreadable: {error}; delete it to choose the held-out episodes again"
            ) from error

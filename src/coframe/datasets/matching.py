"""Make a site's logs mean what the pool's public logs mean, or name each mismatch and the setting that fixes it."""

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace
from statistics import median_low
from typing import Any, NamedTuple

import msgspec
import numpy as np

from coframe.datasets.clock_columns import assume_clock_inputs, has_clock_note
from coframe.datasets.episode_keys import NO_KEYS, EpisodeKeys
from coframe.datasets.episode_units import UnitAmbiguityFile, check_units, format_unit_advice, has_declared_unit
from coframe.datasets.index import open_logs
from coframe.datasets.logs import Logs, get_column_factor
from coframe.datasets.naming import (
    VectorKind,
    choose_default_camera,
    find_counterparts,
    format_names,
    has_expected_columns,
    is_alias,
    is_camera_named,
    is_equivalent_camera,
    is_same_camera,
    list_surplus_positions,
)
from coframe.datasets.options import LogOptions, split_names
from coframe.datasets.ranges import (
    MAX_MAGNITUDE_RATIO,
    describe_flipped_signs,
    describe_range_mismatch,
)
from coframe.datasets.reader import Columns, LogError, Values
from coframe.datasets.steps import Step
from coframe.model.inputs import InputColumn, InputSpecification
from coframe.model.stem import Stem

_SAMPLED_SEGMENT_COUNT = 64
_FRAMES_PER_SEGMENT = 64
_MAX_LISTED_EPISODE_COUNT = 20


class MismatchError(LogError):
    """The logs are readable, but do not have the inputs of the pool."""


class MatchedLogs(NamedTuple):
    logs: Logs  # With the pool's columns in the pool's order, and with the options that select them.
    step: Step
    adjustments: list[str]  # What the operator should know about how the logs are read, and the exclusions.


def _find_camera(name: str, candidates: Sequence[str]) -> str | None:
    if name in candidates:
        return name
    matches = [camera for camera in candidates if is_same_camera(camera, name)]
    matches = matches or [camera for camera in candidates if is_equivalent_camera(camera, name)]
    # Several formats can each have a key for the one camera.
    if matches and all(is_alias(matches[0], camera) for camera in matches[1:]):
        return matches[0]
    return None


def _sample_vectors(logs: Logs) -> tuple[Values, Values]:
    """Return the actions and the states of evenly spaced segments. No frame is decoded."""
    segment_offsets = np.append(0, np.cumsum(-(-logs.episodes.frame_counts // _FRAMES_PER_SEGMENT)))
    segment_count, samples, cause = int(segment_offsets[-1]), [], "it has no frame"
    for segment in np.linspace(0, segment_count - 1, min(segment_count, _SAMPLED_SEGMENT_COUNT)).round():
        index = int(np.searchsorted(segment_offsets, segment, side="right")) - 1
        episode, start = logs.episodes[index], int(segment - segment_offsets[index]) * _FRAMES_PER_SEGMENT
        try:
            samples.append(logs.read_vectors(episode, range(episode.frame_count)[start : start + _FRAMES_PER_SEGMENT]))
        except LogError as error:  # Training reports each unreadable clip.
            cause = str(error)
    if not samples:
        raise LogError(f"no episode of {logs.path} can be read: {cause}")
    return np.concatenate([item.actions for item in samples]), np.concatenate([item.states for item in samples])


def _list_range_mismatches(logs: Logs, inputs: InputSpecification, actions: Values, states: Values) -> list[str]:
    def describe_mismatch(kind: VectorKind, values: Values) -> str | None:
        names, scale = getattr(logs, f"{kind}s").names, getattr(logs.options, f"{kind}_scale")
        factors = np.array([get_column_factor(name, scale) for name in names])
        return describe_range_mismatch(kind, names, values, getattr(inputs, f"{kind}s"), factors)

    mismatches = (
        describe_mismatch("action", actions),
        describe_mismatch("state", states),
        describe_flipped_signs(logs.actions.names, actions, states, inputs),
    )
    return list(filter(None, mismatches))


def _compute_scale_factor(logs: Logs, inputs: InputSpecification) -> float:
    """Return the median factor of the action or of the state, whichever is less, over the pool's nonzero columns."""
    medians = []
    for names, columns, scale in (
        (logs.actions.names, inputs.actions, logs.options.action_scale),
        (logs.states.names, inputs.states, logs.options.state_scale),
    ):
        used_names = [name for name, column in zip(names, columns, strict=True) if column.minimum or column.maximum]
        if used_names:
            medians.append(median_low(abs(get_column_factor(name, scale)) for name in used_names))
    return min(medians, default=1.0)


class _Matcher:
    def __init__(self, logs: Logs, stem: Stem) -> None:
        self.logs, self._stem = logs, stem
        self.mismatches: list[str] = []
        self.adjustments: list[str] = []
        self.exclusions: list[str] = []
        self._index_arguments: dict[str, Any] = {"selection": logs.required_selection, "index_cache": logs.index_cache}
        self._has_camera = bool(logs.options.camera or logs.required_selection.cameras)

    def _index_again(self, options: LogOptions | None = None, **arguments: Any) -> Logs:
        options = options or self.logs.options
        return open_logs(self.logs.listing, options, allow_any_camera=True, **self._index_arguments, **arguments)

    def select_pool_keys(self, inputs: InputSpecification) -> None:
        """Index the logs again if the pool's cameras or state keys select other data than the options do."""
        logs, options = self.logs, self.logs.options
        candidates = logs.selected_cameras if self._has_camera else logs.cameras
        cameras = tuple(filter(None, (_find_camera(name, candidates) for name in inputs.cameras)))
        is_matched = len(set(cameras)) == len(inputs.cameras)
        if is_matched and (cameras != logs.selected_cameras or len(candidates) > len(cameras)):
            options = msgspec.structs.replace(options, camera=cameras)
        if inputs.state_keys and not options.state:
            options = msgspec.structs.replace(options, state=inputs.state_keys)
        try:
            self.logs = logs if options == logs.options else self._index_again(options)
        except LogError as error:
            raise MismatchError(f"the logs lack an input of the pool; set `camera` or `state`: {error}") from error

    def select_pool_clocks(self, inputs: InputSpecification) -> None:
        """Read the columns that resemble clocks if the pool has one of them, as a pool of release 0.5.0 can."""

        def count_absent_columns(logs: Logs) -> int:
            pairs = (inputs.actions, logs.actions), (inputs.states, logs.states)
            return sum(
                find_counterparts(tuple(column.name for column in expected), columns.names).count(None)
                for expected, columns in pairs
            )

        logs = self.logs
        if count_absent_columns(logs) and has_clock_note(logs.findings.notes):
            with suppress(LogError):  # `match_columns` reports the mismatch.
                indexed = self._index_again(assume_clock_inputs(logs.options))
                if count_absent_columns(indexed) < count_absent_columns(logs):
                    self.logs = indexed
                    self.adjustments.append("columns that resemble clocks are read, because the pool has one of them")

    def select_pool_action(self, inputs: InputSpecification) -> None:
        """Use the joint states of most recordings if they have the pool's columns, which the others' commands lack."""
        logs, names = self.logs, tuple(column.name for column in inputs.actions)
        if (
            logs.has_column_choice
            and logs.options.action is None
            and None in find_counterparts(names, logs.actions.names)
        ):
            with suppress(LogError):  # `match_columns` reports the mismatch.
                indexed = self._index_again(prefer_commands=False)
                if None not in find_counterparts(names, indexed.actions.names):
                    self.logs, self._index_arguments["prefer_commands"] = indexed, False

    def select_pool_columns(self, inputs: InputSpecification) -> None:
        """Use the recordings that have the pool's columns, if most episodes lack them."""

        def has_pool_columns(logs: Logs) -> bool:
            return all(map(has_expected_columns, (logs.actions, logs.states), names))

        logs = self.logs
        names = tuple(column.name for column in inputs.actions), tuple(column.name for column in inputs.states)
        if logs.has_column_choice and not has_pool_columns(logs):
            with suppress(LogError):  # `match_columns` reports the mismatch.
                if has_pool_columns(indexed := self._index_again(pool_names=names)):
                    self.logs, self._index_arguments["pool_names"] = indexed, names
                    self.adjustments.append(
                        "the most common recordings lack columns of the pool, and are left out; if only the names "
                        "differ, set `rename`, `action_names` or `state_names`"
                    )

    def check_cameras(self) -> None:
        logs, stem = self.logs, self._stem
        if len(logs.selected_cameras) != stem.camera_count:
            expected = f" ({format_names(stem.inputs.cameras)})" if stem.inputs else ""
            self.mismatches.append(
                f"the camera count is {len(logs.selected_cameras)}, but the pool's is {stem.camera_count}{expected}. "
                f"Set `camera`, in the pool's order, from: {format_names(logs.cameras)}"
            )
        elif logs.options.camera is None and not self._has_camera:
            choose_default_camera(logs.path, logs.alternative_cameras, allow_any_camera=False)
        for name in split_names(logs.options.static_camera):
            if not any(is_camera_named(camera, name) for camera in logs.selected_cameras):
                self.mismatches.append(
                    f"`static_camera` has {name}, expected one of: {format_names(logs.selected_cameras)}"
                )
        if logs.options.frame_size not in (None, stem.frame_size):
            self.mismatches.append(f"`frame_size` is {logs.options.frame_size}, but the pool's is {stem.frame_size}")

    def match_columns(self, kind: VectorKind, columns: Columns, expected: Sequence[InputColumn]) -> Columns:
        expected_names = [column.name for column in expected]
        counterparts = find_counterparts(tuple(expected_names), columns.names)
        names = tuple(dict.fromkeys(filter(None, counterparts)))
        unused = [name for name in columns.names if name not in names]
        if len(names) < len(expected):
            absent = [name for name, found in zip(expected_names, counterparts, strict=True) if found is None]
            if len(columns.names) < len(expected):
                remedy = f"Set `{kind}` and `{kind}_field` to all keys or topics and fields that hold them"
            elif columns.positional_names.intersection(unused):
                remedy = f"Set `{kind}_names` to the pool's name for each column without a name, in the logs' order"
            else:
                remedy = f"If only the names differ, set `rename`, as in --rename '{unused[0]}=POOL_NAME'"
            self.mismatches.append(
                f"the {kind} {format_names(columns.keys)} has width {len(columns.names)} and the pool's has width "
                f"{len(expected)}, of which it lacks {format_names(absent or expected_names)}"
                + (f"; it has {format_names(unused)} instead" if unused else "")
                + f". {remedy}"
            )
        elif surplus_names := list_surplus_positions(columns, names):
            self.mismatches.append(
                f"the {kind} {format_names(columns.keys)} has more unnamed columns than the pool's "
                f"({format_names(expected_names)}), up to {surplus_names[-1]}, so a position does not identify a "
                f"column. Set `{kind}_names` to one name for each, in the logs' order: the pool's name, or any other "
                "for a column that the pool does not use"
            )
        if unused:
            self.adjustments.append(f"the pool does not use the {kind} columns {format_names(unused)}")
        if names != tuple(name for name in columns.names if name in names):
            self.adjustments.append(f"the {kind} columns are reordered by name, to the pool's order")
        return columns._replace(names=names, logged_names=columns.logged_names or columns.names)

    def include_narrower_recordings(self) -> None:
        """Index the logs again if recordings or frames may be left out for a column that the pool does not use."""
        logs, used_columns = self.logs, (self.logs.actions, self.logs.states)
        has_unused_columns = any(len(item.names) < len(item.logged_names) for item in used_columns)
        has_optional_columns = any(
            None in find_counterparts((name,), getattr(logs, f"{kind}s").names) for kind, name in logs.incomplete_names
        )
        if has_optional_columns or (logs.has_column_choice and has_unused_columns):
            indexed = self._index_again(used_columns=used_columns)
            self.logs = replace(indexed, actions=logs.actions, states=logs.states)

    def match_action_width(self) -> None:
        """A pool without an input specification knows columns by position. Keep the order in which it has had them."""
        actions, width = self.logs.actions, self._stem.action_width
        if len(actions.stored_order) == width and (len(actions.keys) == 1 or self.logs.options.action is None):
            self.logs = replace(self.logs, actions=actions._replace(names=actions.stored_order))
            if len(actions.keys) > 1:
                self.adjustments.append(f"the pool's action has no columns for {format_names(actions.keys[1:])}")
        elif len(actions.names) != width:
            self.mismatches.append(
                f"the action {format_names(actions.keys)} has width {len(actions.names)}, but the pool expects width "
                f"{width}. Set `action` and `action_field` to select the pool's columns"
            )
        names = format_names(self.logs.actions.names)
        self.adjustments.append(f"the pool publishes no action names, so it reads ({names}) by position")

    def choose_step(self) -> Step:
        """Use the median frame period over the frames, or that over the episodes if the former is a mismatch."""
        mismatch_count = len(self.mismatches)
        step = self._match_frame_period(self.logs.frame_period_s)
        if self.logs.frame_period_s is None or len(self.mismatches) == mismatch_count:
            return step
        period_s = float(np.nanquantile(self.logs.episodes.frame_periods_s, 0.5, method="higher"))
        del self.mismatches[mismatch_count:]
        return self._match_frame_period(period_s)

    def _match_frame_period(self, period_s: float | None) -> Step:
        stride = self.logs.options.frame_stride
        duration_s = self._stem.inputs.step_duration_s if self._stem.inputs else None
        if duration_s is None:
            step = Step.from_stride(stride or self._stem.frame_stride, period_s)
            self.adjustments.append(f"the pool publishes no step duration, so a step is {step.frame_stride} frames")
            return step
        step = Step(self._stem.frame_stride, duration_s)
        if period_s is None:
            self.mismatches.append(f"the pool's step is {duration_s:.4g} s, but the logs have no frame rate. Set `fps`")
            return step
        [nearest_stride], exact_stride = step.compute_strides(np.array([period_s])), duration_s / period_s
        rates = (
            f"the pool's step of {duration_s:.4g} s is {exact_stride:.3g} frames at the logs' {1 / period_s:.4g} fps"
        )
        if stride is not None and stride != nearest_stride and abs(stride - exact_stride) > 0.6:
            self.mismatches.append(f"`frame_stride` is {stride}, but {rates}. Remove `frame_stride`")
        elif stride is None and step.find_unfit_periods(np.array([period_s]))[0]:
            self.mismatches.append(
                f"{rates}. Record at a frame rate that makes it a whole number, or set `frame_stride` to "
                f"{nearest_stride} to train on steps of {nearest_stride * period_s:.4g} s"
            )
        elif (stride or nearest_stride) != step.frame_stride or abs(exact_stride / step.frame_stride - 1) > 0.01:
            self.adjustments.append(f"{rates}, so a step is {stride or nearest_stride} frames")
        return step if stride is None else Step.from_stride(stride, period_s)

    def check_ranges(self, inputs: InputSpecification) -> None:
        for mismatch in _list_range_mismatches(self.logs, inputs, *_sample_vectors(self.logs)):
            if self.logs.options.check_ranges:
                self.mismatches.append(f"{mismatch}. If the values are right, set `check_ranges` to false")
            else:
                self.adjustments.append(f"`check_ranges` is false, but {mismatch}")

    def exclude_other_units(
        self, inputs: InputSpecification, used_ids: EpisodeKeys, ambiguity_file: UnitAmbiguityFile | None
    ) -> str | None:
        """Leave out the episodes whose unit differs from the pool's, or else return why the options may be wrong.

        Small values are also those of an idle robot, so they count toward a refusal only if a scale can cause them.
        Large ones make the unit ambiguous unless the options declare it: slow motion in degrees passes for radians.
        """
        logs, (found, outliers) = self.logs, check_units(self.logs, inputs)
        problems = {index: item for index, item in found.items() if not item.is_undecided}
        summary = f"{len(problems):,} of {logs.episode_count:,} episodes have another unit than the others"
        messages = [problem.message for problem in problems.values()]
        min_ratio = _compute_scale_factor(logs, inputs) / MAX_MAGNITUDE_RATIO
        mismatch_count = sum(problem.ratio > min(min_ratio, 1) for problem in problems.values())
        is_excluded = np.isin(np.arange(logs.episode_count), list(problems))
        is_used = np.isin(logs.episodes.ids, used_ids) & ~is_excluded  # New recordings do not cost a site these.
        if ambiguity_file:
            ambiguity_file.check_changed_recording(logs, inputs)
        ambiguity = ambiguity_file.load_message(logs) if ambiguity_file else None
        for index, item in problems.items():
            if ambiguity is None and item.ratio > 1 and not has_declared_unit(logs, item.kind):
                ambiguity = f"{summary}, so the unit is ambiguous. {format_unit_advice(item, 'the others have')}"
                if ambiguity_file and not logs.listing.is_complete:
                    ambiguity_file.save_message(logs, logs.episodes[index], ambiguity)
        if ambiguity_file and ambiguity is None and outliers:
            ambiguity_file.check_adjacent_episodes(logs, inputs, outliers)
            ambiguity = ambiguity_file.load_message(logs)
        if is_excluded.all() and len({(item.kind, item.ratio > 1) for item in problems.values()}) == 1:
            return (
                f"no episode has the pool's unit: {messages[0]}. If the values are right, set `check_ranges` to false"
            )
        if is_excluded.all() or (2 * mismatch_count > logs.episode_count and not is_used.any()):
            return (
                f"{summary}, and no scale converts both; select one kind with `data` or `episodes`. "
                f"{messages[0]}. If the values are right, set `check_ranges` to false"
            )
        undecided = [index for index in found if index not in problems and not is_used[index]]
        if ambiguity is not None:
            is_ambiguous = ~is_used
        else:
            is_ambiguous = np.isin(np.arange(logs.episode_count), undecided)
            if undecided:
                advice = format_unit_advice(found[undecided[0]], "all episodes have")
                ambiguity = f"a sample cannot tell large values from slow motion in another unit. {advice}"
        if (is_excluded := is_excluded | is_ambiguous).all():
            return ambiguity
        if ambiguity is not None:
            self.exclusions.append(f"new episodes are left out, now {is_ambiguous.sum():,}, because {ambiguity}")
        if problems:
            cause = f"{summary} or an idle robot, and are left out unless check_ranges = false under [logs]"
            self.exclusions += [cause, *messages[:_MAX_LISTED_EPISODE_COUNT]]
        self.logs = replace(logs, episodes=logs.episodes[~is_excluded])
        return None


def exclude_unfit_episodes(logs: Logs, step: Step) -> tuple[Logs, list[str]]:
    """Return the episodes whose frame rate fits `step`, and a message for each cause that leaves episodes out."""
    episodes, messages = logs.episodes, []
    is_unfit = step.find_unfit_periods(episodes.frame_periods_s)
    is_short = ~is_unfit & (episodes.frame_counts <= step.compute_strides(episodes.frame_periods_s))
    for is_excluded, cause in (
        (is_unfit, "have no frame rate (set `fps`), or one at which a step is not a whole number of frames"),
        (is_short, "are shorter than one step"),
    ):
        if is_excluded.any():
            first = episodes[int(is_excluded.argmax())]
            messages.append(
                f"{is_excluded.sum():,} episodes are left out, which {cause}; one is {first.name} of {first.path}"
            )
    return replace(logs, episodes=episodes[~is_unfit]) if is_unfit.any() else logs, messages


def match_logs(
    logs: Logs,
    stem: Stem,
    used_ids: EpisodeKeys = NO_KEYS,
    step: Step | None = None,
    ambiguity_file: UnitAmbiguityFile | None = None,
) -> MatchedLogs:
    """Select the pool's cameras and state, reorder columns by name, and choose the step by time.

    `used_ids` has the ids of the episodes that the site has used. They stay in use if others have an ambiguous unit.
    `step` is that of an earlier batch of the same logs, whose median frame rate can differ.
    Raises MismatchError with every mismatch that has no unambiguous correction.
    """
    matcher = _Matcher(logs, stem)
    if (inputs := stem.inputs) is None:
        matcher.match_action_width()
        matcher.logs = replace(matcher.logs, states=matcher.match_columns("state", logs.states, ()))
    else:
        matcher.select_pool_keys(inputs)
        matcher.select_pool_clocks(inputs)
        matcher.select_pool_action(inputs)
        matcher.select_pool_columns(inputs)
        if (cameras := matcher.logs.selected_cameras) != inputs.cameras:
            matcher.adjustments.insert(
                0, f"camera {format_names(cameras)} is read as the pool's {format_names(inputs.cameras)}"
            )
        actions = matcher.match_columns("action", matcher.logs.actions, inputs.actions)
        states = matcher.match_columns("state", matcher.logs.states, inputs.states)
        matcher.logs = replace(matcher.logs, actions=actions, states=states)
        if not matcher.mismatches:
            matcher.include_narrower_recordings()
            unit_mismatch = None
            if logs.options.check_ranges:
                unit_mismatch = matcher.exclude_other_units(inputs, used_ids, ambiguity_file)
            matcher.check_ranges(inputs)
            matcher.mismatches += filter(None, [unit_mismatch])
    matcher.check_cameras()
    matcher.mismatches += matcher.logs.ambiguities[:1]
    if logs.listing.is_complete and (unmatched := matcher.logs.find_named_episodes(logs.options.held_out)[1]):
        message = f"`held_out` has {format_names(unmatched)}, expected the name or the path of a usable episode"
        (matcher.exclusions if len(used_ids) else matcher.mismatches).append(message)
    step = step or matcher.choose_step()
    if matcher.mismatches:
        lines = "".join(f"\n  - {mismatch}." for mismatch in matcher.mismatches)
        raise MismatchError(
            f"{logs.listing} does not match the pool's inputs:{lines}\n"
            "Each setting is an option of `coframe site join`, and a key of [logs] in site.toml, which "
            "`coframe site apply` commits."
        )
    logs, exclusions = exclude_unfit_episodes(matcher.logs, step)
    findings = replace(logs.findings, exclusions=matcher.exclusions + exclusions)
    return MatchedLogs(replace(logs, findings=findings, groups=()), step, matcher.adjustments + findings.exclusions)

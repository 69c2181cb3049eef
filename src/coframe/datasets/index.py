"""Index the recordings below a path, and reduce them to one set of named columns."""

import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import chain
from pathlib import Path

import msgspec
import numpy as np

from coframe.datasets.assumptions import Ambiguity, group_ambiguities
from coframe.datasets.catalog import Catalog
from coframe.datasets.discovery import EXPECTED_LOGS, Findings, FoundRecording, import_reader
from coframe.datasets.disk_cache import DiskCache, load_or_read
from coframe.datasets.episode_table import ROW_TYPE, EpisodeFile, EpisodeSource, EpisodeTable
from coframe.datasets.listing import Listing, draw_listing
from coframe.datasets.logs import Logs, is_match
from coframe.datasets.naming import (
    VECTOR_KINDS,
    find_counterparts,
    format_names,
    format_rename_advice,
    has_expected_columns,
    has_several_cameras,
    is_depth_name,
    is_equivalent_camera,
    is_renamed_to,
    normalize_name,
    rename_camera,
    rename_columns,
)
from coframe.datasets.options import LogOptions
from coframe.datasets.progress import ProgressLog
from coframe.datasets.reader import ChoiceError, Columns, LogError, Recording, require_store
from coframe.datasets.selection import (
    BAG_FORMATS,
    InputGroup,
    InputSelection,
    get_format_family,
    index_selected_inputs,
    normalize_keys,
)
from coframe.datasets.workers import Workers

PoolNames = tuple[tuple[str, ...], tuple[str, ...]]  # Of the pool's action columns and state columns.

_LISTED_EPISODE_COUNT = 20
_FRAME_RATE_TOLERANCE = 1.1
_MAX_AMBIGUOUS_SHARE = 1 / 3  # Of the logs' bytes.


class NoEpisodeError(LogError):
    """No episode of a listing is usable, so a larger batch or a newer listing may have one."""

    def __init__(self, message: str, has_missing_episodes: bool = False) -> None:
        super().__init__(message)
        self.has_missing_episodes = has_missing_episodes


def _index_usable_camera(
    index_files: Callable[..., Recording], paths: Sequence[Path], options: LogOptions, allow_any_camera: bool
) -> Recording:
    """If any camera is allowed and the first has no episode, as a slow debug topic does, use the next that has one."""
    first = index_files(paths, options, allow_any_camera)
    if first.episodes or first.ambiguous or first.reader is None or not allow_any_camera or options.camera is not None:
        return first
    for camera in first.available_cameras:
        name = rename_camera(camera, first.available_cameras, options)
        if camera in first.cameras or is_depth_name(name):
            continue
        with suppress(LogError):
            camera_options = msgspec.structs.replace(options, camera=name)
            recording = index_files(paths, camera_options, False)
            first.linked_paths |= recording.linked_paths
            if recording.episodes:
                causes = chain((problem.message for problem in first.unreadable + first.missing), first.dropped_frames)
                recording.notes.append(
                    f"the camera {first.cameras[0]} of {first.path} has no episode: {next(causes, 'it has no frame')}"
                )
                return replace(recording, linked_paths=first.linked_paths)
    return first


def _list_optional_columns(recording: Recording, used_columns: Sequence[Columns]) -> frozenset[tuple[str, int]]:
    """Return those of the recording's `incomplete_columns` that are not among `used_columns`."""
    return frozenset(recording.incomplete_columns).difference(
        (kind, columns.names.index(name))
        for kind, columns, used in zip(VECTOR_KINDS, (recording.actions, recording.states), used_columns, strict=True)
        for name in filter(None, find_counterparts(used.names, columns.names))
    )


def _index_recording(
    options: LogOptions,
    allow_any_camera: bool,
    cache: DiskCache | None,
    used_columns: tuple[Columns, Columns] | None,
    found: FoundRecording,
) -> Recording | LogError:
    def load_recording(**arguments: frozenset[tuple[str, int]]) -> Recording:
        subset = {"subset": found.subset} if found.subset else {}
        index_files = partial(import_reader(found.module_name, found.paths[0]).index_recording, **arguments, **subset)
        # The other options apply after indexing.
        read_options = msgspec.structs.replace(
            options, episodes=(), frame_stride=None, check_ranges=True, static_camera=None, held_out=()
        )
        is_any_camera = allow_any_camera and options.camera is None
        recording: Recording = load_or_read(
            cache,
            found.paths[0],
            found.iterate_files(),
            partial(_index_usable_camera, index_files, found.paths, options, allow_any_camera),
            read_options,
            is_any_camera,
            found.subset,
            *map(sorted, arguments.values()),
            list_linked_files=lambda result: sorted(result.linked_paths),
        )
        actions, states = (rename_columns(recording, kind, options.rename) for kind in VECTOR_KINDS)
        return replace(recording, actions=actions, states=states)

    try:
        recording = load_recording()
        if used_columns and (optional_columns := _list_optional_columns(recording, used_columns)):
            recording = load_recording(optional_columns=optional_columns)
    except LogError as error:
        return error
    except OSError as error:  # `Path.is_file` raises it in a directory without search permission.
        return LogError(f"{found.paths[0]}: {error}")
    keys = recording.available_cameras
    available_cameras = [rename_camera(camera, keys, options) for camera in keys]
    cameras = tuple(rename_camera(camera, keys, options) for camera in recording.cameras)
    return replace(recording, available_cameras=available_cameras, cameras=cameras)


def _index_selected_recording(
    options: LogOptions,
    selection: InputSelection,
    allow_any_camera: bool,
    cache: DiskCache | None,
    used_columns: tuple[Columns, Columns] | None,
    found: FoundRecording,
) -> Recording | LogError:
    with require_store():
        return index_selected_inputs(
            lambda selected: _index_recording(selected, allow_any_camera, cache, used_columns, found),
            options,
            selection,
        )


@dataclass
class _Group:
    """The episodes of recordings with equal formats, keys and columns."""

    example: Recording  # Without its reader and its episodes.
    recording_count: int = 0
    episode_count: int = 0  # A bag counts once, because damage can split it into any number of episodes.
    rows: bytearray = field(default_factory=bytearray)

    def count_frames(self) -> int:
        return int(np.frombuffer(self.rows, ROW_TYPE)["frame_count"].sum())

    def build_input_group(self) -> InputGroup:
        example = self.example
        cameras = () if _has_several_cameras(example) else example.cameras
        keys = {get_format_family(example): example.actions.keys}
        ids = np.frombuffer(self.rows, ROW_TYPE)["id"].copy()
        return InputGroup(InputSelection(cameras, keys, example.has_measured_action), ids)

    def describe_recordings(self) -> str:
        return str(self.example.path) + (f" (and {self.recording_count - 1} more)" if self.recording_count > 1 else "")


def _has_several_cameras(recording: Recording) -> bool:
    return has_several_cameras(recording.available_cameras)


def _has_columns(actual: Columns, expected: Columns) -> bool:
    """With another number of unnamed columns, a position does not identify a column."""
    has_equal_positions = actual.positional_names == expected.positional_names
    uses_positions = not expected.positional_names.isdisjoint(expected.names)
    counterparts = set(find_counterparts(expected.names, actual.names)) - {None}
    return len(counterparts) == len(expected.names) and (has_equal_positions or not uses_positions)


def _describe_inputs(recording: Recording) -> str:
    actions, states = recording.actions, recording.states
    return (
        f"camera {format_names(recording.cameras)} and action {format_names(actions.keys)} "
        f"({format_names(actions.names)}) of width {len(actions.names)}"
        + (f" and state ({format_names(states.names)})" if states.names else "")
    )


class _IndexBuilder:
    def __init__(
        self,
        listing: Listing,
        options: LogOptions,
        selection: InputSelection,
        used_columns: tuple[Columns, Columns] | None,
    ) -> None:
        self._listing, self._options, self._file = listing, options, EpisodeFile()
        self._selection, self._used_columns = selection, used_columns
        self.findings = Findings()
        self.findings.add_findings(listing.findings)
        self._ambiguities: list[Ambiguity] = []
        self._named_problems: set[str] = set()  # The messages of unreadable episodes whose names are known.
        self._groups: dict[object, _Group] = {}
        self._cameras: dict[str, None] = {}
        self._matched_patterns: set[str | int] = set()
        self._first_names: list[str] = []
        self._unselected_count = 0
        self._uses_swap_red_blue = False
        self._incomplete_names: set[tuple[str, str]] = set()

    def _is_selected(self, recording: Recording, name: str) -> bool:
        """A bag's name selects all of its episodes, which get the suffix :N when the bag gains a second one."""
        names = {name, re.sub(r":\d+$", "", name)} if recording.format in BAG_FORMATS else {name}
        patterns = {pattern for pattern in self._options.episodes if any(is_match(key, str(pattern)) for key in names)}
        self._matched_patterns |= patterns
        return bool(patterns) or not self._options.episodes

    def add_recording(self, recording: Recording, probability: float) -> None:
        findings = self.findings
        findings.missing += [message for name, message in recording.missing if self._is_selected(recording, name)]
        findings.unreadable += [
            message for name, message in recording.unreadable if not name or self._is_selected(recording, name)
        ]
        self._ambiguities += [
            item for item in recording.ambiguous if not item.name or self._is_selected(recording, item.name)
        ]
        self._named_problems.update(message for name, message in recording.unreadable if name)
        self._uses_swap_red_blue |= recording.uses_swap_red_blue
        self._incomplete_names.update(
            (kind, getattr(recording, f"{kind}s").names[index]) for kind, index in recording.incomplete_columns
        )
        findings.notes |= dict.fromkeys(recording.notes)
        findings.dropped_frames += recording.dropped_frames
        self._cameras |= dict.fromkeys(recording.available_cameras)
        listed_episodes = recording.episodes[: _LISTED_EPISODE_COUNT - len(self._first_names)]
        self._first_names += [episode.name for episode in listed_episodes]
        episodes = [episode for episode in recording.episodes if self._is_selected(recording, episode.name)]
        self._unselected_count += len(recording.episodes) - len(episodes)
        if episodes and recording.reader is not None:
            key = (
                recording.format,
                recording.cameras,
                _has_several_cameras(recording),
                recording.actions.keys,
                recording.actions.names,
                recording.states.names,
            )
            group = self._groups.setdefault(key, _Group(replace(recording, reader=None, episodes=[])))
            name = self._listing.get_recording_name(recording.path)
            source = EpisodeSource(recording.reader, recording.actions.names, recording.states.names, name)
            group.rows += self._file.append_episodes(source, episodes, probability).tobytes()
            group.recording_count += 1
            group.episode_count += 1 if recording.format in BAG_FORMATS else len(episodes)

    def _has_other_camera(self, recording: Recording, reference: Recording) -> bool:
        """Compare two default cameras. In another format, the first of several cameras must have an equivalent key."""
        if self._options.camera or self._selection.cameras:
            return False
        if normalize_keys(recording.cameras) == normalize_keys(reference.cameras):
            return False
        cameras = recording.cameras[0], reference.cameras[0]
        if is_renamed_to(*cameras, self._options) or is_renamed_to(cameras[1], cameras[0], self._options):
            return False
        return get_format_family(recording) == get_format_family(reference) or not is_equivalent_camera(*cameras)

    def _has_vectors(self, recording: Recording, reference: Recording) -> bool:
        """Whether `recording` has the columns of `reference`, and commands if that has commands."""
        used_columns = self._used_columns or (reference.actions, reference.states)
        has_columns = all(map(_has_columns, (recording.actions, recording.states), used_columns))
        return has_columns and (reference.has_measured_action or not recording.has_measured_action)

    def _find_other_action(self, recording: Recording, reference: Recording) -> Recording | None:
        """Return a recording of the same format family whose default action keys conflict with those of `recording`."""
        family, others = get_format_family(recording), [reference]
        if family != get_format_family(reference):
            others = [group.example for group in self._groups.values() if self._has_vectors(group.example, reference)]
        for other in others if self._options.action is None else ():
            if get_format_family(other) == family and (
                normalize_keys(other.actions.keys) != normalize_keys(recording.actions.keys)
            ):
                return other
        return None

    def _describe_ambiguity(self, recording: Recording, reference: Recording) -> str | None:
        """Name the option that chooses between two recordings which both have the columns."""
        if recording.has_measured_action != reference.has_measured_action or not self._has_vectors(
            recording, reference
        ):
            return None
        if self._has_other_camera(recording, reference):
            first, second = reference.cameras[0], recording.cameras[0]
            return (
                f"{reference.path} has the camera {first}, and {recording.path} has {second}. Set `camera` to one of "
                f"them, as in --camera '{first}'; {format_rename_advice(second, first)}"
            )
        if not self._selection.action_keys and (other := self._find_other_action(recording, reference)):
            first, second = (",".join(item.actions.keys) for item in (other, recording))
            return (
                f"{other.path} has the action {first}, and {recording.path} has {second}. Set `action` to one of them, "
                f"as in --action '{first}'"
            )
        return None

    def _choose_reference(self, prefer_commands: bool, pool_names: PoolNames | None) -> Recording:
        """Prefer commands, then the columns `pool_names`, then the inputs of the most episodes."""

        def get_inputs(recording: Recording) -> object:
            return recording.cameras, *(
                frozenset(map(normalize_name, item.names)) for item in (recording.actions, recording.states)
            )

        def get_action_counts(recording: Recording) -> Counter[object]:
            return action_counts[get_inputs(recording), get_format_family(recording), recording.has_measured_action]

        def has_most_common_action(recording: Recording) -> bool:
            """Without `action`, recordings of the reference's format family with other action keys are left out."""
            counts = get_action_counts(recording)
            return self._options.action is not None or counts[recording.actions.keys] == max(counts.values())

        def get_rank(recording: Recording, are_commands_first: bool, counts: Counter[object]) -> tuple[int, ...]:
            """Of several spellings of the same columns, prefer one that the scales' patterns match."""
            inputs, vectors = get_inputs(recording), (recording.actions, recording.states)
            return (
                are_commands_first and not recording.has_measured_action,
                pool_names is not None and all(map(has_expected_columns, vectors, pool_names)),
                counts[inputs],
                self._describe_unmatched_scale(recording) is None,
                has_most_common_action(recording),
                not recording.has_measured_action,
                frame_counts[inputs],
            )

        def find_most_common(are_commands_first: bool) -> Recording:
            """Scales that match only the columns of most recordings show that those are the intended ones."""
            by_episodes, by_recordings = (
                max(examples, key=partial(get_rank, are_commands_first=are_commands_first, counts=counts))
                for counts in (episode_counts, recording_counts)
            )
            return by_recordings if self._describe_unmatched_scale(by_episodes) else by_episodes

        recording_counts, episode_counts, frame_counts = (Counter[object]() for _ in range(3))
        action_counts = defaultdict[object, Counter[object]](Counter)
        for group in self._groups.values():
            get_action_counts(group.example)[group.example.actions.keys] += group.episode_count
            recording_counts[inputs := get_inputs(group.example)] += group.recording_count
            episode_counts[inputs] += group.episode_count
            frame_counts[inputs] += group.count_frames()
        examples = [group.example for group in self._groups.values()]
        preferred, common = find_most_common(are_commands_first=True), find_most_common(are_commands_first=False)
        # Scales that name only the joints show that the joint states are the intended action.
        if not prefer_commands or (
            self._describe_unmatched_scale(preferred) and not self._describe_unmatched_scale(common)
        ):
            return common
        return preferred

    def _check_selection(self) -> None:
        path, findings = self._listing, self.findings
        patterns = self._options.episodes if self._listing.is_complete else ()  # Other batches can have them.
        unmatched = [str(pattern) for pattern in patterns if pattern not in self._matched_patterns]
        file_problems = [message for message in findings.unreadable if message not in self._named_problems]
        file_problems += [item.message for item in self._ambiguities if not item.name]
        if unmatched and file_problems and self._groups:  # The unreadable files can hold those episodes.
            findings.missing += [f"{path} has no readable episode {pattern}" for pattern in unmatched]
        elif unmatched and self._first_names:
            message = f"{path} has no episode {', '.join(unmatched)}; its first episodes are: "
            causes = [f"; a file that may hold it is unreadable: {cause}" for cause in file_problems[:1]]
            raise LogError("".join([message, ", ".join(self._first_names), *causes]))
        if not self._groups:
            message = f"{path} has no logs, expected {EXPECTED_LOGS}"
            if ambiguous := [line for group in findings.left_out for line in group.format_lines()]:
                message = f"{path} has no usable episode: {'; '.join([*findings.unreadable[:1], *ambiguous])}"
            elif cause := next(chain(findings.unreadable, findings.missing, reversed(findings.notes)), None):
                message = f"{path} has no readable episode: {cause}"
            raise NoEpisodeError(message, len(findings.missing) > len(findings.unreadable))

    def _describe_unmatched_scale(self, reference: Recording) -> str | None:
        """An option that applies to no column is a typing error."""
        options = self._options
        for option, patterns, candidates in (
            ("action_scale", options.action_scale, reference.actions.names),
            ("state_scale", options.state_scale if options.state else (), reference.states.names),
        ):
            for pattern in patterns:
                if not any(is_match(name, pattern) for name in candidates):
                    return f"`{option}` has {pattern!r}, which matches none of: {format_names(candidates)}"
        return None

    def build_logs(self, prefer_commands: bool, pool_names: PoolNames | None) -> Logs:
        self.findings.left_out = group_ambiguities(self._ambiguities, self._options.assume)
        self._check_selection()
        reference = self._choose_reference(prefer_commands, pool_names)
        findings, rows, formats = self.findings, bytearray(), set()
        if message := self._describe_unmatched_scale(reference):
            raise LogError(message)
        has_column_choice, ambiguities, action_keys = False, [], {}
        for group in self._groups.values():
            example, recordings = group.example, group.describe_recordings()
            has_other_camera = self._has_other_camera(example, reference)
            if (
                has_other_camera
                or self._find_other_action(example, reference)
                or not self._has_vectors(example, reference)
            ):
                ambiguities.append(self._describe_ambiguity(example, reference))
                has_column_choice |= not (
                    _has_columns(example.actions, reference.actions) and _has_columns(example.states, reference.states)
                )
                actual, expected = _describe_inputs(example), _describe_inputs(reference)
                if example.has_measured_action and not reference.has_measured_action:
                    findings.dropped_frames["the bag has joint states, but no command"] += group.count_frames()
                    findings.add_note(f"{recordings} has no message of {format_names(reference.actions.keys)}")
                else:
                    message = f"{recordings} has {actual}, expected {expected} as elsewhere"
                    if has_other_camera:
                        message += f"; {format_rename_advice(example.cameras[0], reference.cameras[0])}"
                    elif self._has_vectors(example, reference):
                        message += f'; to use it instead, set action = "{",".join(example.actions.keys)}" under [logs]'
                    findings.unreadable.append(message)
                continue
            rows += group.rows
            formats.add(example.format)
            action_keys[get_format_family(example)] = example.actions.keys
            if not all(map(is_equivalent_camera, example.cameras, reference.cameras)):
                findings.add_note(
                    f"the camera names differ: {recordings} has {format_names(example.cameras)}, "
                    f"which is read as {format_names(reference.cameras)}"
                )
            if example.actions.names != reference.actions.names:
                findings.add_note(
                    f"the action names differ: {recordings} has ({format_names(example.actions.names)}), "
                    f"which are read by name as ({format_names(reference.actions.names)})"
                )
        episodes = EpisodeTable(self._file, np.sort(np.frombuffer(rows, ROW_TYPE), order="offset"))
        self._add_summary_notes(reference, episodes)
        inputs = reference.available_cameras, reference.cameras, reference.actions, reference.states
        return Logs(
            self._listing,
            self._options,
            ", ".join(sorted(formats)),
            list(self._cameras),
            *inputs,
            episodes,
            findings,
            self._selection,
            InputSelection(reference.cameras, action_keys, reference.has_measured_action),
            [group.build_input_group() for group in self._groups.values()],
            list(filter(None, ambiguities)),
            has_column_choice,
            incomplete_names=frozenset(self._incomplete_names),
        )

    def _add_summary_notes(self, reference: Recording, episodes: EpisodeTable) -> None:
        rates = 1 / episodes.frame_periods_s[~np.isnan(episodes.frame_periods_s)]
        if len(rates) and rates.max() > _FRAME_RATE_TOLERANCE * rates.min():
            listed_rates = format_names(dict.fromkeys(f"{rate:.3g}" for rate in np.unique(rates.round(1))))
            self.findings.add_note(f"the frame rates differ: fps ({listed_rates}); model steps are cut by time")
        if reference.has_measured_action:
            has_commands = not all(group.example.has_measured_action for group in self._groups.values())
            subject = "most recordings" if has_commands else "the logs"
            self.findings.add_note(
                f"{subject} have no command topic, so the action is the measured {reference.actions.keys[0]}"
            )
        if self._options.swap_red_blue is not None and not self._uses_swap_red_blue:
            self.findings.add_note("`swap_red_blue` has no effect, because each camera's format has a channel order")
        if self._unselected_count:
            self.findings.add_note(f"`episodes` leaves out {self._unselected_count:,} episodes")


def _compute_total_size(recordings: Iterable[FoundRecording]) -> int:
    total_size = 0
    for path in chain.from_iterable(found.iterate_files() for found in recordings):
        with suppress(OSError):
            total_size += path.stat().st_size
    return total_size


def open_logs(
    path: Path | Listing,
    options: LogOptions | None = None,
    *,
    allow_any_camera: bool = False,
    workers: Workers | None = None,
    index_cache: DiskCache | None = None,
    used_columns: tuple[Columns, Columns] | None = None,
    prefer_commands: bool = True,
    pool_names: PoolNames | None = None,
    selection: InputSelection | None = None,
) -> Logs:
    """Index a LeRobot data set, an HDF5 file, a bag, or a directory tree of those, or a listing.

    Raises LogError if no episode is readable. With `allow_any_camera`, the first of several cameras is the default.
    With `index_cache`, unchanged recordings are not read, and `workers` are not used.
    With `used_columns`, a recording needs only those action and state columns, and not all that most recordings have.
    Without `prefer_commands`, the default action is that of most recordings, also if it is a joint state.
    With `pool_names`, recordings that have those columns take precedence over more common ones.
    With `selection`, recordings are read with its keys, and those without them are left out.
    """
    options, workers = options or LogOptions(), workers if workers and not index_cache else Workers()
    listing = path
    if not isinstance(listing, Listing):
        listing = draw_listing(
            Catalog([listing]), options, np.random.default_rng(0), cache=index_cache, workers=workers
        )
    selection = selection or InputSelection()
    builder = _IndexBuilder(listing, options, selection, used_columns)
    index_recording = partial(
        _index_selected_recording, options, selection, allow_any_camera, index_cache, used_columns
    )
    results = workers.map_items(index_recording, listing.recordings)
    choice_errors, recording_count, progress = {}, 0, ProgressLog("indexing recordings", total=len(listing.recordings))
    for index, found in enumerate(listing.recordings):
        if isinstance(result := next(results), LogError):
            builder.findings.unreadable.append(str(result))
            if isinstance(result, ChoiceError):
                choice_errors[found] = result
        else:
            builder.add_recording(result, found.probability)
            recording_count += bool(result.episodes)
        progress.report_count(index + 1)
    # A few ambiguous recordings do not cost the others. Their episodes are unknown, so file sizes are compared too.
    if choice_errors and not selection.action_keys and len(choice_errors) >= recording_count:
        total_size = _compute_total_size(listing.recordings)
        if not recording_count or _compute_total_size(choice_errors) >= _MAX_AMBIGUOUS_SHARE * total_size:
            raise next(iter(choice_errors.values()))
    return replace(builder.build_logs(prefer_commands, pool_names), index_cache=index_cache)

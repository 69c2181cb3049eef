"""Choose the keys of a recording, and name their columns in the same way for every format."""

import re
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache
from itertools import compress
from pathlib import Path
from typing import Literal

from coframe.datasets.options import LogOptions, Names, split_names
from coframe.datasets.reader import ChoiceError, Columns, LogError, Recording

VectorKind = Literal["action", "state"]
VECTOR_KINDS: tuple[VectorKind, ...] = ("action", "state")

_MAX_LISTED_NAMES = 40
_WORD_SYNONYMS = {"pos": "", "position": "", "vel": "velocity"}
# A depth_camera has color streams too.
_DEPTH_WORD = re.compile(r"\b(depths?|depthmaps?|depthimage|disparity)\b(?! (cam|camera|sensor)\b)")
_COLOR_WORD = re.compile(r"\b(color|colour|rgb)\b")
_GENERIC_CAMERA_WORDS = frozenset(
    (
        "obs",
        "observation",
        "observations",
        "cam",
        "camera",
        "image",
        "images",
        "raw",
        "rect",
        "color",
        "rgb",
        "compressed",
        "ffmpeg",
        "foxglove",
        "video",
    )
)


def format_names(names: Iterable[str]) -> str:
    listed = list(names)
    omitted_count = len(listed) - _MAX_LISTED_NAMES
    return ", ".join(listed[:_MAX_LISTED_NAMES]) + (f" and {omitted_count} more" if omitted_count > 0 else "")


def build_sort_key(name: str) -> list[str | int]:
    """Order embedded numbers by value: demo_2 precedes demo_10."""
    return [int(part) if index % 2 else part for index, part in enumerate(re.split(r"([0-9]+)", name))]


def split_words(name: str) -> list[str]:
    """Return the lowercase words and numbers of a name in snake case, camel case or dotted form."""
    return re.findall(r"[^\W\d_]+|\d+", re.sub(r"(?<=[a-z])(?=[A-Z])", " ", name).lower())


def normalize_name(name: str) -> str:
    """LeRobot's elbow_flex.pos is ROS's ElbowFlex. Only a last word is replaced, so position.x is not x."""
    *words, last_word = split_words(name) or [name]
    return "".join([*words, _WORD_SYNONYMS.get(last_word, last_word)])


@lru_cache(64)
def find_counterparts(names: tuple[str, ...], candidates: tuple[str, ...]) -> tuple[str | None, ...]:
    """Return for each of `names` the equal candidate, or else the only one with another spelling, or else None."""

    def find_counterpart(name: str) -> str | None:
        if name in candidates:
            return name
        matches = [candidate for candidate in candidates if normalize_name(candidate) == normalize_name(name)]
        return matches[0] if len(matches) == 1 else None

    return tuple(map(find_counterpart, names))


def is_depth_name(name: str) -> bool:
    """For images whose encoding can be that of a camera. The last part that says depth or color decides."""
    for part in reversed(re.split(r"[./]", name)):
        if _DEPTH_WORD.search(words := " ".join(split_words(part))):
            return True
        if _COLOR_WORD.search(words):
            break
    return False


def is_same_camera(first: str, second: str) -> bool:
    """Whether one name ends with the other, without the parts that any camera has, such as image_raw."""

    def list_parts(name: str) -> list[str]:
        return [part for part in re.split(r"[./]", name) if not _GENERIC_CAMERA_WORDS.issuperset(split_words(part))]

    shorter, longer = sorted(map(list_parts, (first, second)), key=len)
    return longer[-len(shorter) :] == shorter and is_depth_name(first) == is_depth_name(second)


def list_camera_words(name: str) -> list[str]:
    """Return the words that distinguish a camera. /camera/image_raw has none."""
    return [word for word in split_words(name) if word not in _GENERIC_CAMERA_WORDS]


def is_equivalent_camera(first: str, second: str) -> bool:
    """Like `is_same_camera`, and also true for robomimic's top_image and LeRobot's observation.images.top."""
    return is_same_camera(first, second) or list_camera_words(first) == list_camera_words(second)


def is_alias(first: str, second: str) -> bool:
    """Whether the keys name one camera in different formats, which differ in their separators."""
    separators = [set(name) & set("./") for name in (first, second)]
    return separators[0] != separators[1] and is_equivalent_camera(first, second)


def _choose_key(path: Path, option: str, requested: str | None, candidates: Sequence[str]) -> str:
    if requested in candidates:
        return str(requested)
    suffixes = (f".{requested}", f"/{requested}")
    matches = [name for name in candidates if requested in (None, f"/{name}") or name.endswith(suffixes)]
    if len(matches) == 1:
        return matches[0]
    if matches:
        raise ChoiceError(
            f"{path} has {len(matches)} candidates for `{option}`; choose one or more of: {format_names(matches)}"
        )
    choices = f"; choose one of: {format_names(candidates)}" if candidates else ""
    raise LogError(f"{path} has no {option}{'' if requested is None else f' named {requested!r}'}{choices}")


def choose_keys(path: Path, option: str, requested: Names, candidates: Sequence[str]) -> tuple[str, ...]:
    """Return the candidates that `requested` names in full or by their last parts, or else the only candidate."""
    keys = tuple(_choose_key(path, option, name, candidates) for name in split_names(requested) or (None,))
    if len(set(keys)) != len(keys):
        raise ChoiceError(f"`{option}` selects {format_names(keys)} in {path}, expected distinct keys")
    return keys


def _is_named(key: str, name: str) -> bool:
    return key in (name, name.removeprefix("/")) or key.endswith((f".{name}", f"/{name}"))


def _translate_camera(name: str, cameras: Sequence[str]) -> str:
    """Return the one of `cameras` that another format calls `name`, or else `name`."""
    if any(_is_named(camera, name) for camera in cameras):
        return name
    is_match = is_equivalent_camera if set(name).isdisjoint("./") else is_alias
    matches = [camera for camera in cameras if is_match(camera, name)]
    return matches[0] if len(matches) == 1 else name


def is_camera_named(camera: str, name: str) -> bool:
    """Like `_is_named`. A `name` without separators also matches by its words: cam_high names /cam_high/image_raw."""
    words = list_camera_words(name) if set(name).isdisjoint("./") else []
    return _is_named(camera, name) or (bool(words) and words == list_camera_words(camera))


def rename_camera(camera: str, cameras: Sequence[str], options: LogOptions) -> str:
    """Return the new key from the entry of `camera_rename` that names `camera`, or else `camera`.

    An old key matches by its words only if it names none of the recording's `cameras` in full or by its last parts.
    """
    entries = options.camera_rename.items()
    matches = [new for old, new in entries if _is_named(camera, old)] or [
        new for old, new in entries if is_camera_named(camera, old) and not any(_is_named(key, old) for key in cameras)
    ]
    return matches[0] if matches else camera


def is_renamed_to(name: str, camera: str, options: LogOptions) -> bool:
    """Whether `name` is a new key of `camera_rename` that would select `camera` as the option `camera`."""
    return name in options.camera_rename.values() and _is_named(camera, _translate_camera(name, [camera]))


def format_rename_advice(old: str, new: str) -> str:
    setting = f'camera_rename = {{ "{old}" = "{new}" }}'
    return f"if that is the same camera, set {setting} under [logs], or pass --camera-rename '{old}={new}'"


def has_several_cameras(names: Iterable[str]) -> bool:
    return sum(not is_depth_name(name) for name in names) > 1


def choose_default_camera(path: Path, names: Sequence[str], allow_any_camera: bool) -> str:
    """Return the only one of `names` that is not a depth map, or with `allow_any_camera` the first."""
    if names and all(map(is_depth_name, names)):
        raise LogError(
            f"{path} has only images that are named as depth maps: {format_names(names)}; if one is a camera's, "
            "set `camera` to it"
        )
    names = [name for name in names if not is_depth_name(name)]
    return _choose_key(path, "camera", None, names[:1] if allow_any_camera else names)


def choose_cameras(
    path: Path, options: LogOptions, cameras: Sequence[str], allow_any_camera: bool, has_stored_order: bool = False
) -> tuple[str, ...]:
    """Return keys of `cameras`. The option `camera` and the default refer to their names after `camera_rename`.

    Without `has_stored_order`, the format lists its cameras by name, so renamed cameras are sorted again.
    """
    cameras = list(dict.fromkeys(cameras))
    names = [rename_camera(camera, cameras, options) for camera in cameras]
    new_names = {camera: name for camera, name in zip(cameras, names, strict=True) if name != camera}
    # Keys with equal words are streams of one camera, such as /top/image_raw and /top/image_raw/compressed.
    if len(set(names)) != len(names) or any(
        is_camera_named(other_name, name) and list_camera_words(other_camera) != list_camera_words(camera)
        for camera, name in new_names.items()
        for other_camera, other_name in zip(cameras, names, strict=True)
    ):
        raise LogError(f"{path}: `camera_rename` gives the cameras {format_names(names)}, expected distinct names")
    if options.camera is None:
        ordered = sorted(names, key=lambda name: name.lstrip("/")) if new_names and not has_stored_order else names
        return (cameras[names.index(choose_default_camera(path, ordered, allow_any_camera))],)
    requested = tuple(_translate_camera(name, names) for name in split_names(options.camera))
    for name in requested:
        if names and not any(_is_named(candidate, name) for candidate in names):
            raise LogError(
                f"{path} has no camera named {name!r}; choose one of: {format_names(names)}; "
                + format_rename_advice(cameras[0] if len(cameras) == 1 else "KEY", name)
            )
    return tuple(cameras[names.index(name)] for name in choose_keys(path, "camera", requested, names))


def choose_state_keys(path: Path, options: LogOptions, keys: Sequence[str]) -> tuple[str, ...]:
    return choose_keys(path, "state", options.state, keys) if options.state else ()


def choose_action_keys(path: Path, options: LogOptions, keys: Sequence[str]) -> tuple[str, ...]:
    """The default is the conventional key with Mobile ALOHA's base_action, or else the one key with that word."""
    if options.action is None:
        if conventional := [key for key in ("action", "actions") if key in keys]:
            base_keys = ("base_action",) if "base_action" in keys else ()
            return choose_keys(path, "action", None, conventional) + base_keys
        similar = [key for key in keys if not {"action", "actions"}.isdisjoint(split_words(key))]
        if keys and not similar:
            raise ChoiceError(f"{path} has no key that is named as an `action`; choose one of: {format_names(keys)}")
        keys = similar
    return choose_keys(path, "action", options.action, keys)


def name_columns(
    path: Path,
    kind: VectorKind,
    options: LogOptions,
    labels_by_key: Mapping[str, Sequence[str | int]],
    labels_with_clocks: Mapping[str, Sequence[str | int]] | None = None,
) -> Columns:
    """Name the columns of several keys. A label is the name that the file gives a column, or else its index.

    `action_names` and `state_names` can also have a name for each unnamed clock, which only `labels_with_clocks` has.
    """
    label_counts = Counter(label for labels in labels_by_key.values() for label in labels)
    names: list[str] = []
    positional_indices = []
    for key, labels in labels_by_key.items():
        prefix = key.lstrip("/") if len(labels_by_key) > 1 else kind
        for label in labels:
            if isinstance(label, int):
                positional_indices.append(len(names))
            names.append(label if isinstance(label, str) and label_counts[label] == 1 else f"{prefix}.{label}")
    if positional_indices and (given_names := split_names(getattr(options, f"{kind}_names"))):
        is_selected = [
            label in labels_by_key[key]
            for key, labels in (labels_with_clocks or {}).items()
            for label in labels
            if isinstance(label, int)
        ]
        if len(given_names) == len(is_selected):
            given_names = tuple(compress(given_names, is_selected))
        if len(given_names) != len(positional_indices):
            raise LogError(
                f"{path}: `{kind}_names` has {len(given_names)} names, expected {len(positional_indices)}, "
                f"one for each of {format_names(names[index] for index in positional_indices)}"
            )
        for index, name in zip(positional_indices, given_names, strict=True):
            names[index] = name
        positional_indices = []
    _check_distinct_names(path, kind, names)
    positional_names = frozenset(names[index] for index in positional_indices)
    first_key_width = len(next(iter(labels_by_key.values()), ()))
    return Columns(tuple(labels_by_key), tuple(names), positional_names, tuple(names[:first_key_width]))


def _check_distinct_names(path: Path, kind: VectorKind, names: Iterable[str]) -> None:
    if repeated := [name for name, count in Counter(names).items() if count > 1]:
        raise LogError(f"{path}: several {kind} columns are named {format_names(repeated)}, expected distinct names")


def rename_columns(recording: Recording, kind: VectorKind, rename: Mapping[str, str]) -> Columns:
    """Apply the option `rename`. An old name that `recording` lacks matches a column with another spelling.

    Only an exact entry renames a column that already has one of the new names, or whose new name is another spelling
    of a column that is not renamed.
    """
    columns: Columns = getattr(recording, f"{kind}s")
    absent_names = tuple(name for name in rename if name not in recording.actions.names + recording.states.names)
    new_names = dict(rename)
    for old_name, name in zip(absent_names, find_counterparts(absent_names, columns.names), strict=True):
        if name is None or name in rename or name in rename.values():
            continue
        if normalize_name(new_names.setdefault(name, rename[old_name])) != normalize_name(rename[old_name]):
            raise LogError(
                f"{recording.path}: `rename` maps other spellings of the {kind} column {name} to {new_names[name]} "
                f"and {rename[old_name]}, expected one new name; add an entry for {name}"
            )
    while conflicting_names := {
        name
        for name in new_names.keys() - rename.keys()
        for other in columns.names
        if other not in new_names and normalize_name(other) == normalize_name(new_names[name])
    }:
        new_names = {old: new for old, new in new_names.items() if old not in conflicting_names}

    def map_names(names: Iterable[str]) -> tuple[str, ...]:
        return tuple(new_names.get(name, name) for name in names)

    _check_distinct_names(recording.path, kind, names := map_names(columns.names))
    return Columns(columns.keys, names, columns.positional_names.difference(new_names), map_names(columns.stored_order))


def list_surplus_positions(columns: Columns, expected_names: Iterable[str]) -> list[str]:
    """Return the unnamed columns that follow the last of `expected_names` in their array, which is then wider."""
    used_names = columns.positional_names.intersection(expected_names)
    last_indices = {name.rpartition(".")[0]: index for index, name in enumerate(columns.names) if name in used_names}
    return [
        name
        for index, name in enumerate(columns.names)
        if name in columns.positional_names and index > last_indices.get(name.rpartition(".")[0], index)
    ]


def has_expected_columns(columns: Columns, expected_names: tuple[str, ...]) -> bool:
    names = set(filter(None, find_counterparts(expected_names, columns.names)))
    return len(names) == len(expected_names) and not list_surplus_positions(columns, names)


def describe_nan_columns(key: str, labels: Iterable[str | int]) -> str:
    return f"the columns {format_names(map(str, labels))} of {key} are always NaN, and are left out"

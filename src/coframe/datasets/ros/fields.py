"""The named numbers of a message. A name does not depend on the encoding or on the order within the message."""

import math
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

from coframe.datasets.naming import build_sort_key
from coframe.datasets.ros.decoding import get_fields

_Path = tuple[str, ...]

_METADATA_FIELDS = frozenset(("header", "layout", "stamp", "timestamp", "time_from_start", "seq", "covariance"))
_NAME_LIST_FIELDS = ("name", "names", "joint_names", "interface_names")
_ITEM_NAME_FIELDS = ("name", "joint_name", "child_frame_id")
_JOINT_QUANTITIES = {"positions": "position", "velocities": "velocity", "accelerations": "acceleration"}
_JOINT_FIELDS = frozenset((*_JOINT_QUANTITIES, *_JOINT_QUANTITIES.values(), "effort"))
_WRAPPER_FIELDS = ("twist", "pose", "wrench", "drive")  # TwistStamped has the names of Twist.
# The order of these fields in the ROS definitions, which a JSON object does not keep.
_FIELD_ORDER = ("position", "orientation", "linear", "angular", "velocity", "acceleration", "effort", *"xyzw")


class NumericField(NamedTuple):
    label: str | int  # The index, for an element of a message that is only a list without names.
    path: _Path  # The fields and indices that lead to the value.
    name_parts: _Path  # Like `path`, with names instead of indices where the message gives them.
    problem: str | None = None  # Why the value has no name. It matters only if the value is selected.

    def is_selected_by(self, field_path: str) -> bool:
        candidates = (".".join(self.path), ".".join(self.name_parts), str(self.label))
        return any(f"{candidate}.".startswith(f"{field_path}.") for candidate in candidates)

    def build_order_key(self) -> list[tuple[int, list[str | int]]]:
        return [
            (_FIELD_ORDER.index(part) if part in _FIELD_ORDER else len(_FIELD_ORDER), build_sort_key(part))
            for part in self.name_parts
        ]


def _find_element_names(fields: dict[str, Any]) -> list[str]:
    for key in _NAME_LIST_FIELDS:
        if isinstance(names := fields.get(key), list) and any(isinstance(name, str) for name in names):
            return [name if isinstance(name, str) else str(index) for index, name in enumerate(names)]
    if "layout" in fields:  # Publishers of a MultiArray sometimes list the joints as the labels of its dimensions.
        dimensions = [get_fields(item) for item in get_fields(fields["layout"]).get("dim", ())]
        names = [name.strip() for item in dimensions for name in item.get("label", "").split(",")]
        # The labels of a consistent shape, such as rows = 1 and cols = 2, name axes.
        is_shape = 1 < len(dimensions) == len(names) == math.prod(item.get("size") or 0 for item in dimensions)
        has_one_each = len(names) == len(fields.get("data", ()))
        # Labels that list joints stay names if some are absent or repeated, so that the message is refused.
        is_list = len(names) > len(dimensions) or (len(names) > 1 and all(item.get("size") == 1 for item in dimensions))
        if not is_shape and any(names) and (has_one_each or is_list):
            return [name or str(index) for index, name in enumerate(names)]
    return []


def _label_joint(name_parts: _Path, joint: str) -> str:
    """A joint's position is named as the joint, and its other quantities as in elbow.velocity."""
    *parents, quantity = name_parts
    return ".".join([*parents, joint, *([] if quantity in ("position", "data", "values") else [quantity])])


def _visit_list(items: list[Any], path: _Path, name_parts: _Path, names: Sequence[str]) -> Iterator[NumericField]:
    field = path[-1] if path else ""
    if names and items and len(items) != len(names) and (field in _JOINT_FIELDS or field == "data"):
        problem = f"{'.'.join(path)} has {len(items)} values, expected one for each of {len(names)} names"
        # Any of the joints could be the one without a value, so an option that names a joint's value selects it.
        for index, number in enumerate(_visit_list(items, path, name_parts, ())):
            joint = names[min(index, len(names) - 1)]
            yield NumericField(_label_joint(name_parts, joint), number.path, (*name_parts, joint), problem)
        return
    for index, item in enumerate(items):
        item_path = (*path, str(index))
        if isinstance(item, str):
            continue
        if len(items) == len(names) and isinstance(item, int | float | None):
            yield NumericField(_label_joint(name_parts, names[index]), item_path, (*name_parts, names[index]))
        elif names and field == "points":  # Each point of a JointTrajectory has values for all joints.
            yield from _visit_value(item, item_path, name_parts[:-1], names)
        else:
            fields = get_fields(item)
            own_names = [fields[key] for key in _ITEM_NAME_FIELDS if fields.get(key) and isinstance(fields[key], str)]
            name = own_names[0] if own_names else names[index] if len(items) == len(names) else str(index)
            yield from _visit_value(item, item_path, (*name_parts, name), ())


def _visit_value(value: Any, path: _Path, name_parts: _Path, names: Sequence[str]) -> Iterator[NumericField]:
    if isinstance(value, int | float | None):
        label = ".".join(name_parts)
        index = label.removeprefix("data").removeprefix(".") or "0"
        yield NumericField(int(index) if index.isdecimal() and path == name_parts else label, path, name_parts)
    elif isinstance(value, list | np.ndarray):
        yield from _visit_list(value if isinstance(value, list) else value.tolist(), path, name_parts, names)
    elif fields := get_fields(value):
        names = _find_element_names(fields) or names
        for key, item in fields.items():
            if key not in _METADATA_FIELDS:
                is_wrapper = key in _WRAPPER_FIELDS and get_fields(item)
                parts = name_parts if is_wrapper else (*name_parts, _JOINT_QUANTITIES.get(key, key))
                yield from _visit_value(item, (*path, key), parts, names)


def list_numeric_fields(message: Any) -> list[NumericField]:
    """Describe each number of a message, without headers and time stamps."""
    return list(_visit_value(message, (), (), ()))


def flatten_message(value: Any, shape: list[Any], numbers: list[float | None]) -> None:
    """Append the numbers in the order of `list_numeric_fields`. Messages of equal `shape` have equal fields."""
    if isinstance(value, int | float | None):  # JSON writers turn NaN into null.
        shape.append(None)
        numbers.append(value)
    elif isinstance(value, str):
        shape.append(value)
    elif isinstance(value, np.ndarray):
        shape.append(len(value))
        numbers += value.tolist()
    elif isinstance(value, list):
        shape.append(len(value))
        if set(map(type, value)) == {str}:
            shape += value
        else:
            for item in value:
                flatten_message(item, shape, numbers)
    else:
        shape.append(tuple(fields := get_fields(value)))
        for key, item in fields.items():
            if key == "layout":
                flatten_message(item, shape, [])
            elif key not in _METADATA_FIELDS:
                flatten_message(item, shape, numbers)

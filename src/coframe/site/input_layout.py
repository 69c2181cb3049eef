"""How a site's logged values map to the pool's inputs. An export folds this in, so that it takes the logged values."""

import os
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from coframe.datasets import LogOptions, Logs, LogSource
from coframe.datasets.logs import get_column_factor
from coframe.datasets.naming import find_counterparts
from coframe.datasets.reader import Columns
from coframe.model.inputs import InputColumn
from coframe.model.stem import StateMap, Stem
from coframe.protocol.encoding import Digest, Message, PositiveCount, encode_message, hash_bytes
from coframe.protocol.errors import IntegrityError
from coframe.storage.files import PRIVATE_FILE_MODE, read_message_file, write_file_atomically

INPUT_LAYOUT_FILE_NAME = ".coframe-inputs.json"


class VectorLayout(Message, frozen=True):
    logged_names: tuple[str, ...]  # Every column of the site's vector, in its order.
    used_names: tuple[str, ...]  # The site's name for each of the pool's columns, in the pool's order.

    @classmethod
    def from_columns(cls, columns: Columns) -> "VectorLayout":
        return cls((columns.logged_names or columns.names) if columns.names else (), columns.names)


class InputLayout(Message, frozen=True):
    cameras: tuple[str, ...]
    actions: VectorLayout
    states: VectorLayout
    frame_stride: PositiveCount

    @classmethod
    def from_source(cls, source: LogSource) -> "InputLayout":
        logs = source.logs
        actions, states = map(VectorLayout.from_columns, (logs.actions, logs.states))
        return cls(logs.selected_cameras, actions, states, source.frame_stride)


class _StoredLayout(Message, frozen=True):
    layout: InputLayout
    data_hash: Digest  # Of the logs' path.
    # Of the options and the pool's inputs that the daemon matched the layout with. None if a command stored the order.
    match_hash: Digest | None
    naming_hashes: tuple[Digest, Digest]  # Of the options that name and order the action and the state columns.


class _LayoutFile(Message, frozen=True):
    content: _StoredLayout
    checksum: Digest
    version: Literal[1] = 1


def _hash_path(path: Path) -> str:
    return hash_bytes(os.fsencode(os.path.abspath(path)))


def _hash_match(options: LogOptions, stem: Stem) -> str:
    return hash_bytes(msgspec.json.encode((options, stem.inputs, stem.action_width, stem.frame_stride)))


def _hash_naming(options: LogOptions, layout: InputLayout) -> tuple[str, str]:
    def hash_vector(vector: VectorLayout, *values: object) -> str:
        renamed = sorted(pair for pair in options.rename.items() if not set(pair).isdisjoint(vector.logged_names))
        return hash_bytes(msgspec.json.encode((values, renamed)))

    return (
        hash_vector(layout.actions, options.action, options.action_field, options.action_names),
        hash_vector(layout.states, options.state, options.state_field, options.state_names),
    )


def _read_stored_layout(directory: Path) -> _StoredLayout | None:
    path = directory / INPUT_LAYOUT_FILE_NAME
    if not path.exists():
        return None
    with suppress(IntegrityError):
        file = read_message_file(path, _LayoutFile)
        if file.checksum == hash_bytes(encode_message(file.content)):
            return file.content
    raise IntegrityError(
        f"{path} is damaged, and it fixes the exports' column order; restore it from a backup, or delete it to use the "
        "logs' present order"
    )


def check_layout_file(directory: Path) -> None:
    """Raise ``IntegrityError`` if the stored column order is damaged."""
    _read_stored_layout(directory)


def has_matched_logs(directory: Path) -> bool:
    """Return whether a daemon has ever matched logs to the pool. A damaged or unreadable file counts."""
    with suppress(IntegrityError, OSError):
        return (stored := _read_stored_layout(directory)) is not None and stored.match_hash is not None
    return True


def load_input_layout(directory: Path, data: Path | None, options: LogOptions, stem: Stem) -> InputLayout | None:
    """Return None unless the daemon has matched ``data`` (None: any logs) to ``stem`` with the same ``options``."""
    with suppress(IntegrityError):
        stored = _read_stored_layout(directory)
        if stored is not None and stored.match_hash == _hash_match(options, stem):
            return stored.layout if data is None or stored.data_hash == _hash_path(data) else None
    return None


def _keep_vector_order(old: VectorLayout, new: VectorLayout, factors: Mapping[str, float]) -> VectorLayout:
    """Return the columns of ``old`` if each used column of ``new`` is among them in any spelling, or else ``new``."""
    stored_names = tuple(filter(None, find_counterparts(new.used_names, old.logged_names)))
    if not new.used_names or len(set(stored_names)) < len(new.used_names):
        return new
    # Training selects a factor by the new spelling, and the export must apply the same one.
    spellings = {
        stored: name
        for stored, name in zip(stored_names, new.used_names, strict=True)
        if get_column_factor(stored, factors) != get_column_factor(name, factors)
    }
    logged_names, used_names = (
        tuple(spellings.get(name, name) for name in names) for names in (old.logged_names, stored_names)
    )
    return VectorLayout(logged_names, used_names)


def keep_column_order(directory: Path, options: LogOptions, layout: InputLayout) -> InputLayout:
    """Return ``layout`` with the stored columns, so that no rescan, move or unrelated option permutes an export.

    Raises ``IntegrityError`` if the file is damaged.
    """
    if (stored := _read_stored_layout(directory)) is None:
        return layout
    vectors = (stored.layout.actions, stored.layout.states), (layout.actions, layout.states)
    hashes = stored.naming_hashes, _hash_naming(options, stored.layout)
    scales = options.action_scale, options.state_scale
    actions, states = (
        _keep_vector_order(old, new, factors) if old_hash == new_hash else new
        for old, new, old_hash, new_hash, factors in zip(*vectors, *hashes, scales, strict=True)
    )
    return InputLayout(layout.cameras, actions, states, layout.frame_stride)


def keep_action_positions(directory: Path, logs: Logs, stem: Stem) -> Logs:
    """Return ``logs`` with the stored order of the action columns, if the pool reads them by position."""
    with suppress(IntegrityError):
        if stem.inputs is None and (stored := _read_stored_layout(directory)) is not None:
            actions, stored_names = logs.actions, stored.layout.actions.used_names
            names = tuple(dict.fromkeys(filter(None, find_counterparts(stored_names, actions.names))))
            has_same_naming = stored.naming_hashes[0] == _hash_naming(logs.options, stored.layout)[0]
            has_same_columns = set(names) in (set(actions.names), set(actions.stored_order))
            if has_same_naming and has_same_columns and len(names) == len(stored_names):
                return replace(logs, actions=actions._replace(names=names, stored_order=actions.stored_order and names))
    return logs


def save_input_layout(directory: Path, data: Path, options: LogOptions, stem: Stem | None, layout: InputLayout) -> None:
    """With a ``stem`` of None, only the column order applies: ``load_input_layout`` does not return ``layout``."""
    match_hash = None if stem is None else _hash_match(options, stem)
    stored = _StoredLayout(layout, _hash_path(data), match_hash, _hash_naming(options, layout))
    file = _LayoutFile(stored, hash_bytes(encode_message(stored)))
    write_file_atomically(directory / INPUT_LAYOUT_FILE_NAME, encode_message(file), PRIVATE_FILE_MODE)


def _adapt_vector_map(vector_map: StateMap, layout: VectorLayout, factors: Mapping[str, float]) -> StateMap:
    """A level is ``(logged * factor - center) * scale``. A column that the pool does not use gets the level 0."""
    indices = [layout.logged_names.index(name) for name in layout.used_names]
    column_factors = np.array([get_column_factor(name, factors) for name in layout.used_names])
    center, scale = np.zeros((2, len(layout.logged_names)), np.float32)
    projection = np.zeros((len(center), vector_map.projection.shape[1]), np.int16)
    center[indices], scale[indices] = vector_map.center / column_factors, vector_map.scale * column_factors
    projection[indices] = vector_map.projection
    return StateMap(center, scale, projection)


def _adapt_columns(
    columns: Sequence[InputColumn], layout: VectorLayout, factors: Mapping[str, float]
) -> tuple[InputColumn, ...]:
    adapted = {name: InputColumn(name, 0, 0, 0, 0) for name in layout.logged_names}
    for name, column in zip(layout.used_names, columns, strict=True):
        factor = get_column_factor(name, factors)
        minimum, maximum = sorted((column.minimum / factor, column.maximum / factor))
        adapted[name] = InputColumn(
            name, minimum, maximum, column.mean / factor, column.standard_deviation / abs(factor)
        )
    return tuple(adapted.values())


def adapt_stem(stem: Stem, layout: InputLayout, options: LogOptions) -> Stem:
    """Return a stem that computes the features of ``stem`` from the values as the site logs them."""
    pool_actions = StateMap(stem.action_center, stem.action_scale, stem.action_projection)
    actions = _adapt_vector_map(pool_actions, layout.actions, options.action_scale)
    inputs = stem.inputs and msgspec.structs.replace(
        stem.inputs,
        cameras=layout.cameras,
        actions=_adapt_columns(stem.inputs.actions, layout.actions, options.action_scale),
        states=_adapt_columns(stem.inputs.states, layout.states, options.state_scale),
    )
    return replace(
        stem,
        action_center=actions.center,
        action_scale=actions.scale,
        action_projection=actions.projection,
        frame_stride=layout.frame_stride,
        state=stem.state and _adapt_vector_map(stem.state, layout.states, options.state_scale),
        inputs=inputs,
    )

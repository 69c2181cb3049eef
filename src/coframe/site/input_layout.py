"""How a site's logged values map to the pool's inputs. An export folds this in, so that it takes the logged values."""

import os
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from coframe.model.inputs import InputColumn
from coframe.model.stem import StateMap, Stem
from coframe.protocol.encoding import Digest, Message, PositiveCount, encode_message, hash_bytes
from coframe.protocol.errors import IntegrityError
from coframe.site.logs import LogOptions, LogSource
from coframe.site.logs.logs import get_column_factor
from coframe.site.logs.reader import Columns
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

    def keep_column_order(self, earlier: "InputLayout | None") -> "InputLayout":
        """Use the order of ``earlier`` for the same columns, so that a rescan never permutes an export's inputs."""
        if earlier is None:
            return self
        actions, states = (
            VectorLayout(old.logged_names, new.used_names) if set(old.logged_names) == set(new.logged_names) else new
            for old, new in ((earlier.actions, self.actions), (earlier.states, self.states))
        )
        return InputLayout(self.cameras, actions, states, self.frame_stride)


class _StoredLayout(Message, frozen=True):
    layout: InputLayout
    data_hash: Digest  # Of the logs' path.
    checksum: Digest  # Covers the layout, and the options and the pool's inputs that it was matched with.
    version: Literal[1] = 1


def _hash_path(path: Path) -> str:
    return hash_bytes(os.fsencode(os.path.abspath(path)))


def _compute_checksum(layout: InputLayout, options: LogOptions, stem: Stem) -> str:
    inputs = layout, options, stem.inputs, stem.action_width, stem.frame_stride
    return hash_bytes(msgspec.json.encode(inputs))


def load_input_layout(directory: Path, data: Path | None, options: LogOptions, stem: Stem) -> InputLayout | None:
    """Return None unless the daemon has matched ``data`` (None: any logs) to ``stem`` with the same ``options``."""
    with suppress(FileNotFoundError, IntegrityError):
        stored = read_message_file(directory / INPUT_LAYOUT_FILE_NAME, _StoredLayout)
        has_same_data = data is None or stored.data_hash == _hash_path(data)
        if has_same_data and stored.checksum == _compute_checksum(stored.layout, options, stem):
            return stored.layout
    return None


def save_input_layout(directory: Path, data: Path, options: LogOptions, stem: Stem, layout: InputLayout) -> None:
    stored = _StoredLayout(layout, _hash_path(data), _compute_checksum(layout, options, stem))
    write_file_atomically(directory / INPUT_LAYOUT_FILE_NAME, encode_message(stored), PRIVATE_FILE_MODE)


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

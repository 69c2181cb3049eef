"""How a site's logged values map to the pool's inputs. An export folds this in, so that it takes the logged values."""

from collections.abc import Mapping, Sequence
from dataclasses import replace

import msgspec
import numpy as np

from coframe.datasets import LogOptions, LogSource
from coframe.datasets.logs import get_column_factor
from coframe.datasets.naming import find_counterparts
from coframe.datasets.reader import Columns
from coframe.model.inputs import InputColumn
from coframe.model.stem import StateMap, Stem
from coframe.protocol.encoding import Message, PositiveCount, hash_bytes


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


def hash_naming(options: LogOptions, layout: InputLayout) -> tuple[str, str]:
    """Hash the options that name and order the action columns, and those of the state columns."""

    def hash_vector(vector: VectorLayout, *values: object) -> str:
        renamed = sorted(pair for pair in options.rename.items() if not set(pair).isdisjoint(vector.logged_names))
        return hash_bytes(msgspec.json.encode((values, renamed)))

    return (
        hash_vector(layout.actions, options.action, options.action_field, options.action_names),
        hash_vector(layout.states, options.state, options.state_field, options.state_names),
    )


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


def keep_column_order(
    stored: InputLayout, stored_hashes: tuple[str, str], options: LogOptions, layout: InputLayout
) -> InputLayout:
    """Return ``layout`` with the columns of ``stored``, so that no rescan or unrelated option permutes an export."""
    vectors = (stored.actions, stored.states), (layout.actions, layout.states)
    hashes = stored_hashes, hash_naming(options, stored)
    scales = options.action_scale, options.state_scale
    actions, states = (
        _keep_vector_order(old, new, factors) if old_hash == new_hash else new
        for old, new, old_hash, new_hash, factors in zip(*vectors, *hashes, scales, strict=True)
    )
    return InputLayout(layout.cameras, actions, states, layout.frame_stride)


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

"""The action and state columns of formats that store one row for each frame: LeRobot and HDF5."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import compress

import numpy as np

from coframe.datasets.clock_columns import MIN_CLOCK_VALUE_COUNT, find_clock_labels
from coframe.datasets.naming import VectorKind, describe_nan_columns, name_columns
from coframe.datasets.options import LogOptions
from coframe.datasets.reader import Columns, LogError, Recording, Values

ColumnMasks = dict[str, list[bool]]  # For each key, which of its columns belong to the vector.


def select_columns(
    recording: Recording,
    kind: VectorKind,
    options: LogOptions,
    labels_by_key: Mapping[str, Sequence[str | int]],
    iterate_episode_values: Callable[[str], Iterable[Values]],
) -> tuple[Columns, ColumnMasks]:
    """Leave out clocks, and columns that are NaN in all episodes. Reads episodes until each column has had a number."""
    masks, selected_labels, logged_labels = {}, {}, {}
    for key, labels in labels_by_key.items():
        has_number, sample = np.zeros(len(labels), bool), np.empty((0, len(labels)))
        for values in iterate_episode_values(key):
            if values.shape[1] == len(labels):
                has_number |= ~np.isnan(values).all(axis=0)
                sample = max(sample, values, key=len)
            if has_number.all() and len(sample) > MIN_CLOCK_VALUE_COUNT:  # A first value of 0 does not count.
                break
        if len(sample) == 0:
            has_number[:] = True  # No episode is readable, and each reports its own cause.
        if not has_number.any():
            raise LogError(f"{recording.path}: {key} is always NaN, expected numbers")
        if not has_number.all():
            recording.notes.append(describe_nan_columns(key, compress(labels, ~has_number)))
        samples = {label: (column, None) for label, column in compress(zip(labels, sample.T, strict=True), has_number)}
        clock_labels = find_clock_labels(recording.path, key, samples, options, recording.notes)
        masks[key] = [label in samples and label not in clock_labels for label in labels]
        selected_labels[key], logged_labels[key] = list(compress(labels, masks[key])), list(samples)
    return name_columns(recording.path, kind, options, selected_labels, logged_labels), masks


def join_columns(masks: ColumnMasks, row_count: int, read_values: Callable[[str], Values]) -> Values:
    """Return [row_count, column] from the [row_count, width] values of each key."""
    parts = [np.empty((row_count, 0))]
    for key, mask in masks.items():
        if (values := read_values(key)).shape != (row_count, len(mask)):
            raise ValueError(f"{key} has shape {values.shape}, expected {(row_count, len(mask))}")
        parts.append(values[:, mask])
    return np.concatenate(parts, axis=1)

"""Compare a site's values with those of the pool's public logs. journal/log-meaning.md has the measurements."""

import math
from collections.abc import Iterator, Sequence
from functools import partial

import numpy as np

from coframe.datasets.naming import VectorKind, format_names, split_words
from coframe.datasets.reader import Values
from coframe.model.inputs import InputColumn, InputSpecification

MAX_MAGNITUDE_RATIO = 12  # Below 57, the ratio of degrees to radians, by a margin for sites with other tasks.
# In sampled logs without a declared unit. No real episode of the pool's task exceeded it (journal/lazy-indexing.md).
MAX_SAMPLED_MAGNITUDE_RATIO = 3
_MIN_SMALL_SHARE = 0.8
_MAX_MEDIAN_OFFSET = 6  # In widths of the column's public range.
_MIN_ARM_WIDTH = 3
_MAX_EXCHANGE_WIDTH = 128
_MIN_EXCHANGE_DISTANCE = 0.1
_MIN_EXCHANGE_GAIN = 3
_MAX_COMMAND_DISTANCE = 0.5  # Between the means, and between the deviations, in deviations of the state.
_MAX_FLIPPED_CORRELATION = -0.8
_MAX_CONVERSION_ERROR = 1.25  # Below the square root of 1.745, the ratio of the two closest conversions.
_UNIT_CONVERSIONS = {
    math.pi / 180: "degrees to radians",
    180 / math.pi: "radians to degrees",
    1e-2: "centimeters to meters",
    1e2: "meters to centimeters",
    1e-3: "millimeters to meters",
    1e3: "meters to millimeters",
}


def summarize_columns(names: Sequence[str], values: Values) -> tuple[InputColumn, ...]:
    return tuple(
        InputColumn(name, float(column.min()), float(column.max()), float(column.mean()), float(column.std()))
        for name, column in zip(names, values.T, strict=True)
    )


def _compute_range_widths(columns: Sequence[InputColumn]) -> Values:
    """A column that hardly moves in the public logs can still move at a site, so it takes the others' median width."""
    widths = np.array([column.maximum - column.minimum for column in columns])
    return np.asarray(np.maximum(widths, np.median(widths[widths > 0]) if widths.any() else np.inf))


def _compute_magnitudes(values: Values) -> Values:
    """Return each column's 0.99 quantile of magnitudes. Zeros, as of a robot at rest, say nothing about the unit."""
    rows = np.sort(np.pad(np.abs(values), ((1, 0), (0, 0))), axis=0)  # The row of zeros serves an empty column.
    positions = len(rows) - 1 - 0.01 * (np.count_nonzero(rows, axis=0) - 1).clip(min=0)
    lower, upper = (rows[item(positions).astype(np.intp), np.arange(rows.shape[1])] for item in (np.floor, np.ceil))
    return np.asarray(lower + (upper - lower) * (positions % 1))


def _compare_magnitudes(values: Values, columns: Sequence[InputColumn]) -> tuple[Values, Values, Values]:
    """Return each column's magnitude, the pool's, and their ratio, which is NaN if either is 0."""
    pool_magnitudes = np.array([max(-column.minimum, column.maximum) for column in columns])
    magnitudes = _compute_magnitudes(values)
    is_comparable = (magnitudes > 0) & (pool_magnitudes > 0)
    ratios = np.divide(magnitudes, pool_magnitudes, out=np.full(len(columns), np.nan), where=is_comparable)
    return magnitudes, pool_magnitudes, ratios


def find_unit_ratio(values: Values, columns: Sequence[InputColumn], max_ratio: float) -> float | None:
    """Return the ratio of one episode's `values` to the pool's if it exceeds `max_ratio`, or shows a smaller unit.

    One episode can leave most axes at rest, so small values count only if all columns but the grippers' have them.
    """
    magnitudes, pool_magnitudes, ratios = _compare_magnitudes(values, columns)
    is_comparable = ~np.isnan(ratios)
    is_large = magnitudes > max_ratio * np.maximum(pool_magnitudes, _compute_range_widths(columns))
    is_small = ratios < 1 / MAX_MAGNITUDE_RATIO
    if (is_large & is_comparable).any():
        return float(np.median(ratios[is_large & is_comparable]))
    return float(np.median(ratios[is_small])) if is_small.sum() > _MIN_SMALL_SHARE * is_comparable.sum() else None


def compute_range_excess(values: Values, columns: Sequence[InputColumn]) -> float:
    """Return the largest distance of `values` [frame, column] from a column's public range, in widths of that range."""
    if not columns:
        return 0.0
    minima, maxima = np.array([(column.minimum, column.maximum) for column in columns]).T
    return float((np.abs(values - values.clip(minima, maxima)) / _compute_range_widths(columns)).max())


def _advise_conversion(kind: VectorKind, patterns: Sequence[str], ratios: Values, is_scaled: bool) -> str:
    """Print an option only if it fits every column. A ratio also depends on the task, so it proves no unit."""
    errors = {factor: np.abs(np.log(factor * ratios)).max() for factor in _UNIT_CONVERSIONS}
    best = min(errors, key=errors.__getitem__)
    factors = ", ".join(f"{factor:.7g} for {name}" for factor, name in _UNIT_CONVERSIONS.items())
    advice = f"Look up each column's unit, which the ratio does not prove, and set `{kind}_scale` ({factors})"
    if is_scaled:
        return f"That includes the present `{kind}_scale`. {advice}"
    if errors[best] > math.log(_MAX_CONVERSION_ERROR):
        return advice
    setting = ",".join(f"{pattern}={best:.7g}" for pattern in patterns)
    return f"{advice}; --{kind}-scale '{setting}' converts {_UNIT_CONVERSIONS[best]}"


def _describe_unit_mismatch(
    kind: VectorKind, names: Sequence[str], values: Values, columns: Sequence[InputColumn], factors: Values
) -> str | None:
    widths, (magnitudes, pool_magnitudes, ratios) = _compute_range_widths(columns), _compare_magnitudes(values, columns)
    is_comparable = ~np.isnan(ratios)
    is_affected = magnitudes > MAX_MAGNITUDE_RATIO * np.maximum(pool_magnitudes, widths)
    median_ratio = float(np.median(ratios[is_comparable])) if is_comparable.any() else 1.0
    if median_ratio < 1 / MAX_MAGNITUDE_RATIO or (median_ratio > MAX_MAGNITUDE_RATIO and is_affected.any()):
        # A gripper's column keeps its unit when the joints change theirs.
        is_affected |= np.abs(np.log(ratios / median_ratio)) < np.abs(np.log(ratios))
    if not is_affected.any():
        return None
    index = int(np.argmax(is_affected * magnitudes))
    affected_names = np.array(names)[is_affected].tolist()
    affected_ratios = np.where(is_comparable, ratios, magnitudes / widths)[is_affected]
    patterns = ["*"] if is_comparable.any() and is_affected[is_comparable].all() else affected_names
    is_scaled = bool((factors[is_affected | (patterns == ["*"])] != 1).any())
    listed_ratios = format_names(f"{ratio:.3g}" for ratio in affected_ratios)
    return (
        f"the {kind} values of {format_names(affected_names)} are about {listed_ratios} times the pool's: "
        f"{_describe_ranges(names[index], values[:, index], columns[index])}. "
        + _advise_conversion(kind, patterns, affected_ratios, is_scaled)
    )


def _describe_ranges(name: str, values: Values, column: InputColumn) -> str:
    return (
        f"{name} is from {values.min():.4g} to {values.max():.4g}, "
        f"and from {column.minimum:.4g} to {column.maximum:.4g} in the pool"
    )


def _describe_offset(
    kind: VectorKind, names: Sequence[str], values: Values, columns: Sequence[InputColumn]
) -> str | None:
    offsets = np.abs(np.median(values, axis=0) - [column.mean for column in columns]) / _compute_range_widths(columns)
    if offsets[index := int(offsets.argmax())] <= _MAX_MEDIAN_OFFSET:
        return None
    ranges = _describe_ranges(names[index], values[:, index], columns[index])
    return f"the {kind} {ranges}. If its unit or its sign differs, set `{kind}_scale`"


def list_exchanges(names: Sequence[str]) -> Iterator[tuple[list[int], list[int]]]:
    """Yield pairs of column groups that could be two arms: left and right by name, and adjacent runs of equal width."""
    indices = {tuple(split_words(name)): index for index, name in enumerate(names)}
    mirrored = {index: tuple("right" if word == "left" else word for word in words) for words, index in indices.items()}
    if left := [index for index, words in mirrored.items() if indices.get(words, index) != index]:
        yield left, [indices[mirrored[index]] for index in left]
    if len(names) <= _MAX_EXCHANGE_WIDTH:
        for width in range(_MIN_ARM_WIDTH, len(names) // 2 + 1):
            for start in range(len(names) - 2 * width + 1):
                yield list(range(start, start + width)), list(range(start + width, start + 2 * width))


def _describe_exchange(
    kind: VectorKind, names: Sequence[str], values: Values, columns: Sequence[InputColumn]
) -> str | None:
    """Detect two groups of columns whose means and deviations fit the pool's far better in each other's positions."""
    site = np.stack([values.mean(axis=0), values.std(axis=0)], axis=1)
    pool = np.array([(column.mean, column.standard_deviation) for column in columns])
    widths, best_gain, best_groups = _compute_range_widths(columns), 0.0, None
    for first, second in list_exchanges(names):
        indices, exchanged = first + second, second + first
        scale = np.maximum(widths[indices], widths[exchanged])[:, None]
        before, after = (np.abs((site[order] - pool[indices]) / scale).sum() for order in (indices, exchanged))
        is_implausible = before > max(_MIN_EXCHANGE_DISTANCE * len(indices), _MIN_EXCHANGE_GAIN * after)
        if is_implausible and before - after > best_gain:
            best_gain, best_groups = before - after, (first, second)
    if best_groups is None:
        return None
    first_names, second_names = (format_names(names[index] for index in group) for group in best_groups)
    return (
        f"the {kind} columns ({first_names}) and ({second_names}) appear to be swapped: each group has the values that "
        f"the other has in the pool. Set `{kind}_names` for columns without names, and `rename` for the others"
    )


def describe_flipped_signs(
    names: Sequence[str], actions: Values, states: Values, inputs: InputSpecification
) -> str | None:
    """Name each action that commands a state of the same name in the pool, but moves against it in these logs."""
    state_indices, flipped_names = {column.name: index for index, column in enumerate(inputs.states)}, []
    for name, values, command in zip(names, actions.T, inputs.actions, strict=True):
        if (index := state_indices.get(command.name)) is None:
            continue
        state, measured = inputs.states[index], states[:, index]
        # A relative command has other statistics than its state, and may well fall as the state rises.
        distance = max(abs(command.mean - state.mean), abs(command.standard_deviation - state.standard_deviation))
        covariance = np.mean((values - values.mean()) * (measured - measured.mean()))
        is_opposed = values.std() * measured.std() > 1e-12 and (
            covariance < _MAX_FLIPPED_CORRELATION * values.std() * measured.std()
        )
        if is_opposed and distance < _MAX_COMMAND_DISTANCE * state.standard_deviation:
            flipped_names.append(name)
    if not flipped_names:
        return None
    return (
        f"the actions {format_names(flipped_names)} fall when the states of the same name rise, so one of the two has "
        f"a flipped sign. Set `action_scale` or `state_scale`, as in --action-scale '{flipped_names[0]}=-1'"
    )


def describe_range_mismatch(
    kind: VectorKind, names: Sequence[str], values: Values, columns: Sequence[InputColumn], factors: Values
) -> str | None:
    """Return why `values` [frame, column], which include the scale's `factors`, are implausible for `columns`."""
    describe_unit = partial(_describe_unit_mismatch, factors=factors)
    checks = (describe_unit, _describe_exchange, _describe_offset) if columns else ()
    return next(filter(None, (describe(kind, names, values, columns) for describe in checks)), None)

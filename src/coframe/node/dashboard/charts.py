"""The geometry of the dashboard's SVG line charts."""

import math
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

WIDTH, HEIGHT = 420, 190
LEFT, RIGHT, TOP, BOTTOM = 42, WIDTH - 14, 8, HEIGHT - 34
TICK_COUNT = 5
MAX_BAND_COUNT = 90  # Each is then at least 4 pixels wide.


class Tick(NamedTuple):
    position: float
    label: str


class Band(NamedTuple):
    """A vertical strip that links to one round, and shows its values under the pointer."""

    left: float
    width: float
    round_number: int
    label: str


class Marker(NamedTuple):
    x: float
    y: float


class Chart(NamedTuple):
    title: str
    lines: dict[str, str]  # The ``points`` attribute of each polyline, by its name in the legend.
    x_ticks: list[Tick]
    y_ticks: list[Tick]
    bands: list[Band]
    last_values: dict[str, float]
    caption: str = ""
    markers: Sequence[Marker] = ()


def build_chart(
    title: str,
    series: Mapping[str, Iterable[tuple[int, float | None]]],
    includes_zero: bool = True,
    caption: str = "",
    outcomes: Mapping[int, str] | None = None,
    marked_rounds: Collection[int] = (),
) -> Chart:
    """``series`` has (round number, value) pairs. Missing values are left out.

    A round's tooltip ends with its entry in ``outcomes``. The first series gets a marker at each of ``marked_rounds``.
    """
    points = {name: [(x, y) for x, y in pairs if y is not None] for name, pairs in series.items()}
    points = {name: pairs for name, pairs in points.items() if pairs}
    x_values = [x for pairs in points.values() for x, _ in pairs]
    y_values = [y for pairs in points.values() for _, y in pairs] + [0.0] * includes_zero
    if not x_values:
        return Chart(title, {}, [], [], [], {})
    x_low, x_high = min(x_values), max(*x_values, min(x_values) + 1)
    x_step, y_step = max(1, round(_choose_step(x_high - x_low))), _choose_step(max(y_values) - min(y_values) or 1)
    low_index = math.floor(min(y_values) / y_step)
    high_index = max(low_index + 1, math.ceil(max(y_values) / y_step))

    def scale_x(x: float) -> float:
        return round(LEFT + (RIGHT - LEFT) * (x - x_low) / (x_high - x_low), 1)

    def scale_y(y: float) -> float:
        return round(BOTTOM - (BOTTOM - TOP) * (y / y_step - low_index) / (high_index - low_index), 1)

    # The first point is repeated, so that a line of one point is drawn as a dot.
    lines = {
        name: " ".join(f"{scale_x(x)},{scale_y(y)}" for x, y in pairs[:1] + pairs) for name, pairs in points.items()
    }
    x_ticks = [Tick(scale_x(x), str(x)) for x in range(x_low + -x_low % x_step, x_high + 1, x_step)]
    y_ticks = [Tick(scale_y(index * y_step), f"{index * y_step:g}") for index in range(low_index, high_index + 1)]
    values, bands = {name: dict(pairs) for name, pairs in points.items()}, []
    rounds_per_band, first_series = -(-(x_high - x_low + 1) // MAX_BAND_COUNT), next(iter(values.values()))
    for start in range(x_low, x_high + 1, rounds_per_band):
        if rounds := [x for x in range(start, start + rounds_per_band) if x in first_series]:
            x = max(rounds, key=first_series.__getitem__)  # A band of several rounds links to its peak.
            left, right = max(LEFT, scale_x(start - 0.5)), min(RIGHT, scale_x(start + rounds_per_band - 0.5))
            label = ", ".join(f"{name} {items[x]:.4g}" for name, items in values.items() if x in items)
            outcome = f" ({outcomes[x]})" if outcomes else ""
            bands.append(Band(left, round(right - left, 1), x, f"Round {x}: {label}{outcome}"))
    markers = [Marker(scale_x(x), scale_y(first_series[x])) for x in marked_rounds if x in first_series]
    last_values = {name: pairs[-1][1] for name, pairs in points.items()}
    return Chart(title, lines, x_ticks, y_ticks, bands, last_values, caption, markers)


def _choose_step(span: float) -> float:
    """Return the smallest of 1, 2 or 5 times a power of ten that divides ``span`` into at most TICK_COUNT parts."""
    power = 10.0 ** math.floor(math.log10(span / TICK_COUNT))
    return next(power * factor for factor in (1, 2, 5, 10, 20) if power * factor * TICK_COUNT >= span)

"""Reads the output directories of ``run_machine.sh``, and converts all times to the first node's clock."""

import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import replace

from coframe.testbed.history import RunStarted, read_history
from coframe.testbed.observations import Observations
from coframe.testbed.population import draw_population
from coframe.testbed.workload import load_workload

Interval = tuple[float, float]


@dataclass
class Span:
    name: str
    tag: Any
    start_s: float
    end_s: float
    error: str | None
    machine: "Machine"
    children: list["Span"] = field(default_factory=list)

    @property
    def duration_s(self) -> float:
        return self.end_s - self.start_s

    def list_intervals(self, *names: str) -> list[Interval]:
        """Return the intervals of the descendants that have one of ``names``."""
        own = [(child.start_s, child.end_s) for child in self.children if child.name in names]
        return own + [interval for child in self.children for interval in child.list_intervals(*names)]


def read_json_lines(path: Path) -> list[Any]:
    """Skip what is not JSON, such as the last line of a process that was still writing."""
    items = []
    for line in path.read_bytes().splitlines():
        with suppress(ValueError):
            items.append(json.loads(line))
    return items


def split_interval(window: Interval, layers: dict[str, Iterable[Interval]], remainder_name: str) -> Counter[str]:
    """Return the seconds of ``window`` in each layer. Where layers overlap, the first one counts."""
    changes: defaultdict[float, Counter[str]] = defaultdict(Counter, {edge: Counter() for edge in window})
    for name, intervals in layers.items():
        for start_s, end_s in intervals:
            if (start_s := max(start_s, window[0])) < (end_s := min(end_s, window[1])):
                changes[start_s][name] += 1
                changes[end_s][name] -= 1
    durations_s, depths = Counter(dict.fromkeys((*layers, remainder_name), 0.0)), Counter[str]()
    for start_s, end_s in pairwise(sorted(changes)):
        depths.update(changes[start_s])
        durations_s[next((name for name in layers if depths[name]), remainder_name)] += end_s - start_s
    return durations_s


class Machine:
    def __init__(self, directory: Path) -> None:
        self.name, self.is_node = directory.name, (directory / "monitor.jsonl").exists()
        self.processor = (directory / "processor.txt").read_text().partition(":")[2].strip()
        self._samples = read_json_lines(directory / "counters.jsonl")
        reference_echoes = [echo for sample in self._samples for echo in sample["echoes"] if echo[0] == 0]
        self.clock_offset_s = min(reference_echoes, key=lambda echo: echo[1])[2]
        self._times_s = np.array([sample["time_s"] for sample in self._samples]) + self.clock_offset_s
        self.spans = [span for path in directory.glob("spans-*.jsonl") for span in self._read_spans(path)]
        events = read_json_lines(directory / "monitor.jsonl") if self.is_node else []
        self.fault_times_s = [
            item["time_s"] + self.clock_offset_s for item in events if item.get("phase") == "injected"
        ]

    def _read_spans(self, path: Path) -> Iterable[Span]:
        rows, offset_s = read_json_lines(path), self.clock_offset_s
        spans = {
            span_id: Span(name, tag, start_s + offset_s, end_s + offset_s, error, self)
            for name, tag, span_id, _, start_s, end_s, error in rows
        }
        for _, _, span_id, parent_id, *_ in rows:
            if parent_id in spans:
                spans[parent_id].children.append(spans[span_id])
        return spans.values()

    def get_rate(self, name: str, window: Interval) -> float:
        """Return the mean growth of a counter per second."""
        first, last = np.interp(window, self._times_s, [sample[name] for sample in self._samples])
        return float(last - first) / (window[1] - window[0])

    def get_peak_rate(self, name: str, window: Interval) -> float:
        """Return the highest growth in one second."""
        return max(self.get_rate(name, (start_s, start_s + 1)) for start_s in np.arange(*window, 0.5))

    def list_round_trips_s(self, peer_index: int, window: Interval) -> list[float]:
        samples = (item for time_s, item in zip(self._times_s, self._samples, strict=True) if is_within(time_s, window))
        return [echo[1] for sample in samples for echo in sample["echoes"] if echo[0] == peer_index]


def is_within(time_s: float, window: Interval) -> bool:
    return window[0] <= time_s < window[1]


class Run:
    """``directory`` has one subdirectory for each machine. The nodes' names must sort in the order of their indices."""

    def __init__(self, directory: Path, workload_path: Path) -> None:
        paths = sorted(directory.iterdir(), key=lambda path: [int(part) for part in re.findall(r"\d+", path.name)])
        self.machines = [Machine(path) for path in paths]
        self.nodes = [machine for machine in self.machines if machine.is_node]
        self.workload = load_workload(workload_path)
        self.sites = {site.name: site for site in draw_population(self.workload)}
        (summary_path,) = directory.glob("*/run/summary.json")
        self.summary = json.loads(summary_path.read_text())
        events = list(read_history(summary_path.with_name("history.jsonl")))
        origin_s = next(event for event in events if isinstance(event, RunStarted)).unix_time_s
        origin_s += self.machines[paths.index(summary_path.parents[1])].clock_offset_s
        self.events = [_shift_event(event, origin_s) for event in events]
        self.observations = Observations(self.events)
        self._spans_by_name = defaultdict(list)
        for span in sorted((span for item in self.machines for span in item.spans), key=lambda span: span.start_s):
            self._spans_by_name[span.name].append(span)

    def list_spans(self, names: Sequence[str], window: Interval) -> list[Span]:
        """Return the spans that end in ``window``."""
        return [span for name in names for span in self._spans_by_name[name] if is_within(span.end_s, window)]


def _shift_event(event: Any, offset_s: float) -> Any:
    names = [name for name in ("time_s", "started_s", "sent_s") if getattr(event, name, None) is not None]
    return replace(event, **{name: getattr(event, name) + offset_s for name in names})

"""The events that a simulation reports while it runs."""

from collections.abc import Callable
from dataclasses import dataclass

from coframe.protocol.rounds import RoundReport, RoundResult
from coframe.testbed.summary import RoundSummary


@dataclass(frozen=True)
class StageProgress:
    stage: str  # A stage of the genesis, "nodes", "sites", "round N", "export" or "replay".
    completed: int
    total: int


@dataclass(frozen=True)
class RoundFinished:
    summary: RoundSummary
    result: RoundResult
    report: RoundReport


ProgressEvent = StageProgress | RoundFinished
ProgressCallback = Callable[[ProgressEvent], None]

"""Camera-and-action logs: an index of their episodes, and lazy sampling from it."""

from coframe.datasets.index import open_logs
from coframe.datasets.logs import Logs
from coframe.datasets.matching import MatchedLogs, MismatchError, match_logs
from coframe.datasets.options import LogOptions
from coframe.datasets.public import read_public_data, read_validation_episodes
from coframe.datasets.reader import LogError
from coframe.datasets.source import LogSource

__all__ = [
    "LogError",
    "LogOptions",
    "LogSource",
    "Logs",
    "MatchedLogs",
    "MismatchError",
    "match_logs",
    "open_logs",
    "read_public_data",
    "read_validation_episodes",
]

"""Camera-and-action logs: an index of their episodes, and lazy sampling from it."""

from coframe.site.logs.index import open_logs
from coframe.site.logs.logs import Logs
from coframe.site.logs.matching import MatchedLogs, MismatchError, match_logs
from coframe.site.logs.options import LogOptions
from coframe.site.logs.public import read_public_data, read_validation_episodes
from coframe.site.logs.reader import LogError
from coframe.site.logs.source import LogSource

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

"""What the signed records of a round contain in each format version."""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, replace
from functools import partial

from coframe.protocol.members import Standing
from coframe.protocol.rounds import Submission
from coframe.protocol.standings import update_standings


@dataclass(frozen=True, kw_only=True)
class RecordRules:
    """The part of a ``RoundFormat`` that builds and reads records, reports and results."""

    update_standings: Callable[[Mapping[str, Standing], int, Iterable[Submission]], dict[str, Standing]]


VERSION_2_RECORDS = RecordRules(update_standings=partial(update_standings, version=2))
VERSION_3_RECORDS = replace(VERSION_2_RECORDS)

"""The parameter types and options that several commands share."""

import math
from pathlib import Path
from typing import Any

import click
from click import Option

CREDENTIALS_VARIABLE = "COFRAME_CREDENTIALS"


class DurationRange(click.FloatRange):
    """Also refuses NaN, which passes every comparison with a bound."""

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> float:
        duration: float = super().convert(value, param, ctx)
        if math.isnan(duration):
            self.fail(f"{value} is not a number.", param, ctx)
        return duration


PATH = click.Path(path_type=Path)
FILE = click.Path(dir_okay=False, path_type=Path)
DIRECTORY = click.Path(file_okay=False, path_type=Path)
COUNT = click.IntRange(min=0)
POSITIVE_COUNT = click.IntRange(min=1)

JSON_OPTION = Option(["--json", "as_json"], is_flag=True, help="Print JSON instead of text.")
EPISODES_OPTION = Option(["--episodes"], help="Logs: only these episodes; names or patterns, such as 28,29,3*.")
LOG_SELECTION_OPTIONS = (
    Option(["--camera"], help="Logs: the camera key or topic, if there are several."),
    Option(["--action"], help="Logs: the action key or topic, if there are several."),
    Option(["--action-field"], help="MCAP logs: the part of the action message, such as position."),
    EPISODES_OPTION,
)
LOG_OPTIONS = (
    *LOG_SELECTION_OPTIONS,
    Option(["--frame-stride"], type=POSITIVE_COUNT, help="Logs: the logged frames in one model step."),
)

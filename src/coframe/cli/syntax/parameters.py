"""The parameter types and options that several commands share."""

import math
import os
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


class LogSourceType(click.ParamType[Path]):
    name = "path"

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Path:
        from coframe.datasets.store import StorePath, parse_source  # The help needs no NumPy.

        try:
            source = parse_source(str(value))
        except ValueError as error:
            self.fail(f"{error}.", param, ctx)
        if not isinstance(source, StorePath) and not os.path.exists(source):
            self.fail(f"{source} does not exist.", param, ctx)
        return source


LOG_SOURCE = LogSourceType()
PATH = click.Path(path_type=Path)
FILE = click.Path(dir_okay=False, path_type=Path)
DIRECTORY = click.Path(file_okay=False, path_type=Path)
COUNT = click.IntRange(min=0)
POSITIVE_COUNT = click.IntRange(min=1)

JSON_OPTION = Option(["--json", "as_json"], is_flag=True, help="Print JSON instead of text.")


def create_list_option(name: str, description: str) -> Option:
    return Option([name], multiple=True, help=f"{description} Repeat the option, or separate values with commas.")


def create_single_option(name: str, value_type: click.ParamType[Any], description: str) -> Option:
    """Click would keep the last value of a repeated option, and drop the others silently."""

    def get_only_value(_context: click.Context, _parameter: click.Parameter, values: tuple[Any, ...]) -> Any:
        if len(values) > 1:
            raise click.BadParameter(f"it is given {len(values)} times, expected once.")
        return values[0] if values else None

    return Option([name], type=value_type, multiple=True, callback=get_only_value, help=description)


EPISODES_OPTION = create_list_option("--episodes", "Logs: only these episodes; names or patterns, such as 28,29,3*.")
LOG_SELECTION_OPTIONS = (
    create_list_option("--camera", "Logs: the camera keys or topics."),
    create_list_option("--camera-rename", "Logs: OLD=NEW gives a camera the key that it has in other recordings."),
    create_list_option("--action", "Logs: the keys or topics that hold the action."),
    create_list_option("--action-field", "ROS logs: the parts of the action messages, such as position."),
    create_list_option("--action-names", "Logs: names for the action columns that have none, in order."),
    create_list_option("--action-scale", "Logs: PATTERN=FACTOR multiplies action columns, such as '*=0.0174533'."),
    create_list_option("--state", "Logs: the keys or topics that hold the robot's state vector."),
    create_list_option("--state-field", "ROS logs: the parts of the state messages."),
    create_list_option("--state-names", "Logs: names for the state columns that have none, in order."),
    create_list_option("--state-scale", "Logs: PATTERN=FACTOR multiplies state columns."),
    create_list_option("--rename", "Logs: OLD=NEW renames an action or state column."),
    EPISODES_OPTION,
    create_list_option("--assume", "Logs: assumptions under which ambiguous frames are read; see `data inspect`."),
    create_single_option("--fps", click.FLOAT, "HDF5 logs: the frame rate, if the files store none."),
    create_single_option("--maximum-gap-ms", POSITIVE_COUNT, "ROS logs: the longest pause within an episode (1000)."),
    create_single_option("--command-timeout-ms", POSITIVE_COUNT, "ROS logs: how long a message stays in force."),
    create_single_option("--swap-red-blue", click.BOOL, "ROS logs: for the formats 'compressed rgb8' and 8UC3."),
)
FRAME_SIZE_OPTION = create_single_option(
    "--frame-size", click.STRING, "Logs: HEIGHTxWIDTH to which frames are resized. A site takes the pool's."
)
LOG_OPTIONS = (
    *LOG_SELECTION_OPTIONS,
    FRAME_SIZE_OPTION,
    create_single_option("--frame-stride", POSITIVE_COUNT, "Logs: the logged frames in one model step."),
    create_single_option("--check-ranges", click.BOOL, "Logs: false lets a site have values unlike the pool's."),
)

"""Read logs through the commands and through the Python interface."""

import json
import re

from click.testing import CliRunner

from coframe.cli.syntax.root import ROOT_GROUP
from coframe.datasets import LogOptions, open_logs


def run_data_command(*arguments):
    return CliRunner().invoke(ROOT_GROUP, ["data", *map(str, arguments)])


def inspect_logs(path, *arguments):
    result = run_data_command("inspect", path, "--json", *arguments)
    assert result.stdout, result.exception
    return json.loads(result.stdout), result


def list_offered_assumptions(path, *arguments):
    """Return the assumptions whose lines `data inspect` prints. Asserts that it names a file of `path` with them."""
    output = run_data_command("inspect", path, "--check", "none", *arguments)
    text = output.output + str(output.exception or "")
    assumptions = [json.loads(names)[-1] for names in re.findall(r"set assume = (\[.*?]) under", text)]
    assert not assumptions or re.search(f"left out as ambiguous: .*{re.escape(str(path))}", text)
    return assumptions


def read_episodes(path, frame_size=(1, 2), **options):
    """Return the frames of each episode, and its actions by column name."""
    logs = open_logs(path, LogOptions(**options))
    episodes = (logs.read_frames(episode, 0, episode.frame_count, frame_size) for episode in logs.episodes)
    return [(frames, dict(zip(logs.actions.names, actions.T.tolist(), strict=True))) for frames, actions in episodes]

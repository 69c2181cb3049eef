"""What the reader sees, as an image and a table for the operator."""

import csv
from pathlib import Path
from typing import NamedTuple

import numpy as np
from PIL import Image

from coframe.datasets.logs import Logs
from coframe.datasets.reader import LogError

EPISODE_COUNT = 20
FRAME_COUNT = 20
DEFAULT_FRAME_SIZE = (96, 128)


class Preview(NamedTuple):
    paths: list[Path]
    episodes: list[str]
    unreadable: list[str]


def _escape_cell(text: str) -> str:
    """Keep a spreadsheet from evaluating a name from the logs as a formula."""
    return f"'{text}" if text.startswith(("=", "+", "-", "@", "\t", "\r")) else text


def _write_table(path: Path, names: tuple[str, ...], rows: list[list[object]]) -> Path:
    with path.open("w", newline="", encoding="utf-8", errors="backslashreplace") as file:
        csv.writer(file).writerows([["episode", "frame", *map(_escape_cell, names)], *rows])
    return path


def write_preview(logs: Logs, output_directory: Path) -> Preview:
    """Write the first frames of the first readable episodes. frames.png has one row for each episode and camera."""
    preview, (height, width) = Preview([], [], []), logs.options.frame_size or DEFAULT_FRAME_SIZE
    image_rows, action_rows, state_rows = [], [], []
    for episode in logs.episodes:
        if EPISODE_COUNT in (len(preview.episodes), len(preview.unreadable)):
            break
        if not (frames := range(min(FRAME_COUNT, episode.frame_count))):
            continue
        try:
            vectors, images = logs.read_vectors(episode, frames), logs.read_images(episode, frames, (height, width))
        except LogError as error:
            preview.unreadable.append(str(error))
            continue
        # Episodes of different recordings can have the same name.
        name = episode.name if episode.name not in preview.episodes else f"{episode.path}:{episode.name}"
        preview.episodes.append(name)
        padding = ((0, 0), (0, (FRAME_COUNT - len(frames)) * width), (0, 0))
        image_rows += [np.pad(np.hstack(list(camera_images)), padding) for camera_images in images]
        action_rows += [[_escape_cell(name), index, *row] for index, row in enumerate(vectors.actions.tolist())]
        state_rows += [[_escape_cell(name), index, *row] for index, row in enumerate(vectors.states.tolist())]
    if not preview.episodes:
        raise LogError(f"no episode of {logs.path} can be read: {next(iter(preview.unreadable), 'it has no frame')}")
    output_directory.mkdir(parents=True, exist_ok=True)
    preview.paths.append(output_directory / "frames.png")
    Image.fromarray(np.vstack(image_rows)).save(preview.paths[0])
    preview.paths.append(_write_table(output_directory / "actions.csv", logs.actions.names, action_rows))
    if logs.states.names:
        preview.paths.append(_write_table(output_directory / "states.csv", logs.states.names, state_rows))
    return preview

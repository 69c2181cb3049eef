"""An operator's files under the names that release 0.1.0 used in a site directory."""

from collections.abc import Iterable
from pathlib import Path

USER_FILE_NAMES = (
    "round-1/camera.mcap",
    "round-1/payload.bin",
    "round-2/camera.mcap",
    "weights.bin",
    "history.json",
    "roster.json",
    "revisions.jsonl",
    ".notes.tmp",
)


def write_user_files(directory: Path, names: Iterable[str]) -> dict[Path, bytes]:
    contents = {directory / name: b"{}" for name in names}  # Also a valid ``History``, but not its canonical encoding.
    for path, content in contents.items():
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(content)
    return contents

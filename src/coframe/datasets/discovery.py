"""Find the recordings below a path, and account for every other file."""

import os
import re
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import NamedTuple

from coframe.datasets.assumptions import LeftOut
from coframe.datasets.disk_cache import DiskCache, load_or_read
from coframe.datasets.naming import build_sort_key
from coframe.datasets.reader import LogError, attribute_errors

BAG_MODULE = "ros.recording"
EXPECTED_LOGS = "a LeRobot data set (meta/info.json), or .hdf5, .h5, .mcap, .db3 or .bag files"
SUMMARY_NOTE_COUNT = 3

_MODULES = {r"\.(hdf5|h5)$": "hdf5", r"\.((mcap|db3)(\.zstd?)?|bag(\.active)?)$": BAG_MODULE}
_BAG_METADATA_NAME = "metadata.yaml"


class FoundRecording(NamedTuple):
    module_name: str  # Within coframe.datasets.
    paths: tuple[Path, ...]

    def iterate_files(self) -> Iterator[Path]:
        """Yield every file whose change can change the recording's index."""
        for path in self.paths:
            if self.module_name != "lerobot":
                yield from (path, Path(f"{path}-wal"))  # The write-ahead log of a SQLite bag.
                continue
            visited = set()
            for directory, subdirectories, names in os.walk(path, followlinks=True):
                is_new = (real_path := os.path.realpath(directory)) not in visited
                visited.add(real_path)
                subdirectories[:] = sorted(name for name in subdirectories if is_new and not name.startswith("."))
                yield from (Path(directory, name) for name in sorted(names))


@dataclass
class Findings:
    """Everything below the path that is not read as it is stored, with the cause."""

    missing: list[str] = field(default_factory=list)  # One message for each episode or file.
    unreadable: list[str] = field(default_factory=list)
    left_out: list[LeftOut] = field(default_factory=list)  # What an assumption would add.
    exclusions: list[str] = field(default_factory=list)  # Readable episodes that a site leaves out, with the cause.
    notes: dict[str, None] = field(default_factory=dict)  # An ordered set.
    dropped_frames: Counter[str] = field(default_factory=Counter)  # By cause.
    ignored_files: Counter[str] = field(default_factory=Counter)  # By cause.

    def add_note(self, note: str) -> None:
        self.notes[note] = None

    def _summarize_unread(self) -> list[str]:
        lists = {"missing episodes": self.missing, "unreadable episodes or files": self.unreadable}
        lines = [f"{label}: {len(items):,}, such as: {items[0]}" for label, items in lists.items() if items]
        return lines + ["; ".join(group.format_lines()) for group in self.left_out]

    def summarize_left_out(self) -> list[str]:
        """Return a few lines that say which episodes a site does not use, and what would add them."""
        return self._summarize_unread() + self.unreadable[1:SUMMARY_NOTE_COUNT] + self.exclusions

    def summarize(self) -> list[str]:
        """Return a few lines that give a count and a cause for each kind of finding."""
        lines = self._summarize_unread() + list(self.notes)[:SUMMARY_NOTE_COUNT]
        if len(self.notes) > SUMMARY_NOTE_COUNT:
            lines.append(f"further notes: {len(self.notes) - SUMMARY_NOTE_COUNT:,}; see `coframe data inspect --json`")
        for label, counts in (("dropped frames", self.dropped_frames), ("ignored files", self.ignored_files)):
            if counts:
                lines.append(f"{label}: {counts.total():,}, most because {counts.most_common(1)[0][0]}")
        return lines


def _read_bag_file_names(metadata_path: Path) -> list[str]:
    from ruamel.yaml import YAML

    text = metadata_path.read_text(errors="replace")
    if "rosbag2_bagfile_information" not in text:
        return []
    return list(YAML(typ="safe").load(text)["rosbag2_bagfile_information"].get("relative_file_paths") or ())


def _list_absent_bag_files(metadata_path: Path, cache: DiskCache | None) -> list[Path]:
    with attribute_errors(metadata_path):
        read_names = partial(_read_bag_file_names, metadata_path)
        names = load_or_read(cache, metadata_path, [metadata_path], read_names)
        paths = [metadata_path.with_name(Path(name).name) for name in names]
        return [path for path in paths if not path.exists() and not Path(str(path).removesuffix(".zstd")).exists()]


def _inspect_file(path: Path, findings: Findings, cache: DiskCache | None) -> Iterator[FoundRecording]:
    module_name = next((name for pattern, name in _MODULES.items() if re.search(pattern, path.name.lower())), None)
    if path.name == _BAG_METADATA_NAME:
        try:
            findings.missing += [f"{absent} does not exist" for absent in _list_absent_bag_files(path, cache)]
        except LogError as error:
            findings.add_note(f"the bag's files are read without its metadata: {error}")
    elif module_name is None:
        findings.ignored_files[f"{path.suffix.lower() or 'a name without a suffix'} is not a log format"] += 1
    elif path.suffix.startswith(".zst") and path.with_suffix("").exists():
        findings.ignored_files["the decompressed file is beside it"] += 1
    elif path.name.endswith(".orig.bag") and path.with_name(path.name.replace(".orig.bag", ".bag")).exists():
        findings.ignored_files["it is the backup that rosbag left beside a rewritten bag"] += 1
    else:
        yield FoundRecording(module_name, (path,))


def find_recordings(
    path: Path, findings: Findings, visited: set[tuple[int, int]], cache: DiskCache | None
) -> Iterator[FoundRecording]:
    """Yield recordings in the order of their names, following each symbolic link to a directory once."""
    try:
        if not path.is_dir():
            yield from _inspect_file(path, findings, cache)
            return
        status = path.stat()
        if (status.st_dev, status.st_ino) in visited:
            findings.ignored_files["it links to a directory that is already read"] += 1
            return
        visited.add((status.st_dev, status.st_ino))
        if os.path.isfile(path / "meta" / "info.json"):
            yield FoundRecording("lerobot", (path,))
            return
        for name in sorted((child.name for child in path.iterdir()), key=build_sort_key):
            if name.startswith(".") or name == "lost+found":
                findings.ignored_files["it is hidden or lost+found"] += 1
            else:
                yield from find_recordings(path / name, findings, visited, cache)
    except OSError as error:
        findings.unreadable.append(f"{path}: {error.strerror}")

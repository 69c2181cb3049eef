"""Find the recordings below a path, and account for every other file."""

import importlib
import os
import re
import stat
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path
from types import ModuleType
from typing import Any, NamedTuple

import msgspec

from coframe.datasets.assumptions import LeftOut
from coframe.datasets.directory_links import Link, describe_link
from coframe.datasets.disk_cache import DiskCache, load_or_read
from coframe.datasets.reader import EpisodeSubset, LogError, attribute_errors
from coframe.datasets.store import StorePath
from coframe.storage.s3_client import is_valid_key

BAG_MODULE = "ros.recording"
EXPECTED_LOGS = "a LeRobot data set (meta/info.json), or .hdf5, .h5, .mcap, .db3 or .bag files"
SUMMARY_NOTE_COUNT = 3

_LOG_NAME = re.compile(r"\.(?:(hdf5|h5)|(?:mcap|db3)(?:\.zstd?)?|bag(?:\.active)?)$", re.IGNORECASE)
_BAG_METADATA_NAME = "metadata.yaml"
_DATA_SET_DIRECTORY = re.compile(r"(?:^|(?<=/))(?=(?:data|images|meta|videos)/)")
_HIDDEN_PART = re.compile(r"(^|/)(\.|lost\+found(/|$))")
_INVALID_KEY = "its key has an empty part or a control character"
_MAX_VISITED_COUNT = 100_000  # Bounds the memory. Beyond it, only the targets of links are remembered.
_MAX_UINT32 = 2**32 - 1


def import_reader(module_name: str, path: Path) -> ModuleType:
    try:
        return importlib.import_module(f"coframe.datasets.{module_name}")
    except ModuleNotFoundError as error:
        advice = "run pip install '.[logs]' in the Coframe checkout"
        raise LogError(f"reading {path} needs the package {error.name}; {advice}") from error


class ListedEntry(NamedTuple):
    """A file that may be a recording, or a LeRobot data set."""

    name: str  # Relative to the source. Empty for the source itself.
    episode_count: int  # 1 for a file, and 0 for a bag's metadata.
    size: int  # 0 for a data set.
    time_s: int  # Of the last modification.
    is_data_set: bool


class FoundRecording(NamedTuple):
    module_name: str  # Within coframe.datasets.
    paths: tuple[Path, ...]
    subset: EpisodeSubset | None = None  # None for all episodes.
    probability: float = 1.0  # With which each of those was drawn.

    def iterate_files(self) -> Iterator[Path]:
        """Yield every file whose change can change the index. That of a subset lists its own files."""
        for path in self.paths:
            if self.module_name != "lerobot":
                yield from (path, path.with_name(f"{path.name}-wal")) if ".db3" in path.name.lower() else (path,)
                continue
            path = path / "meta" if self.subset else path
            if isinstance(path, StorePath):
                yield from path.iterate_files()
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
    links: list[Link] = field(default_factory=list)  # To directories, whether they are followed or not. Only in a page.

    def add_note(self, note: str) -> None:
        self.notes[note] = None

    def add_findings(self, other: "Findings") -> None:
        """Add what the listing of files can find."""
        self.missing += other.missing
        self.unreadable += other.unreadable
        self.notes |= other.notes
        self.ignored_files += other.ignored_files

    def pop_findings(self) -> "Findings":
        findings = replace(self)
        vars(self).update(vars(Findings()))
        return findings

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
        return [
            path for path in paths if not path.exists() and not path.with_name(path.name.removesuffix(".zstd")).exists()
        ]


def find_module_name(name: str) -> str | None:
    return (match := _LOG_NAME.search(name)) and ("hdf5" if match[1] else BAG_MODULE)


def inspect_file(path: Path, findings: Findings, cache: DiskCache | None) -> Iterator[FoundRecording]:
    """Yield the recording of a listed file, unless another file replaces it."""
    if (module_name := find_module_name(path.name)) is None:
        try:
            findings.missing += [f"{absent} does not exist" for absent in _list_absent_bag_files(path, cache)]
        except LogError as error:
            findings.add_note(f"the bag's files are read without its metadata: {error}")
    elif path.suffix.startswith(".zst") and path.with_suffix("").exists():
        findings.ignored_files["the decompressed file is beside it"] += 1
    elif path.name.endswith(".orig.bag") and path.with_name(path.name.replace(".orig.bag", ".bag")).exists():
        findings.ignored_files["it is the backup that rosbag left beside a rewritten bag"] += 1
    else:
        yield FoundRecording(module_name, (path,))


def _get_time_s(status: Any) -> int:
    return max(0, min(int(status.st_mtime_ns) // 10**9, _MAX_UINT32))


def _list_file(name: str, base_name: str, status: Any, findings: Findings) -> Iterator[ListedEntry]:
    if (is_log := bool(_LOG_NAME.search(base_name))) or base_name == _BAG_METADATA_NAME:
        yield ListedEntry(name, int(is_log), status.st_size if status else 0, status and _get_time_s(status), False)
    else:
        suffix = os.path.splitext(base_name)[1].lower()
        findings.ignored_files[f"{suffix or 'a name without a suffix'} is not a log format"] += 1


def _list_data_set(name: str, info_path: Path) -> ListedEntry:
    episode_count = 1
    with suppress(Exception):  # Indexing the data set reports it.
        episode_count = int(msgspec.json.decode(info_path.read_text("utf-8-sig"))["total_episodes"])
    return ListedEntry(name, max(1, min(episode_count, _MAX_UINT32)), 0, _get_time_s(info_path.stat()), True)


def _walk_directory(
    path: str, name: str, findings: Findings, visited: set[tuple[int, int]], after: list[str]
) -> Iterator[ListedEntry]:
    """Follow each symbolic link to a directory once. `after` has the remaining parts of the name to resume after."""
    try:
        status: Any = 0
        with suppress(FileNotFoundError):  # Indexing reports a dangling link.
            status = os.stat(path)
        if not status or not stat.S_ISDIR(status.st_mode):
            yield from _list_file(name, path.rpartition("/")[2], status, findings)
            return
        if is_link := os.path.islink(path):
            findings.links.append(describe_link(path))
        if (status.st_dev, status.st_ino) in visited:
            findings.ignored_files["it links to a directory that is already read"] += 1
        else:
            if len(visited) < _MAX_VISITED_COUNT or is_link:
                visited.add((status.st_dev, status.st_ino))
            if os.path.isfile(info_path := f"{path}/meta/info.json"):
                yield _list_data_set(name, Path(info_path))
                return
            for child in sorted(os.listdir(path)):
                if after and [child] <= after[:1] and (child != after[0] or len(after) == 1):
                    continue
                if child.startswith(".") or child == "lost+found":
                    findings.ignored_files["it is hidden or lost+found"] += 1
                    continue
                rest = after[1:] if after[:1] == [child] else []
                yield from _walk_directory(f"{path}/{child}", f"{name}/{child}".lstrip("/"), findings, visited, rest)
    except OSError as error:
        findings.unreadable.append(f"{path}: {error.strerror}")


def _is_directory_marker(path: StorePath) -> bool:
    """Some tools store an empty object for each directory. Only a log's name is worth a request."""
    return next(path.list_objects(), None) is not None if _LOG_NAME.search(path.name) else "." not in path.name


def _walk_store(source: StorePath, findings: Findings, after: str) -> Iterator[ListedEntry]:
    """List all keys in one stream, which starts again behind each data set instead of listing its files."""
    other_directories: set[str] = set()
    if after and (source / after / "meta/info.json").is_file():
        after += "/\U0010ffff"
    objects = source.list_objects(after)
    while item := next(objects, None):
        name, status = item
        if _HIDDEN_PART.search(name):
            findings.ignored_files["it is hidden or lost+found"] += 1
            continue
        if not is_valid_key(name):
            if status.st_size and (_LOG_NAME.search(name) or name.endswith("/meta/info.json")):
                findings.unreadable.append(f"{source} has the key {name!r}; rename it, because {_INVALID_KEY}")
            elif name:
                findings.ignored_files[_INVALID_KEY] += 1
            continue
        directories = [name[: match.start()] for match in _DATA_SET_DIRECTORY.finditer(name)]
        unknown = (directory for directory in directories if directory not in other_directories)
        if (root := next((item for item in unknown if (source / item / "meta/info.json").is_file()), None)) is not None:
            yield _list_data_set(root.removesuffix("/"), source / root / "meta/info.json")
            objects = source.list_objects(f"{root}\U0010ffff")
        elif status.st_size or not _is_directory_marker(source / name):
            other_directories = set(directories)
            yield from _list_file(name, name.rpartition("/")[2], status, findings)


def iterate_entries(source: Path, findings: Findings, after: str | None) -> Iterator[ListedEntry]:
    """Yield the entries that follow the name `after`, in an order that does not change."""
    if not source.exists():
        findings.missing.append(f"{source} does not exist")
    elif not isinstance(source, StorePath):
        yield from _walk_directory(str(source), "", findings, set(), after.split("/") if after else [])
    elif source.is_file():
        yield from _list_file("", source.name, source.stat(), findings)
    elif (source / "meta/info.json").is_file():
        yield _list_data_set("", source / "meta/info.json")
    else:
        yield from _walk_store(source, findings, after or "")

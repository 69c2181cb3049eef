"""The symbolic links to directories in the logs. A listing has each directory once, and `held_out` names all paths."""

import glob
import os
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import accumulate
from pathlib import Path

from coframe.datasets.store import StorePath

Link = tuple[str, str]  # The link's path without links above it, and the real path of its target.


def describe_link(path: str) -> Link:
    directory, name = os.path.split(path)
    return os.path.join(os.path.realpath(directory), name), os.path.realpath(path)


def _is_below(path: str, directory: str) -> bool:
    return f"{path}/".startswith(f"{directory.rstrip('/')}/")


def find_named_links(source: Path, patterns: Iterable[str]) -> Iterator[Link]:
    """Yield the links on the paths that `patterns` match, and in the directories that they name."""
    pending, visited = list[str](), set[str]()
    for parts in (pattern.rstrip("/").split("/") for pattern in patterns):
        for depth, prefix in enumerate(accumulate(parts, "{}/{}".format), 1):
            names = {prefix, *glob.iglob(prefix, root_dir=source)} - {""}
            paths = [path for name in names if os.path.isdir(path := os.path.join(source, name))]
            yield from map(describe_link, filter(os.path.islink, paths))
            pending += paths if depth == len(parts) else ()
    while pending:
        if (directory := os.path.realpath(pending.pop())) in visited or os.path.isfile(f"{directory}/meta/info.json"):
            continue
        visited.add(directory)
        with suppress(OSError), os.scandir(directory) as entries:  # The listing reports an unreadable directory.
            for entry in (entry for entry in entries if not entry.name.startswith(".") and os.path.isdir(entry)):
                if not _is_below(directory, os.path.realpath(entry)):
                    pending.append(entry.path)
                    yield from [describe_link(entry.path)] if entry.is_symlink() else ()


class DirectoryLinks:
    def __init__(self, sources: Sequence[Path] = (), links: Iterable[Link] = ()) -> None:
        """A link to a directory above itself is ignored, so that it does not make all logs a part of its directory."""
        self._real_sources = [os.path.realpath(source) for source in sources if not isinstance(source, StorePath)]
        self._paths_by_target = defaultdict[str, set[str]](set)
        for path, target in links:
            if not _is_below(path, target):
                self._paths_by_target[target].add(path)

    def __bool__(self) -> bool:
        return bool(self._paths_by_target)

    def list_aliases(self, source: Path, directory: str) -> list[str]:
        """Return each path of `directory`, which is in `source`. One in another source is rebased on `source`."""
        if not self or isinstance(source, StorePath):
            return []
        paths, used_targets = [os.path.realpath(directory)], set[str]()
        for path in paths:  # Using each target once bounds the list if links form a cycle.
            for target in {path, *map(str, Path(path).parents)}.difference(used_targets):
                if link_paths := self._paths_by_target.get(target):
                    used_targets.add(target)
                    paths += [link_path + path.removeprefix(target) for link_path in link_paths]
        root = str(source.absolute())
        return [
            root + path.removeprefix(item) for path in paths for item in self._real_sources if _is_below(path, item)
        ]

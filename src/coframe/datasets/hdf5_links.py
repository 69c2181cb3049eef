"""The files that hold the datasets of an HDF5 file: through external links, virtual datasets and external storage."""

import gc
import io
import math
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import product
from pathlib import Path
from typing import Any

import h5py
import numpy as np

from coframe.datasets.disk_cache import mark_read_uncacheable
from coframe.datasets.store import StoreFile, StorePath

_STORE_LIMIT = "an HDF5 file in an object store must hold its own datasets"  # HDF5 would open local files or itself.


class _StoreFile(StoreFile):
    """h5py holds its global lock during a read, and needs it to free any of its objects.

    A garbage collection on another thread, such as the site's event loop, would therefore wait for the store.
    """

    def readinto(self, buffer: Any) -> int:
        was_enabled = gc.isenabled()  # That lock also serializes these calls.
        gc.disable()
        try:
            return super().readinto(buffer)
        finally:
            if was_enabled:
                gc.enable()


def open_file(path: Path) -> h5py.File:
    """Open without a lock, which would make a recorder's append fail."""
    if isinstance(path, StorePath):
        return h5py.File(io.BufferedReader(_StoreFile(path)), "r")
    try:
        return h5py.File(path, "r", locking=False)
    except OSError as error:
        if "locking flag" not in str(error):
            raise
        return h5py.File(path, "r")  # This process has the file open already, and HDF5 requires equal flags.


def _resolve_path(owner: h5py.HLObject, name: str) -> Path:
    """HDF5 also looks for the last part of an absolute name beside the file that has the reference."""
    directory = Path(owner.file.filename).parent
    candidates = directory / name, directory / Path(name).name
    return next((path for path in candidates if path.exists()), candidates[0])


def _resolve_source_path(dataset: h5py.Dataset, source: Any) -> Path:
    return Path(dataset.file.filename) if source.file_name == "." else _resolve_path(dataset, source.file_name)


def iterate_source_files(dataset: h5py.Dataset) -> Iterator[h5py.File]:
    """Yield each open file that stores values of `dataset`. Raises OSError or KeyError for an absent source."""
    if not dataset.is_virtual:
        yield dataset.file
        return
    for path, key in {(_resolve_source_path(dataset, item), item.dset_name) for item in dataset.virtual_sources()}:
        with open_file(path) as file:
            yield from iterate_source_files(file[key])


def _count_unmapped_rows(dataset: h5py.Dataset) -> int:
    """Return the number of rows of a virtual dataset that have no source, for which HDF5 returns the fill value."""
    is_mapped = np.zeros(len(dataset), bool)
    for source in dataset.virtual_sources():
        try:
            first, last = source.vspace.get_select_bounds()
        except (RuntimeError, TypeError, ValueError):  # An unlimited or empty selection has no bounds.
            return 0
        is_hyperslab = source.vspace.get_select_type() == h5py.h5s.SEL_HYPERSLABS
        for block_first, block_last in source.vspace.get_select_hyper_blocklist() if is_hyperslab else [(first, last)]:
            is_mapped[int(block_first[0]) : int(block_last[0]) + 1] = True
    return int((~is_mapped).sum())


def _count_required_rows(source: Any) -> int:
    """Return the number of rows that a virtual mapping selects from its source, or 0 if it has no bounds."""
    with suppress(RuntimeError, TypeError, ValueError):  # An unlimited or empty selection has no bounds.
        if source.src_space.get_select_type() == h5py.h5s.SEL_HYPERSLABS:
            return int(source.src_space.get_select_bounds()[1][0]) + 1
    return 0


def lacks_storage(dataset: h5py.Dataset) -> bool:
    """Whether `dataset` has rows, of which none was written."""
    return bool(dataset.size) and not (dataset.is_virtual or dataset.external or dataset.id.get_storage_size())


def describe_absent_filter(dataset: h5py.Dataset) -> str | None:
    properties = dataset.id.get_create_plist()
    for code, _, _, name in map(properties.get_filter, range(properties.get_nfilters())):
        if not h5py.h5z.filter_avail(code) and dataset.size:
            with suppress(OSError):  # A writer can have skipped an optional filter.
                dataset[(0,) * dataset.ndim]
                return None
            return (
                f"the dataset {dataset.name} needs the HDF5 filter {code} {name.decode(errors='replace')!r:.40}; set "
                "HDF5_PLUGIN_PATH to a directory with its plugin, such as hdf5plugin's, or run `h5repack -f GZIP=1`"
            )
    return None


def _has_unallocated_rows(dataset: h5py.Dataset, row_count: int) -> bool:
    """Whether HDF5 returns the fill value for a part of the first `row_count` rows (0: all) that has no storage."""
    if dataset.is_virtual or dataset.external or not dataset.size:
        return False
    if dataset.chunks is None:
        return lacks_storage(dataset)
    offsets = [range(0, size, step) for size, step in zip(dataset.shape, dataset.chunks, strict=True)]
    if dataset.id.get_num_chunks() >= math.prod(map(len, offsets)):
        return False
    if not 0 < row_count < len(dataset):
        return True
    offsets[0] = range(0, row_count, dataset.chunks[0])
    return any(dataset.id.get_chunk_info_by_coord(offset).byte_offset is None for offset in product(*offsets))


def _add_linked_files(file: h5py.File, key: str, paths: set[Path], used_row_count: int = 0) -> str | None:
    item = file
    for part in filter(None, key.split("/")):
        link = item.get(part, getlink=True)
        if link is None:
            return None  # The caller reports an absent key.
        if isinstance(link, h5py.ExternalLink):
            if file.driver == "fileobj":
                return f"{part} links to {link.filename}, but {_STORE_LIMIT}"
            paths.add(_resolve_path(item, link.filename))
        if (item := item.get(part)) is None:
            return (
                f"{part} links to {link.path} of {getattr(link, 'filename', 'the same file')}, which cannot be opened"
            )
        if not isinstance(link, h5py.HardLink):
            paths.add(Path(item.file.filename))
    if file.driver == "fileobj" and (item.external or item.is_virtual):
        return f"the dataset {item.name} is virtual or has external storage, but {_STORE_LIMIT}"
    paths.update(_resolve_path(item, name) for name, _, _ in item.external or ())
    for source in item.virtual_sources() if item.is_virtual else ():
        paths.add(path := _resolve_source_path(item, source))
        try:  # HDF5 would return the fill value for an absent source.
            with open_file(path) as source_file:
                row_count = (source_file[source.dset_name].shape or (1,))[0]
                # The source can be virtual too.
                if problem := _add_linked_files(source_file, source.dset_name, paths, _count_required_rows(source)):
                    return problem
        except (OSError, KeyError):
            return f"the virtual dataset {item.name} needs {source.dset_name} of {path}, which cannot be opened"
        if row_count < (required_count := _count_required_rows(source)):
            return f"the virtual dataset {item.name} needs {required_count} rows of {path}, which has {row_count}"
    if item.is_virtual and (row_count := _count_unmapped_rows(item)):
        return f"the virtual dataset {item.name} has no source for {row_count} of its {len(item)} rows"
    if _has_unallocated_rows(item, used_row_count):
        return f"the dataset {item.name} has rows that were never written, expected {len(item)} stored rows"
    if problem := describe_absent_filter(item):
        mark_read_uncacheable()  # The operator can install the filter.
    return problem


def list_linked_files(file: h5py.File, keys: Iterable[str]) -> tuple[set[Path], str | None]:
    """Return the other files that the datasets at `keys` need, and a message if any of their values is absent."""
    paths: set[Path] = set()
    problems = [_add_linked_files(file, key, paths) for key in keys]
    return paths - {Path(file.filename)}, next(filter(None, problems), None)

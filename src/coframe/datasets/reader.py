"""The interface between the index and the reader of each log format."""

import errno
from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from coframe.datasets.assumptions import Ambiguity
from coframe.datasets.disk_cache import mark_read_uncacheable
from coframe.datasets.store import FailedRequests, StoreConfigError
from coframe.protocol.errors import CoframeError

Frame = NDArray[np.uint8]  # [height, width, 3], RGB
Values = NDArray[np.float64]
FrameHandler = Callable[[Frame], None]

_LFS_PREFIX = b"version https://git-lfs.github.com/spec/"
_MAX_LFS_POINTER_SIZE = 1024  # By the specification of Git LFS.


class LogError(CoframeError):
    """Logs cannot be read. The message names the file and the cause."""


class ChoiceError(LogError):
    """The logs have several candidates for a key, and the options name none."""


class StoreUnavailableError(LogError):
    """A request to an object store failed. That says nothing about the logs, and a later attempt can succeed."""


class EpisodeSubset(NamedTuple):
    """The episodes whose index, modulo `period`, is among `remainders`."""

    period: int
    remainders: frozenset[int]

    def has_episode(self, index: int) -> bool:
        return index % self.period in self.remainders

    def __repr__(self) -> str:
        return f"{sorted(self.remainders)} of {self.period}"


class Vectors(NamedTuple):
    """What the logs hold for each frame of a range, besides images."""

    times_s: Values  # [frame], ascending from any origin; frame indices if the frame rate is unknown
    actions: Values  # [frame, column]: the mean action in force from this frame to the next
    states: Values  # [frame, column]


class EpisodeReader(Protocol):
    """Reads the episodes of one recording. It and each `location` must be picklable."""

    def read_vectors(self, location: Any, frames: range) -> Vectors: ...

    def read_images(self, location: Any, camera_index: int, ranges: Sequence[range], on_frame: FrameHandler) -> None:
        """Call `on_frame` with each frame of the ascending `ranges`."""

    def list_files(self, location: Any) -> Sequence[Path]:
        """Return the files that hold the episode."""

    def describe_version(self, location: Any) -> object:
        """Return a value whose `repr` changes whenever the episode's content may have changed."""


class BagReader(ABC):
    """An `EpisodeReader` whose episodes can span several files."""

    @abstractmethod
    def get_log_times(self, location: Any) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        """Return each frame's log time, and that of the first frame of its file."""

    @abstractmethod
    def read_frame(self, log_time: int) -> Frame:
        """Return the first camera's frame at `log_time`, which need not be in an episode."""

    @abstractmethod
    def slice_location(self, location: Any, frames: range) -> Any:
        """Return the location of an episode that consists of `frames`."""


class TrimmingReader(ABC):
    """An `EpisodeReader` that can leave out the first rows of an episode."""

    @abstractmethod
    def get_untrimmed_start(self, location: Any) -> tuple[EpisodeReader, Any, int]:
        """Return a reader and a location that include those rows, and their count."""


@dataclass(frozen=True)
class MetadataReader:
    """An `EpisodeReader` whose column names and frame times are in other files than its episodes."""

    metadata_version: bytes  # `describe_metadata` of the recording before it was indexed.


class LogEpisode(NamedTuple):
    name: str
    path: str
    frame_count: int
    frame_period_s: float | None  # None if the format stores no times.
    location: Any  # What the recording's reader needs to find the episode.


class EpisodeProblem(NamedTuple):
    name: str  # Empty if the affected episodes are unknown.
    message: str


class Columns(NamedTuple):
    """The columns of an action or state vector."""

    keys: tuple[str, ...] = ()  # The keys or topics that hold them.
    names: tuple[str, ...] = ()  # In the order of `Vectors`.
    positional_names: frozenset[str] = frozenset()  # Those of `names` that only give a position, such as action.3.
    stored_order: tuple[str, ...] = ()  # The first key's names as the file stores them, which version 1 pools use.
    logged_names: tuple[str, ...] = ()  # `names` before the pool's columns were selected from them, if they were.


@dataclass
class Recording:
    """The index of one LeRobot data set, one HDF5 file, or one bag with all of its consecutive files."""

    path: Path
    format: str = ""
    available_cameras: Sequence[str] = ()
    cameras: tuple[str, ...] = ()
    actions: Columns = field(default_factory=Columns)
    states: Columns = field(default_factory=Columns)
    # The (kind, index) of each column that has no value for longer than `maximum_gap_ms`.
    incomplete_columns: set[tuple[str, int]] = field(default_factory=set)
    has_measured_action: bool = False  # No command was recorded, so the default action is a joint state.
    uses_swap_red_blue: bool = False  # A camera's format does not settle the channel order.
    reader: EpisodeReader | None = None  # None if there is no episode.
    episodes: list[LogEpisode] = field(default_factory=list)
    missing: list[EpisodeProblem] = field(default_factory=list)
    unreadable: list[EpisodeProblem] = field(default_factory=list)
    ambiguous: list[Ambiguity] = field(default_factory=list)
    dropped_frames: Counter[str] = field(default_factory=Counter)  # By cause.
    notes: list[str] = field(default_factory=list)
    linked_paths: set[Path] = field(default_factory=set)  # Other files that the recording refers to.


def describe_lfs_pointer(path: Path) -> str | None:
    """Return a message if `path` is the text file that a clone without Git LFS has instead of the content."""
    with suppress(OSError):
        if path.is_file() and path.stat().st_size < _MAX_LFS_POINTER_SIZE and path.read_bytes().startswith(_LFS_PREFIX):
            return f"{path} is a Git LFS pointer, expected the file's content; run `git lfs pull` in its repository"
    return None


def _is_system_error(error: Exception) -> bool:
    """Whether `error` can end without a change of the file, as EACCES, EIO and ESTALE can."""
    if isinstance(error, OSError) and error.errno is not None:
        return error.errno != errno.ENOENT
    # h5py also raises KeyError and RuntimeError for a failed system call.
    is_sqlite_error = type(error).__name__ in ("IOError", "CantOpenError", "BusyError")  # apsw is optional.
    return isinstance(error, MemoryError) or is_sqlite_error or "errno = " in str(error)


def is_transient_error(error: LogError) -> bool:
    """Whether a system error caused `error`, such as a writer's lock. An absent file or episode is not one."""
    return isinstance(error.__cause__, Exception) and _is_system_error(error.__cause__)


@contextmanager
def require_store(is_single_threaded: bool = False) -> Iterator[Callable[[], None]]:
    """Replace the block's result or error with StoreUnavailableError if any request to a store failed meanwhile.

    A block that writes its result calls the yielded check first. With `is_single_threaded`, the block sends all of
    its requests from this thread, and other threads' failures are ignored.
    """

    def get_failure_count() -> int:
        return FailedRequests.thread_count.get() if is_single_threaded else FailedRequests.count

    def check_requests() -> None:
        if get_failure_count() != failure_count:
            raise StoreUnavailableError(FailedRequests.latest_cause)

    failure_count = get_failure_count()
    try:
        yield check_requests
    except (LogError, OSError):
        check_requests()
        raise
    check_requests()


@contextmanager
def attribute_errors(path: Path | str) -> Iterator[None]:
    """Report a failure to read `path` as a LogError. The format libraries raise many types on corrupt input."""
    try:
        yield
    except (LogError, StoreConfigError):
        raise
    except Exception as error:
        if _is_system_error(error):
            mark_read_uncacheable()
        raise LogError(describe_lfs_pointer(Path(path)) or f"{path}: {type(error).__name__}: {error}") from error

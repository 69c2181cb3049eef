"""What a site stores of its evaluations and scans. It can be computed again, so a corrupt file counts as absent."""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Literal, TypeVar

from msgspec import UNSET, UnsetType

from coframe.aggregation.site_votes import VoteHistory
from coframe.protocol.encoding import Count, Digest, Message
from coframe.protocol.error_reports import MAX_SCORE_COUNT, HeldOutScore
from coframe.protocol.errors import IntegrityError
from coframe.site.camera_adapter import CameraAdapter
from coframe.storage.record_file import create_plain_decoder, read_record, write_record


class ScoreHistory(Message, frozen=True):
    sample_hash: Digest | None = None  # None if the site has no held-out episodes.
    scores: tuple[HeldOutScore, ...] = ()
    version: Literal[1] = 1

    def add_score(self, sample_hash: str, score: HeldOutScore) -> "ScoreHistory":
        """Keep the first score, the best and the newest. Those of another sample are not comparable, so are dropped."""
        scores = [item for item in self.scores if item.revision < score.revision and sample_hash == self.sample_hash]
        if len(scores) >= MAX_SCORE_COUNT:
            del scores[1 + (scores[1] is min(scores, key=lambda item: item.effective))]
        return ScoreHistory(sample_hash, (*scores, score))


class StoredRotation(Message, frozen=True):
    projection_hash: Digest  # Of the stem's action projection, which an upgrade of the pool can change.
    fitted_revision: Count  # That of the latest fit, whether or not its result was kept.
    sample_hash: Digest  # Of the held-out sample at that fit.
    rows: tuple[tuple[int, ...], ...] | None  # The Q16 action map, or None if no map helps.
    version: Literal[1, 2] = 1
    checksum: Digest | UnsetType = UNSET  # From version 2. Binds ``rows`` to the log options that they depend on.
    episode_keys: tuple[str, ...] | UnsetType = UNSET  # The version keys of some training episodes, in hexadecimal.


class StoredFrameOffset(Message, frozen=True):
    inputs_hash: Digest  # Of the pool's assets and the site's camera options.
    values: tuple[int, ...]  # Q10, for each feature.
    version: Literal[1] = 1


class StoredCameraAdapter(Message, frozen=True):
    inputs_hash: Digest  # Of the stem's frame projection, and the options that select the cameras and the actions.
    checked_revision: Count  # That of the latest check, whether or not it changed ``adapter``.
    adapter: CameraAdapter | None
    version: Literal[1] = 1


class LeftOutReport(Message, frozen=True):
    lines: tuple[str, ...]  # What the latest scan of the logs left out, and what would add it.


FILE_NAMES = {
    ScoreHistory: ".coframe-scores.json",
    StoredRotation: ".coframe-action-rotation.json",
    StoredFrameOffset: ".coframe-frame-offset.json",
    StoredCameraAdapter: ".coframe-camera-adapter.json",
    VoteHistory: ".coframe-votes.json",
    LeftOutReport: ".coframe-left-out.json",
}
Record = TypeVar(
    "Record", ScoreHistory, StoredRotation, StoredFrameOffset, StoredCameraAdapter, VoteHistory, LeftOutReport
)


def load_record(directory: Path, record_type: type[Record]) -> Record | None:
    with suppress(FileNotFoundError, IntegrityError):
        return read_record(
            directory / FILE_NAMES[record_type], record_type, decode_legacy=create_plain_decoder(record_type)
        )
    return None


def save_record(directory: Path, record: Record) -> None:
    write_record(directory / FILE_NAMES[type(record)], record)


def save_left_out(directory: Path, lines: Iterable[str]) -> None:
    """A failure is ignored, because each line is also printed or logged. A file name need not be UTF-8."""
    with suppress(OSError):
        save_record(directory, LeftOutReport(tuple(line.encode(errors="replace").decode() for line in lines)))

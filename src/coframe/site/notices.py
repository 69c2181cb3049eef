"""Problems that keep the daemon from taking part and belong to no round. ``site status`` shows them."""

from contextlib import suppress
from enum import StrEnum
from pathlib import Path

from coframe.site.work_directory import get_work_directory
from coframe.storage.files import PRIVATE_FILE_MODE, write_file_atomically


class NoticeKind(StrEnum):
    CLOCK = "clock"
    KEY = "key"
    ROOT = "root"
    LOGS = "logs"
    EXPORT = "export"
    TUNED_EXPORT = "tuned-export"
    POOL = "pool"


def _get_path(directory: Path, kind: NoticeKind) -> Path:
    return get_work_directory(directory) / f"notice-{kind}.txt"


def save_notice(directory: Path, kind: NoticeKind, text: str | None) -> None:
    """None removes the notice. A failure is ignored, because the daemon logs each problem too."""
    with suppress(OSError):
        if text is None:
            _get_path(directory, kind).unlink(missing_ok=True)
        else:
            write_file_atomically(_get_path(directory, kind), text.encode(errors="replace"), PRIVATE_FILE_MODE)


def load_notices(directory: Path) -> list[str]:
    notices = []
    for kind in NoticeKind:
        with suppress(FileNotFoundError):
            notices.append(_get_path(directory, kind).read_text("utf-8", errors="replace"))
    return notices

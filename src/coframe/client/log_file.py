"""The file in which a witness keeps the pool log and its promise."""

from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import structlog

from coframe.protocol.members import Role
from coframe.protocol.pool_log import WitnessLog
from coframe.storage.files import lock_file
from coframe.storage.record_file import CorruptFileError, read_record, write_record

# A site's file has another name, since only its daemon may make a promise with it.
LOG_FILE_NAMES = {Role.ADMINISTRATOR: ".coframe-log.json", Role.SITE: ".coframe-site-log.json"}

logger = structlog.get_logger()


class LogFile:
    """Processes may share it, as an administrator's commands do. ``is_expected`` says that it was written before."""

    def __init__(self, directory: Path, role: Role, is_expected: bool = False) -> None:
        self.path = directory / LOG_FILE_NAMES[role]
        self._is_expected = is_expected
        self._written: tuple[tuple[int, int, int], WitnessLog] | None = None  # Saves decoding an unchanged file.

    def read_log(self) -> WitnessLog:
        """A witness that has lost its log may have acknowledged any entry, so it abstains until it has a log again."""
        try:
            return read_record(self.path, WitnessLog)
        except FileNotFoundError:
            if not self._is_expected:
                return WitnessLog()
            cause = f"{self.path} is missing"
        except CorruptFileError as error:
            cause = str(error)
        logger.warning("the pool log is lost; a running pool replaces it", cause=cause)
        return WitnessLog(is_abstaining=True)

    def update_log(self, known: WitnessLog, change: Callable[[WitnessLog], WitnessLog]) -> WitnessLog:
        """Apply ``change`` to the stored log, or to ``known`` if that is lost. Return the result once it is durable."""
        with lock_file(self.path.with_suffix(".lock")):
            stored = known
            with suppress(FileNotFoundError, CorruptFileError):
                if self._written is not None and self._written[0] == self._read_version():
                    stored = self._written[1]
                else:
                    stored = read_record(self.path, WitnessLog)
            write_record(self.path, updated := change(stored))
            self._written = self._read_version(), updated
        return updated

    def _read_version(self) -> tuple[int, int, int]:
        status = self.path.stat()
        return status.st_ino, status.st_mtime_ns, status.st_size
